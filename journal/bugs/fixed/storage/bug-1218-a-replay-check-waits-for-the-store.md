# Bug 1218: a check for a replay could wait for a slow cold store in an ordinary turn

**Status: fixed.** The test of the fixes to the past found it by reading. The fix of bug 865 had missed it.

**The cause.** `askHistory` in Hyperliquid's API dropped the context of its turn, which forbids reading the store. Such a read then held a turn that answers about the present need.

**The fix.** It passes that context on, so the read is run again among the store's own turns. It costs nothing.

**The test.** `TestACheckForAReplayReadsTheStoreOnlyInItsTurns`.
