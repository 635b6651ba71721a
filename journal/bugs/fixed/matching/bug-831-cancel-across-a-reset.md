# Bug 831: an order fills after its committed cancel, across a reset

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** An order with an ID 9 s ahead was `cancelled`. Every book was lost, and the order then arrived and filled.

**The cause.** A reset voided IDs up to `nonce_ahead` after the last cut. A cancel, shrink or replacement may name one three times as far ahead, and only the book remembered that.

**The fix.** A block says in one bit whether it names an ID beyond `nonce_ahead`. The ledger keeps how far the last such block could reach, and a reset voids that far too.
The first block of protocol 3 counts as such a block, since those before it could not say.

I first voided `3 × nonce_ahead` in every reset, as the report advised. That is one line, but nobody could then place an order until 15 s after the last cut, which is all the time that
trading is promised to resume in. Deferring the outcome of a far cancel was the other option. It would also have had to hold back the new order of a replacement.

`replica.StartsEmpty` recognised a reset by its floor. With a floor further ahead, an ordinary block 10 s later would have looked like one. So the ledger now records the reset's time.

**The cost.** A reset within 10 s of such a cancel keeps everyone from trading for up to 10 s longer. Any trader can send one, but none can cause a reset. The ledger's head has two more numbers.

**The tests.** `TestAResetVoidsEveryIDThatACancelCanHaveNamed`, for all three kinds of action. Random blocks find it too: `TestEdgesAgreeWithModel`.
