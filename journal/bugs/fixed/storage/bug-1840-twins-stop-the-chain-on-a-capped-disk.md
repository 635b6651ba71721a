# Bug 1840: on an ordinary cloud volume the chain stops for seconds

**Status: fixed.** At the peak, on volumes capped at 3,000 operations and 125 MiB a second, four validators made no block for up to 8 s, about every 70 s.

**The cause.** The cut log's two twins were never synced. The kernel let some 900 MiB of them pile up, and then wrote it all at once. Every vote's sync waited behind that.

**The fix.** The twins are gone, and every other large file is written out in small steps. [The decision](../../../decisions/storage/votes-and-bulk-writes.md) has the runs.

**The tests.** `TestABatchIsWrittenOnceHoweverManyCutsReadIt`, and `TestAVoteNeverQueuesBehindBulkWrites`, which fails in all four of its cases with the steps taken out.
