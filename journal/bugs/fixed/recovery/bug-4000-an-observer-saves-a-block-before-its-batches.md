# Bug 4000: an observer saved a block before its batches

**Status: fixed.** Found by the test that copies a disk at every write, once [bug 3003](bug-3003-a-checkpoint-ahead-of-the-archive.md) was fixed. The test of restores had seen it once after a clean stop.

**How it showed.** The check of a copy said that it lacked the orders of its last block, so no resting order would have survived.

**Cause.** An observer applies a block and then fetches its batches. The archive's write began at once, and a stop ended the fetch together with the follower.

**The fix.** An observer's write waits up to a second for a book that is at most eight blocks behind. A stop ends the follower first, and gives the book that second too.

**What it cost.** An observer's blocks reach its disk up to a second later, and its stop may take two more.

**What is left.** A book that is further behind does not hold the ledger back, since the blocks matter more. A copy from such a moment lacks the orders, and its check says so.

**Test.** `TestAKillAtAnyWriteLeavesACopyThatRestoresEveryRestingOrder`, which was seen to fail without the fix.
