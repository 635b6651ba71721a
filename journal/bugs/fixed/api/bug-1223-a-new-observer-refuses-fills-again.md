# Bug 1223: a new observer that prunes refused `userFills` to new accounts again

**Status: fixed.** The test of clients found it, at 6 observers of 6. The fix of bug 1152 had brought [bug 1073](bug-1073-a-pruning-observer-refuses-fills.md) back.

**The cause.** Only a gap before all that the index had read counted as the start of its history. But a new node applies a few old blocks before it jumps, so its gap was taken for an outage. No test had such a node.

**The fix.** The index stores when it read its first block, by the clock (`history/beginning.go`). A gap that begins before that time is from before the node first caught up. To allow some number of first blocks instead would have been a guess: a slow state sync leaves time for thousands.

**The cost.** None. An index that 0.2.0 began has no such time, and refuses across that gap, as that release does.

**The test.** `TestOldBlocksThatANewNodeAppliesBeforeItJumpsDoNotBeginItsHistory`.

[Bug 1452](bug-1452-lists-cut-at-a-gap.md) has since replaced this fix and its tests.
