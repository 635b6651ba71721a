# Bug 3020: mass quotes in an overload stopped all trading

**Status: fixed.** Found by the test of the limits.

**How it showed.** Forty makers sent ladders at 1.6 times the budget. With idle cores, no order of a light taker filled for 93 s, and 16 transfers that were called received had no outcome. One halt did the same at 0.8 of the budget.

**Cause.** A mass quote was urgent whenever its account had any order, and each order that ended bought one more. So a ladder of 40 bought 40 urgent envelopes, each of which cost its whole weight. Ordinary envelopes waited behind those, and were admitted all the same. A second cause showed once the first was mended: an order could leave only when all that had entered the lane was paid for, and urgent envelopes that came later kept that from ever being so.

**The fix.** A wide cancel is urgent only if an order lies between it and the last of its scope. An order waits only for the debt from before it. What could not pass the urgent queue in time is refused. Accounts take turns by work, and payments take turns among the cancels. See [the decision](../../../decisions/ordering/one-way-in-one-way-out.md).

**Cost.** Listing the orders that lanes carry takes about 0.2 µs more for each message.

**Tests.** `TestMassQuotesInAnOverloadHoldUpNoTakerAndNoPayment`, `TestAWideCancelIsUrgentOnlyIfAnOrderLiesBetweenItAndTheLast` and `TestAccountsTakeTurnsByWork`, which were seen to fail without the fix. Both scripts that found it now pass, and so do their controls.
