# Bug 2501: `restore --archive` kept given-up blocks, if they were higher than the backup's

**Status: fixed.** Found by reading, beside [bug 2500](bug-2500-a-go-ahead-on-a-given-up-backup.md).

**How it showed.** A validator is off during a rollback. Later only an observer's backup is left, which every operator restores. That validator kept its own ledger and book, since they were higher, and so could not join the others' restart.

**Cause.** The restore compared heights.

**The fix.** If the backup's newest header rules the node's newest block out, the restore sets the node's engine, archive and book aside, and says so.

**Test.** `TestAnArchiveOfALaterTimelineReplacesHigherBlocksThatWereGivenUp`, which was seen to fail without the fix.
