# Bug 1220: after the archive's disk filled, lowering `keep_blocks` pruned nothing

**Status: fixed.** The test of the operator's tools found it. `data/archive` was a mount of its own, and filled to the last byte. Each start then stopped again with `disk_full`.

**The cause.** The archive could not save its last blocks, so the index was ahead of it. An index that is not confirmed stops all pruning, and only a start could confirm it.

**The fix.** An index that is ahead is judged by blocks that are still to come. So it stops no pruning until the archive has moved. That costs nothing.

**The test.** `TestAnIndexThatIsAheadDoesNotKeepAFullDiskFromBeingPruned`.
