# Bug 44: liars in a row stop trading for minutes, and can have honest proposers passed over

**Status: partly fixed.**

## How it showed

Nine liars of 28 with turns in a row held one height for 32 s. One liar of seven cost six honest proposers their turns in six tries, by giving each 7 MiB of its lane alone.

## Cause

The deadline doubled after four wasted turns, for whoever came next, and again if the liars merely sent no opinions. Penalties ran out during the stall.
A first cut read all of a lane that the proposer had, whether or not any witness had it.

## Fix

- The deadline doubles only once a third of the power has wasted turns, is down or trails, so that an honest proposer is among them (`conduct/turn.go`).
- Only validators that are down, or say that their books trail, lengthen it. Between two cuts each can do that or use its own turn, and not both.
- A penalty runs from the next cut.
- A validator that has waited 150 ms for pulls in reading a cut notes which lanes that was. For two minutes its own first cuts read those only as far as over a third of
  the power advertises (`gossip/withheld.go`). A first version let them have 1 MiB more, and failed: across an ocean, any pull costs the turn.

**What is left.** Each liar can still spoil one cut in two minutes. And f liars that advertise each other's batches, and give them to a few honest validators, can spoil any
number. A proposer cannot hold back what so many advertise, since the witnesses that do have it would refuse the cut. Its honest victims are then passed over as before.

## Cost

If the deadline really is too short, with every validator well and no validator's own work to show it, a network of 60 now loses 20 turns before it grows, and not 5. That is about 10 s in place of 3.
Networks of up to 13 are as before. A lane that has had to be pulled may be read about half a second late for two minutes, in the turns of those who pulled it. None of that was measured on 60 validators.

## Tests

- `TestLiarsWithTurnsInARowDoNotStopTradingForLong`: the longest wait fell from 32 s to 5.2 s. With 19 of 60 it could not be run: four cores were too few for the honest 41 to get going.
- `TestNineteenLiarsInARowCannotEarnEachOtherTime`: 19 of 60 get under 11 s of deadlines, whatever they pretend. The time for their rounds to fail, and for their cuts to be matched, comes on top.
- `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn`: one turn of six was lost, where all six had been.
- `TestAPenaltyRunsFromTheEndOfTheStall` and `TestALaneThatHasSpoiledACutIsReadOnlyAsFarAsOthersHaveIt`.
- `TestLiarsThatAdvertiseEachOthersBatchesCannotSpoilACut` shows what is left, and is expected to fail.
