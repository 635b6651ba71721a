# Bug 4312: a node that stalled for a moment shed the orders that had come meanwhile

**Status: fixed.** Found by the work on speed, at five times the peak on 16 machines.

**How it showed.** Orders were refused `overloaded` while the network had room. Each refused taker waited 2 s, and its account then sent its last requests to another validator.

**Cause.** A stream's orders gave way to its cancels after 0.3 s, whatever had held them up. After a stall they take little time, so the cancels gained next to nothing.

**The fix.** If the lot that was slow was not full, and took under 1 s, the stream has 0.3 s more to catch up (`api/grace.go`). It has not for 5 s after orders have given way.

**Cost.** After such a stall a cancel can wait up to 0.3 s longer behind its sender's orders.

**Test.** `TestOnlyALongStallOrARepeatedOneShedsOrders` was seen to fail without the fix. `TestACancelDoesNotWaitLongBehindItsSendersOrders` has its old limit.
