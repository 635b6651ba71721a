# Bug 4020: an observer could call an order received that its upstream then dropped

**Status: fixed.** Found by reading, while [bug 3041](bug-3041-a-dropped-order-blocks-cancels.md) was fixed.

**How it showed.** An upstream answers an observer at once, since the observer's next cancels wait for that answer. If the order was then waiting for its turn, and a halt or cancel-only blocks began or 5 s passed, it was dropped. The observer had called it received.

**Cause.** An upstream had no verdict between "received" and a refusal.

**The fix.** A flag at the end of the verdicts says that an order waits. The observer then asks about it as it does about cancels, and says received once the order is in a lane, or `unknown_outcome` after 1.25 s. It forwards a copy of such an order again. An observer of 0.3.0 ignores the flag.

**What was weighed.** To answer `unknown_outcome` for every order that waits would do so for nearly all orders in an overload. To wait for the order's turn would delay cancels by 0.3 s.

**Cost.** None while orders enter the lane at once. One that waits has its receipt a round trip after its turn, and up to 250 ms later if an earlier one still waits.

**Tests.** `TestAnObserverIsToldOfEveryOrderThatItsUpstreamDrops`, `TestAnObserverCallsAnOrderReceivedOnlyOnceItsUpstreamHasItInALane` and `TestAnObserverAsksAboutAnOrderThatWaitsAtItsUpstream`.
