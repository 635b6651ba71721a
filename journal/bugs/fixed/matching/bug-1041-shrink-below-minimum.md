# Bug 1041: an order that is shrunk to below the minimum on its way is dropped, and not cancelled

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by reading, in the test of matching and money.

**How it showed.** It ended as `dropped (below_minimum)`. The manual says `cancelled`, as an open order is.

**The cause.** On arrival only the size was lowered.

**The fix.** The same test is made on arrival.

**The cost.** None.

**The tests.** `TestAShrinkToBelowTheMinimumCancelsAnOrderOnItsWay`. Random blocks find it too: `TestEdgesAgreeWithModel`.
