# Bug 146: after a short halt, a stop was sold to a stranger's far bid, or was ended

**Status: partly fixed.**

## How it showed

A tester of the trading rules paused two real validators of four for 3.5 s, while the index fell to a stop for $975,000. It filled at a standing bid 8.5% under the index, and its owner lost $82,000.
After a pause of 2.5 s with no such bid, it was dropped with `no_liquidity`. With no pause, or one of 8 s, it filled at the maker's quote.

## Cause

After 1.5 s of silence validators take cancels and no orders, so a maker that requotes loses its quote. But the book [reopened gently](bug-62-stops-after-a-pause.md) only after cancel-only blocks, which take a gap of 5 s.

## Fix

The book also reopens after any gap of over 1.5 s between cuts (`Mode.Next` in `internal/core/budget`). The ledger and the lanes share that constant. The model, `lab/judge/checker`, both audits and the thief have the rule.

**What is left.** The ledger sees gaps between cuts, and not silence. A proposer that is still running can date a cut inside a halt, which then falls across two shorter gaps.
Four real validators were paused 11 times for between 1.48 and 2.08 s, and shed orders each time. Twice no gap was over 1.5 s: once it was 1.33 s, and once there were two, of 1.15 and 0.67 s.
By arithmetic a halt of up to about 3 s can be split so. A stop that is due just then can still be harmed. These were considered, and not built:

- **A lower limit** would have to be 0.75 s. One wasted turn takes longer, as does every block of a network with an interval of 1 s. Stops would then be held near the index nearly always.
- **Reopening when a third report that they are unsettled** comes too late if the cut has a maker's cancel and not yet those reports.
- **Adding up two gaps** needs another field in the ledger's state, and holds stops for good once blocks take 0.75 s.

## Cost

A rule of the protocol has changed, and no format. A binary from before it computes another ledger after such a gap.

For 5 s after any such gap, a stop that finds no quote within 1.25% of the index stays armed instead of filling further away, and an entry with a trigger that fills in part loses its rest.
That lasts for as long as such gaps keep coming, which slow blocks or liars' wasted turns can bring about.

The thief's games with halts had a minute between one pair of blocks in five, and would have been reopening nearly always. Seven in eight of those gaps are now 1.5 s, so those seeds play other games than before.

## Tests

`TestAStopWaitsForQuotesAfterAShortHalt` failed, and passes. The tester's two pauses now leave the stop filled at the maker's quote.
`TestAStopWaitsForQuotesAfterAHaltThatFallsAcrossTwoGaps` is an expected failure.

## Attempts to break the fix

A tester paused two of four real validators for 1.8, 2.5, 3 and 3.5 s, once each. The stop filled at the maker's quote every time, so those runs did not meet what is left.
With the new rule taken out, `TestAStopWaitsForQuotesAfterAShortHalt` fails, and so do the thief's games. [The changes to the checks](changed-tests.md#the-changes-for-bugs-140-143-and-146-and-the-spenders) were read too.
