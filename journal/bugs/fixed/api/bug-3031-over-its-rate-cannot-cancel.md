# Bug 3031: an account that was over its rate could not cancel its open orders

**Status: fixed.** Found by the test of the limits.

**How it showed.** A maker requoted at five times its rate. Its cancel of twenty open orders was refused as `rate_limited` ten times in 10 s.

**Cause.** Cancels of orders that had just been shed spent the allowance for cancels, and the gate then refused without asking whether an order was open.

**The fix.** When the allowance is spent, the gate asks the lane. A cancel that reaches an open order is paid for by that order, once in about 4 s for each kind of cancel. So repeats buy nothing.

**Cost.** None while an account keeps to its rate. An observer went on refusing until [bug 4021](bug-4021-an-observer-limits-useful-cancels.md).

**Tests.** `TestAnOpenOrderPaysForOneCancelWhenTheAccountsRateIsSpent`, which cannot be built without the fix. The script that found it now passes, and so does its control.
