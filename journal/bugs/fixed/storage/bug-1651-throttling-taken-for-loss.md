# Bug 1651: a bucket that throttled was said for a day to have lost files

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it showed.** A bucket answered 503 to 60% of requests for 20 s. A minute later the node still warned of five lost files, for which the manual says to move `data/` away.

**Cause.** A value that failed twice while a header was given counted as lost, whatever the error. And the survey, which takes that back, chose its rest of a day before the loss was noted.

**Fix.** A read that ends in a 5xx, 408, 429, a broken connection or a timeout is `ErrBusy`, and says nothing of the file. A survey tries each end three times, and then counts the store as down. The rest between surveys ends within 5 s of a noted loss, which covers wrong bytes that pass.

**Rejected.** To count only "no such key" and wrong bytes: a bucket may answer 403 for a missing file, and a folder gives an I/O error for a bad sector.

**Cost.** A file for which a bucket answers 5xx for good is called lost only after 30 s of surveys. At first it never was, which is [bug 1702](bug-1702-a-file-that-always-gives-500.md).

**Tests.** `TestABusyBucketHasLostNothing` in internal/store/volume, and `TestALossThatAReadFindsBringsTheNextSurveyForward` in internal/node.
