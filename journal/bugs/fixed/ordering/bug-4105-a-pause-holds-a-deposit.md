# Bug 4105: a short pause held a deposit until its account was liquidated

**Status: fixed.** Found by the test of the core.

**How it showed.** Two of four validators paused for 4 s while the price fell. A deposit waited at a healthy validator, and the first blocks after the pause liquidated 71% of the position.

**Cause.** It waited among the orders, which are held while makers' cancels may be stuck. Liquidations do not wait.

**The fix.** An envelope with account actions and no order takes its turn among the cancels. While orders are held, a deposit, a top-up or a revocation passes even its own account's.

**Cost.** That is one more exception to the order of a stream.

**Tests.** `TestATopUpOfMarginDoesNotWaitForSilentValidators`, which was seen to fail without the fix. The script that found it now passes, and so does its control.
