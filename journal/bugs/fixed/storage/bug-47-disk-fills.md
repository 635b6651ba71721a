# Bug 47: the disk fills although `keep_blocks` is set

**Status: fixed.**

## How it showed

It was found by our reviews of clocks and of recovery.

The consensus store grew by about 1 kB a block with four validators, whatever `keep_blocks` was. Each jump also left behind all the blocks that the validator had held.

## Cause

CometBFT spares the header and commit of a block that is young enough for evidence, and never comes back for them ([the report](../../../decisions/consensus/cometbft-report.md)).
It also prunes only upwards from the base of its store, which a jump moves past the old blocks.

## Fix

The age of evidence in CometBFT's parameters is one block. Halyard checks evidence itself, and needs no old header for that.
A jump records the span that it leaves behind, and each pruning deletes up to 256 of those blocks once they are older than `keep_blocks` (`internal/consensus/engine/prune.go`).

## Cost

One more reliance on CometBFT: the names of its keys, which `TestADeletedBlockLeavesNoKeyBehind` pins. The receipts of withdrawals now [grow for ever](bug-08-pruned-receipts.md).

## Tests

`TestKeepBlocksBoundsTheBlockStore`, `TestTheConsensusStoreStopsGrowingWithKeepBlocks` and `TestBlocksFromBeforeAJumpArePrunedLikeAnyOthers` failed, and pass.

## Attempts to break the fix

The pruning was read for keys that it leaves behind and for a crash during a jump, and none was found. A real validator with `keep_blocks = 64` had its power cut 12 times, and came back each time.
What happens when the setting is raised was wrong, and is under [bug 7](../recovery/bug-07-replaced-disks.md#attempts-to-break-the-fix).
