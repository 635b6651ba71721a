# Bug 1863: the whole history waited for the cold store, to check one old valuation

**Status: fixed.** Found through `TestASalvageWhileTheStoreIsDownIsFinishedWhenItIsBack`, which failed 3 runs of 80 at a55afadd.

**How it showed.** After a start with the store down, every question about the history was refused with `catching_up`, though the index had read the newest block.

**Cause.** An index is held against the archive before it answers, at the last block that each of its parts has read. The valuations had stopped at a block that was in the store.

**The fix.** Only the newest of those blocks must be read. An older one that the store cannot give is passed over, as a pruned one already was.
The first guess was a race in the test, and a wait there only turned the failure into a hang.

**Test.** `TestAnOldValuationDoesNotMakeTheIndexWaitForTheStore`.
