# Bug 1265: in a settlement's first empty blocks, the market still shows orders

**Status: fixed.** The test of protocol 3 saw it once: `GetMarkets` said `settled` while `GetDepth` showed orders.

**The cause.** Since [bug 1060](../ledger/bug-1060-old-terms-in-empty-blocks.md), the terms go by the height. The book ends a settled market's orders only in a block that is not empty. Open orders had the same fault.

**The fix.** Such orders count as those do that expire in an empty block. The depth and open orders that would show them get `catching_up` until the next match. To leave them out would spoil a copy that the streams keep up.

**The cost.** Those answers wait for a block with a cut. So do the streams, which tell of the orders' end only then.

**The test.** `TestAMarketThatIsSettledInAnEmptyBlockShowsNoOrders`. It was not run on real nodes.
