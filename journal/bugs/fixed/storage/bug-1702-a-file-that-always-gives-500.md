# Bug 1702: a stored file that always gave 500 was not noticed, and hid all older blocks from a new disk

**Status: fixed.** Found by the test of the fixes to stores. It came with the fix of [bug 1651](bug-1651-throttling-taken-for-loss.md), and was in no release.

**How it showed.** Each peer's bucket answered 500 for one file and gave the others. The peers refused blocks 50 to 81, yet said `Whole past: yes`. A wiped validator never got blocks 1 to 49, which all of them served.

**Cause.** Every 5xx meant that the store was busy, however long it lasted. Such a read noted nothing and woke no survey, and each page of the past ended at that file.

**Fix.** A busy read leaves a doubt about its volume, which wakes the survey, and the survey asks for that value too. Once three or more surveys in a row, over 30 s, have missed some of a volume while they got something else, every failure of that volume counts, as it did before bug 1651. A survey that gets it all ends that. One that finds the store down starts the count again.

**Rejected.** To count failed reads: one client that asks once would find nothing, and many that are throttled would find too much. To call 500 a loss and 503 not: S3 gives 500 in passing too.

**Cost.** A busy read brings a survey, within the old limit of a twentieth of the time. Until one passes they follow each other with 5 s or their own length between, and the node says `Whole past: no`. Such a loss is found after about 45 s, or later if surveys are long, and again after each start. A new disk waits for that before it votes: 90 s in the case above. A store that fails nearly all requests for over 30 s can have a file called lost until the next survey that gets it. A file whose reads hang still counts as a store that is down.

**Tests.** `TestAFileThatIsBusyForGoodIsLost` and `TestAStoreThatIsBusyForAllFilesHasLostNone` in internal/store/volume.
