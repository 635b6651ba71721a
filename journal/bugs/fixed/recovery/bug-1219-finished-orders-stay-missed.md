# Bug 1219: finished orders that a node had got back stayed `missed`

**Status: fixed.** The test of the fixes to the past saw it after `halyard reclaim`, and the test of the operator's tools saw the like after a restore from a pruned archive. The first showed again on real processes: all four validators listed 0 of 89 orders, and named a gap. The second test then showed it with no fault, at a node that keeps outcomes for longer than its peers.

**The cause.** A cold store has a block's endings, and not its outcomes. The index used endings alone only once the block was older than `keep_outcomes`. Until then it waited for outcomes that the backfill had given up.

**The fix.** It also uses them once the backfill has given that block's outcomes or terms up, and has nothing more to fetch.

**The cost.** If those outcomes turn up after all, the orders that ended with nothing filled stay a named gap. They are kept for only an hour by default.

**The test.** `TestRecentOrdersComeFromTheirEndingsIfNobodyHasTheOutcomes`.
