# Bug 3015: honest upstreams gave an observer false batches

**Status: fixed.** Found by the test of the clients' record.

**How it showed.** After a restart by go-aheads and a later restart, all four upstreams gave a false list of batches for one block. The observer called them liars, and had no book for 31 s.

**Cause.** The list was all that was saved for the height, less all that was saved for the one before. A restart brings back the cuts that lost.

**The fix.** The upstream takes both cuts from its own chain, and follows the hashes between them. If it lacks the block before, or 256 empty ones come first, it follows the block's own cut as far back as the batches saved for that height go.

**Cost.** Two reads of the archive for each block that is served from the disk, and one more for each empty block before it.

**Tests.** `TestSavedBatchesAreThoseOfTheCutThatWon`, seen to fail without the fix. The script that found it now passes, and so does its control. The observer had its book after 1.7 s.
