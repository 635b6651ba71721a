# Bug 3018: `check` passed a home that could not start, and a stopped node's backup hid a gap

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** With a `second_mark` that was not mounted, `check` said that the home was in order. The backup of a stopped node that prunes did not say that it lacked old blocks.

**Cause.** `check` had a list of its own, beside the start's. A stopped node's manifest named no block.

**The fix.** Both commands build the node's settings with one function, and call one more for all that comes before a port or a store is opened. A stopped node's manifest names its newest block, by height, hash and timeline, and the height from which it has every block.

**Test.** `TestCheckRefusesWhatAStartRefuses` and `TestAStoppedNodesBackupNamesItsNewestBlockAndItsOldest`. Each was seen to fail without the fix.
