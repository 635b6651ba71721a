# Bug 2781: one old disk put off a reset by 25 s

**Status: fixed.** Found by the check of the promises, as a breach of the lab's `trading`. No release had it.

**Cause.** Every saved book is lost, and one validator comes back on an old disk. It offers its snapshot, which is true. The others replay it as far as that disk goes, and nobody has the batches after that.
A reset that is due waits 25 s for a snapshot that makes no progress, since an honest holder may be slow or restarting. Here every validator had already said that it lacked the batches.

**The fix.** That wait is 5 s if three things hold:

- Every sitting validator has advertised within 5 s, and neither its book nor its disk reaches the last block that the replay needs.
- No later snapshot is on offer.
- The search has made no progress for those 5 s.

One validator that is silent, restoring a book with those batches, or lying brings the 25 s back. So liars cannot hasten a reset.
Not to wait at all was rejected: a validator that has lost its book since it started may hold batches that it does not advertise.

**What is left.** With one of four down, one on an empty disk and no saved book, `TestAnEmptyBookFromAnOldLedgerDoesNotHoldUpTheReset` took 37 s, and its control 6 s. That passes the test's 45 s, and probably not P40's 30.
To count a silent validator as one that lacks the batches would end that. It would also stop the wait for a holder whose adverts are late, and was not tried.

**On real validators.** `workloads/audit/old-book.toml`, once each, on four busy cores. From the restart to the reset took 30 s before, and 10 s after. The longest wait for a fill is now 14.6 s. With a55afadd the reset took 6.4 s.

**Test.** `TestAResetDoesNotWaitLongForBatchesThatAllSayTheyLack`, which was seen to fail without the fix.
