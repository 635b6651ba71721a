# Bug 4021: an observer refuses a cancel of an open order when the account is over its rate

**Status: open.** It is what is left of [bug 3031](../fixed/api/bug-3031-over-its-rate-cannot-cancel.md), and was found by reading.

**How it shows.** An account that sends an observer over twice its rate of cancels gets `rate_limited`, even for a cancel of an open order. A validator takes that cancel.

**Cause.** Only a validator's lane keeps a summary of the open orders. An observer's book is locked while it follows a block, so its gate cannot ask.

**What was weighed.** To forward all such cancels would let one account of $10 fill the room in which the observer keeps everyone's cancels. A second allowance would be spent by the same idle cancels. What is left is to keep the summary at observers too, at its cost in memory. None of these was built.

**Test.** `TestAnObserverForwardsACancelOfAnOpenOrderThoughTheAccountsRateIsSpent` is expected to fail.
