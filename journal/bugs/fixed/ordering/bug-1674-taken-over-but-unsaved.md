# Bug 1674: an advert called a cancel saved that had only been taken over

**Status: fixed.** It came with the fix of [bug 1491](bug-1491-origins-restart-releases-holders.md). It was a lead of the third test of the fixes to cancels, and has been shown only in a unit test.

**The cause.** `takeOver` moved a batch among the recalled entries, which were all taken to be on disk. One that came in the 50 ms before was not, and was written only when the file was next made afresh.
Adverts no longer named it as unsaved. So its origin, if it was still in that incarnation, could count a holder that a kill would have left with nothing.

**The fix.** A batch that is taken over stays unsaved, and due, until it has been written. That costs nothing.

**Test.** `TestACancelThatIsTakenOverIsUnsavedUntilItIsOnDisk`.
