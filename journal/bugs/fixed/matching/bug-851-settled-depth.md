# Bug 851: a settled market still shows depth

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** With 300,000 orders, `GetDepth` showed bids for two blocks after the settlement.

**The cause.** A block drops 131,072 of them, and did not mark the others as dead.

**The fix.** It marks them, as it does all else that it has no room to remove.

**The cost.** Each block goes once through the orders that are left. The mark is part of the book's digest, hence the protocol.

**The tests.** `TestASettledMarketShowsNoOrdersWhileTheyWaitToBeDropped`. The model of the book knows no decrees, so random blocks do not find this one.
