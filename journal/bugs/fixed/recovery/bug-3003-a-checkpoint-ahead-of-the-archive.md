# Bug 3003: a snapshot of an observer's disk restored with no resting order

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** In 22 of 157 snapshots the book's checkpoint was of a later block than the archive had. `restore --archive` threw the whole book away, and the chain reset it.

**Cause.** The archive is written every 16 blocks, and the checkpoint did not wait for it. A validator's disk had the same fault for `--archive`, which takes no blocks from the engine. The archive's file of seats could be ahead too, and no command removed that.

**The fix.** No checkpoint replaces the last until the archive has its block. A restore falls back on the snapshot, and takes the book's folder whenever the node's own book is of no use. The last three versions of the file of seats are kept, and a graft takes the one that fits its ledger. What the newest proves beyond that goes beside the keys, where `--forget` reaches it. See [the decision](../../../decisions/recovery/checks-that-run-the-real-thing.md#what-a-kill-leaves).

**What it cost.** Each checkpoint brings the archive's next write forward. The 16 blocks are then counted from that write, so that no block waits behind it.

**Test.** `TestAKillAtAnyWriteLeavesACopyThatRestoresEveryRestingOrder` and `TestACopyOfTheFileProvesNoBlockThatItsArchiveLacks`. Each was seen to fail without the fix.
