# Bug 1152: after an outage, a pruning node answers `userFills` with an empty list

**Status: fixed.** The test of the fixes to the past found it. The fix of [bug 1073](bug-1073-a-pruning-observer-refuses-fills.md) had caused it.

**How it showed.** An observer was stopped for longer than its `keep_blocks`. It then listed none of an account's 48 fills, with status 200, though its index had 22.

**Cause.** A list with no start ended at any gap that will never be fetched, even one amid the node's history. A `startTime` of 0 counted as no start.

**Fix.** Only a gap before all that the node has read is the start of its history. Any other is refused, as in 4c3007b0, and so is a `startTime` of 0.

**Cost.** After such an outage, that node refuses the lists and snapshots that reach the gap.

**Tests.** `TestAGapAmidTheHistoryIsNeverForgone` and `TestTheLatestEventsGoBackToAGapThatWillNeverBeFilled` fail without the fix.

[Bug 1452](bug-1452-lists-cut-at-a-gap.md) has since replaced this fix and its tests.
