# Bug 1217: a node said `Whole past: yes` though its cold store had lost a file

**Status: fixed.** The fix of bug 805 left it as a lead, from reading.

**The cause.** A loss was noticed only by a read, and only in memory. An operator could replace the last other copy on that word.

**The fix.** A node asks its store for the first bytes of every file that has moved there: at each start, then daily, and sooner while some are lost or the store is down (`volume.Set.Survey`). It is not whole before the first survey has ended, nor while the store gives nothing. A mark on the disk would have outlasted a restart, but would not have found a file that nobody reads.

A wrong byte within a file still shows only when it is read. To find it sooner, a node would have to download its whole store.

**The cost.** One small read for each stored file at each start and each day, four at a time. `--wait ready` waits for the first survey. Votes do not.

**The test.** `TestASurveyFindsALostFileThatNobodyReads`.
