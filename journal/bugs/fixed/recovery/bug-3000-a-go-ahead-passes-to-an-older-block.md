# Bug 3000: a go-ahead for one block counted for an earlier one

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** Two operators gave go-aheads for block 48, and then restored an older backup. Their validators signed go-aheads for block 17, which nobody had given. With a third, the chain restarted from 17, and 96 fills were reverted with no `--give-up`.

**Cause.** The record kept only a height from which nothing was decided. It lies beside the keys, so it outlived the data, and the validator signed for whatever block was its newest.

**The fix.** The record keeps the block's height and hash, and what was given up. A start drops the go-ahead unless the engine has that very block. It covers that block and the next two, where `--give-up` used to stretch it. See [the decision](../../../decisions/recovery/places-and-not-heights.md).

**What it cost.** A go-ahead that 76b2f28f recorded names no block, so it must be given again after an upgrade in the middle of a restart. The same holds for going back. That release still reads the record, which was tried on real validators.

**Test.** `TestAGoAheadDoesNotPassToAnOlderBackup` and `TestAGoAheadCountsOnlyOnDataThatHasItsBlock`. Each was seen to fail without the fix.
