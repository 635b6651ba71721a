# Bug 1071: an observer with one parent waited for its vacant place

**Status: fixed.** The test of the operator's tools found it. `--wait ready` did not end.

**The cause.** An item was given up only once every place had answered.

**The fix.** A vacant place is no source, unless all are vacant. A parent that comes later is asked as any peer is, for what is gone.

**The tests.** `TestAnObserverDoesNotWaitForAVacantPlace`.
