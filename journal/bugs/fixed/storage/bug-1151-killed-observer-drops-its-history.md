# Bug 1151: a pruning observer that was killed, and was down for long, set its history aside

**Status: fixed.** The test of the fixes to the past found it. The fix of bug 838 caused it.

**How it showed.** It had listed 255 fills, and afterwards listed 77. The rest lay in `history-aside-1`. 4c3007b0 kept all.

**The cause.** After a kill the index was a few blocks ahead of the archive. A validator's engine replays those, but an observer jumps at once. The block that would confirm the index was then older than `keep_blocks`, and was never fetched.

**The fix** has two parts.

- An observer's index stores no progress and no valuation before the archive has saved that block (`Saver.SaveThrough`). So a kill leaves nothing to confirm, even if every peer has pruned.
- An index can still be ahead: after a restore, after damage, or if the last release was the one that was killed. It then asks the validators for the root and time at its last height, and believes a third of the power.

To wait for the archive's own next save would have cost no write, but the index would have trailed by seconds once a minute. Validators do not save early, since all would do so in the same block.

**The cost.** An observer saves its ledger once more for each segment and each sample of valuations. That is one to three times a minute with 20,000 accounts, and every 5 s with few. Blocks do not wait for it.

**The tests.** `TestAnIndexStoresNothingThatTheArchiveHasNotSaved`, `TestABlockOutlastsAPowerCutOnceItHasBeenAskedFor`, `TestOnlyASoundIndexOutlastsAKillAndALongAbsence`.
