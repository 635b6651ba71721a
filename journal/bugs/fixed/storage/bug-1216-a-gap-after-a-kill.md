# Bug 1216: a kill left a gap in the history of a node that keeps few blocks

**Status: fixed.** The test of clients saw it once, at an observer with under a minute of `keep_blocks`.

**The cause.** The index holds up to a minute in memory, and makes that again from the archive after a crash. The archive had pruned it. A long run of empty blocks could do the same with any `keep_blocks`, since only a block that is not empty ends a minute.

**The fix.** A stream stores what it holds once that spans half of `keep_blocks`. Holding the pruning back instead would have let a stuck index fill the disk.

**The cost.** Smaller segments, where under two minutes of blocks are kept.

**The test.** `TestAKillLeavesNoGapThoughFewBlocksAreKept`.
