# Bug 4146: a bucket that hung held `halyard recover`

**Status: fixed.** Found by the test of the operator's tools, on real validators.

**How it showed.** The advice took 361 s, and a go-ahead with `--give-up-store` as long again. If a listing stalled midway, neither ended.

**Cause.** The search used the bare store, with no deadline.

**The fix.** A list or a read fails once it has given nothing for 10 s, however long it takes while it moves. After the first, all fail at once. A call into a mounted folder is abandoned, since it may ignore its context.

**Test.** `TestAStoreThatHangsHoldsASearchForSeconds`, which was seen to fail without the fix. `TestAStoreIsGivenUpWhenItStopsMovingAndNotWhileItMoves` covers a slow store.
