# Bug 3914: `--give-up` could revert true blocks that the operator was never shown

**Status: fixed.** It was among the known issues of 76b2f28f.

**How it showed.** Given-up files stay in the cold store, so every later go-ahead below their heights needed the flag. That also reverted true blocks in a file which was begun before the backup, and nothing named those.

**Cause.** The search read the highest files, and those that were begun after the validator's newest block.

**The fix.** If the store's highest block was given up, the search reads every file that reaches above the validator, and names the highest true block. If it could read them all, the given-up files need no flag. Nothing is deleted from the store, which may be shared or locked.

**What it cost.** Such a search reads up to 8 GiB. Beyond that, or if a file cannot be read, it asks for the flag as before, and names the true blocks that it has found.

**Test.** `TestGivenUpBlocksInAStoreDoNotHideTrueLaterOnes`, which was seen to fail without the fix. It and `TestTheColdStoreStopsAGoAhead` used to require the needless flag.
