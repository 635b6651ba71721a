# Bug 4371: an observer called orders shed that then rested

**Status: fixed.** The test of the newest fixes found it, on real programs. [The fix of bug 4020](bug-4020-an-upstream-drops-an-order.md) caused it, and it was never released.

**How it showed.** In a burst, an envelope with an order and a cancel was answered `placements_shed`, and the order then rested. That breaks P23.

**Cause.** The observer gave up waiting for the order's entry, and used the validator's rule for an envelope whose cancels are assured and whose orders are in no lane. But it does not know that they are dropped, and it sends them again itself.

**The fix.** It says `unknown_outcome`.

**Test.** `TestAnObserverDoesNotCallOrdersShedWhileTheyWaitUpstream`.
