# Bug 3026: after a failover, cancels were refused as if they were forged

**Status: fixed.** Found by the test of the limits.

**How it showed.** Eighty makers moved to another validator, and each sent 400 cancels in its first request. 23,378 of 32,000 were refused as `overloaded`.

**Cause.** A whole turn was staked before any of it was checked. A new connection has one credit, so the rest came from the node's doubt, which good signatures never gave back.

**The fix.** Envelopes that no credit covers wait for the credit that the earlier ones of their request earn, so a connection with nothing to draw on goes 1, 2, 4 and so on. One is refused only if nothing before it can earn a check. An envelope that is taken gives back the doubt that it used. A forgery loses as much as before.

**Cost.** While the doubt is spent, a first request of 400 takes about nine rounds of checks. Requests that a new connection sends side by side can still be refused while forgers have spent both the doubt and its address's reserve.

**Tests.** `TestANewConnectionEarnsItsChecksWithinOneRequest` and `TestGoodSignaturesUseUpNoDoubt`, which were seen to fail without the fix. The script that found it now passes, and so does its control.
