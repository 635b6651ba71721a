# Bug 4020: an observer can call an order received that its upstream then drops

**Status: open.** Found by reading, while [bug 3041](../fixed/api/bug-3041-a-dropped-order-blocks-cancels.md) was fixed.

**How it shows.** An upstream answers an observer at once, since the observer's next cancels wait for that answer. If the order is then waiting for its turn, and a halt or cancel-only blocks begin or 5 s pass, it is dropped. The observer has called it received. Payments and cancels are not affected.

**What was done.** An order that is held back for silent validators is answered `unknown_outcome`, which covers the usual case of a halt. The same bytes get a fresh verdict at the upstream after a drop.

**What was weighed.** To answer `unknown_outcome` for every order that waits would do so for nearly all orders in an overload. To wait for the order's turn would delay cancels by 0.3 s. What is left is a verdict that says "waiting", after which the observer asks as it does for cancels. Observers of the last release would take that for a refusal, and it was not built.

**Test.** `TestAnObserverIsToldOfEveryOrderThatItsUpstreamDrops` is expected to fail.
