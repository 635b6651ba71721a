# Bug 3014: an observer with one upstream waited for its book for ever

**Status: fixed.** Found by the test of upgrades.

**How it showed.** An observer had all of a snapshot, and its one upstream could not give the batches after it. The upstream offered newer snapshots, and none was tried.

**Cause.** A donor has one try at a time, and a try that waited for batches never ended.

**The fix.** A try that has waited 10 s with nothing arriving is given up, once its donor offers a newer snapshot in its place. That holds for every stage in which a try waits for peers, and for validators too; see [the decision](../../../decisions/recovery/fetch-by-progress.md).

**Cost.** The observer still waits for the next snapshot, since an upstream may pass on one whose batches it lacks.

**Tests.** `TestAnObserverTurnsToANewerSnapshotIfTheBatchesNeverCome` and `TestALoneDonorsTryIsGivenUpOnlyOnceItHasStalled`, both seen to fail without the fix. Both scripts that found it now pass, and so do their controls.
