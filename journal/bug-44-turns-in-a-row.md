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
- A validator that has waited 150 ms for pulls in reading a cut notes which lanes that was. For two minutes its own first cuts read only what has *spread* of those (`gossip/withheld.go`):
  what f+1 would have even if f of its advertisers lie, or up to a quota of what it has itself held for a second, which keeps the cut level. Two earlier versions failed. One let such a lane have 1 MiB more,
  but across an ocean any pull can cost the turn. The other believed the adverts of a third, which f liars and one honest validator can give.
- After a wasted turn a proposer reads every lane so. Otherwise each liar had a lane with which to spoil one more honest turn.

With only the first three, 19 liars of 60 in a row still stopped trading for over 15 s. So the turns since the last fresh cut now count as a *row*, for as long as they could all be liars' (`conduct/row.go`).

| What liars could still do | What now stops it |
|---|---|
| Triple the deadline in the first lap after a start, when most of the turns so far were theirs | The median is no more than a third of the power has taken, and leaves out the row |
| Split the votes, for 200 ms more in each turn | In a row that wait is halved |
| Play dead until their turns, for deadlines up to twice as long | That lengthens only the first two turns of a row |
| Play dead while an honest turn was wasted, and come back to a doubled deadline | Whoever helped to double it does not get the doubling |
| Commit cuts that read nothing, and so begin each count afresh | A stale or postdated cut belongs to the row |
| Commit empty blocks in second rounds, so that each height began by skipping the last liar | That liar is skipped without waiting for the others' reports, and up to 100 ms of the skip counts against the next turn |
| Date such a cut ahead, so that the next turn began later | In a row a cut gets no vote before its time. Having witnesses refuse it did not work, since one witness is enough |

**What is left.** A liar can spoil the first honest turn after a fresh cut, and its proposer is then passed over. To prevent that, every cut would have to wait about half a second for adverts.
And adverts name places, not hashes. A liar can give the next proposer one branch of its lane and the others another, or a last batch from before a restart, and that seems to have spread.
By our reading f liars can spoil turn after turn so, until the deadline has doubled, which takes over 15 s. Hashes in adverts would not be enough: the proposer also needs a proof
of the fork, or witnesses refuse a cut that leaves the lane out, and a restart has no such proof.

The bound on a row is also one for light blocks. Each liar gets as long as an honest proposer needs, so the time to match its cut comes on top, as does a deadline that slow blocks have raised.

## Cost

If the deadline really is too short, with every validator well and no validator's own work to show it, a network of 60 now loses 20 turns before it grows, and not 5. That is about 10 s in place of 3.
Networks of up to 13 are as before. A lane that has had to be pulled may be read about half a second late for two minutes, in the turns of those who pulled it. After a wasted turn, the next block leaves the last 0.4 to 1 s of orders and cancels to the one after it.
From the third turn of a row, honest proposers get no longer for there being validators down or behind, unless those are a third. None of that was measured on 60 real validators.

## Tests

- `TestLiarsWithTurnsInARowDoNotStopTradingForLong`: the longest wait fell from 32 s to 5.2 s. With 19 of 60 it could not be run: four cores were too few for the honest 41 to get going.
- `TestNineteenLiarsInARowCannotEarnEachOtherTime`: 19 of 60 get under 11 s of deadlines, whatever they pretend. The time for their rounds to fail, and for their cuts to be matched, comes on top.
- `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn`: one turn of six was lost, where all six had been.
- `TestAPenaltyRunsFromTheEndOfTheStall` and `TestALaneThatHasSpoiledACutIsReadOnlyAsFarAsOthersHaveIt`.
- `TestLiarsThatAdvertiseEachOthersBatchesCannotSpoilACut`, `TestAfterAWastedTurnACutReadsOnlyWhatHasSpread` and `TestOnlyAWastedTurnMakesAProposerWaitForBatchesToSpread`.
- `TestNineteenLiarsInARowStopTradingForUnderFifteenSeconds` adds up the deadlines and the failed rounds of ten plans, and the longest is 14.2 s. Also `TestLiarsCannotSetTheDeadlineInTheFirstLap` and `TestInARowACutGetsNoVoteBeforeItsTime`.
- `make adversary SEEDS=7 ARGS=-row=60` runs 60 whole validators on a simulated clock, each 100 ms from every other. The 19 liars never vote, and their turns come in the first lap.
  Before the fix it failed at 15 s, when they split the votes. The longest wait for a block that reads an honest lane is now 12.7 to 13.7 s, by their tactic. It is too slow for CI.
- `TestALiarCannotSpoilACutByAForkThatNobodyHasSeen` shows what is left, and is expected to fail.

## Attempts to break the fix

The rules for a row were tried against honest networks of 4 to 60 whose blocks need 20 s, with any number of books trailing that leaves f+1. In that model the deadline gets there within f+7 turns
(`TestARowDoesNotKeepASlowHonestNetworkFromItsTime`). No stall for good was found.
