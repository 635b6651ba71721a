# Bug 1062: `GetOrder` denies an order that a block has cancelled

**Status: fixed.** Found by the check of the record against the promises.

**How it showed.** A cancel committed over 5 s before its order's ID. `ListOrders` had the order, and `GetOrder` said that it might be on its way.

**The cause.** The search began `nonce_ahead` before the ID. A cancel may be three times as early, as in bug 831.

**The fix.** It begins `TargetAhead` before.

**The cost.** It reads 10 s more of history.

**The tests.** `TestAnOrderIsFoundThatWasCancelledLongBeforeItsID`.
