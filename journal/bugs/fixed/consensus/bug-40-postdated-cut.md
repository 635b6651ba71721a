# Bug 40: a cut dated in the future stops trading, and erases history

**Status: fixed.**

## How it showed

It was found by our review of clocks.

With f liars and one clock that was a year ahead, or with a third of the clocks, a cut of that date committed. Every later cut had to be later still,
so nothing traded. Every node also pruned all of its history.

## Cause

Only witnesses compared a cut's time with a clock, and one honest witness is enough. History was pruned by the blocks' time alone.

## Fix

- A validator does not prevote for a cut that is over 5 s ahead of its clock, whatever certificate it has. The engine holds the proposal, as it does one that
  awaits its witnessing, so it is no proof of a lie and does not touch replayed or decided blocks (`engine/backing.go`).
- A quorum's prevotes release the proposal. Every lock has those, so the rule cannot halt the chain on a locked block.
- From round n+4 of a height, proposers offer empty blocks. Those have no date, so blocks commit whatever the clocks say.
- History is pruned by a clock that is ahead of neither the blocks nor the machine, and that one block moves by at most two hours (`history/pruning_clock.go`).

## Cost

Cuts stop while the validators that are down, lying or over 5 s slow are a third, and resume when the clocks are mended. Liars and one wrong clock can
still date a cut 5 s ahead, for which they are passed over. After a long halt, history is kept longer than asked, for about as long as the halt lasted.

If a quorum's clocks are wrong together, which in a network of one is any wrong clock, their date is believed. No validator has anything else to go by.

## Tests

`TestOneLiarAndOneWrongClockDoNotStopTradingForGood` failed before, and passes. Also `TestABlockThatIsDatedAheadNeedsAQuorumOfClocks`,
`TestACertificateIsNotEnoughForACutThatIsFarFromTheClock`, `TestABlockThatIsDatedAheadErasesNoHistory` and `TestThePruningClockTrustsNoLeap`.

On four real processes, two clocks were a year ahead for 20 s. Orders filled afterwards, before and after a restart of all, and the earlier fill was still listed.
The adversary now steps clocks. With the fix undone (`8-postdated-cut`), it found the bug in 4 of 12 such seeds. With the fix, 71 of 71 passed.

## Attempts to break the fix

The rule was attacked by reading only, for a halt on a locked block or among clocks that differ. None was found: a lock has a quorum's prevotes, which release the proposal, and late rounds offer blocks with no date.

The clock for pruning remembered a machine's date that was too early, and caught up only at the blocks' pace. One moment a year behind thus stopped pruning for a year, or until a restart.
It now remembers only the blocks' time, and `TestHistoryIsPrunedAgainOnceAClockThatWasBehindIsRight` failed before.
