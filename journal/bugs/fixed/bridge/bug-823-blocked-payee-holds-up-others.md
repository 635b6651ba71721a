# Bug 823: a recipient that the token blocks holds up others

**Status: fixed.** Found by the test of the bridge. A blocked 900 with no room under the cap kept a later 20 waiting, and was not returned.

**Cause.** `claim` stopped for want of room before it learned that the token refuses.

**Fix.** The program tries the transfer with `eth_call`, and claims such payments apart from the rest. That works with contracts that are deployed already.
A new contract also tries it, in a call to itself that always reverts, and so returns the payment after two dispute periods. Only the exact answer "refused" counts, so a call that is starved of gas returns nothing.

**Cost.** An older contract still returns it only once the cap has room.

**Test.** `TestABlockedPayeeWithNoRoomHoldsUpNobody`.
