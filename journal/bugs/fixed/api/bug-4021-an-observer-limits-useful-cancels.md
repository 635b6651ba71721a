# Bug 4021: an observer refused a cancel of an open order when the account was over its rate

**Status: fixed.** It was what [bug 3031](bug-3031-over-its-rate-cannot-cancel.md) left, and was found by reading.

**How it showed.** An account that sent an observer over twice its rate of cancels got `rate_limited`, even for a cancel of an open order. A validator takes that cancel.

**Cause.** Only a validator's lane kept a summary of the open orders. An observer's book is locked while it follows a block, so its gate could not ask.

**The fix.** An observer keeps the same summary, of its book and of the orders that it has passed on. So one rule holds at every node: an open order pays for its own cancel.

**What was weighed.** To forward all such cancels would let one account of $10 fill the room in which the observer keeps everyone's cancels. A second allowance would be spent by the same idle cancels.

**Cost.** The summary's memory and work, as at a validator. An order that was sent to another node counts only once the observer's book has it.

**Tests.** `TestAnObserverForwardsACancelOfAnOpenOrderThoughTheAccountsRateIsSpent` and `TestAnObserverTakesTheCancelsOfOpenOrdersBeyondTheAccountsRate`.
