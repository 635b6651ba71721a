# Bug 4106: a stranger's burst held a deposit until its account was liquidated

**Status: fixed.** Found by the test of the core.

**How it showed.** A deposit waited 1.7 s behind a stranger's 13,000 orders, and the position was liquidated two or three blocks before it.

**Cause.** All that had no urgent cancel waited in one queue, which a burst may fill for 4 s.

**The fix.** That of [bug 4105](bug-4105-a-pause-holds-a-deposit.md). An account action waits only for its own account's earlier envelopes, and for its turn.

**Cost.** Account actions use some of the rate that urgent cancels have.

**Tests.** `TestAPaymentPassesOtherAccountsCancelsButNotItsOwnOrders`, which was seen to fail without the fix. The script that found it now passes, and so does its control.
