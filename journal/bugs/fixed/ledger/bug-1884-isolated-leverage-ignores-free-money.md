# Bug 1884: a lower isolated leverage was refused with $9,000 free

**Status: fixed.** Found by a stock client, which sets a position's leverage as it would on Hyperliquid.

**Cause.** The setting had to be met by the isolated pool as it stood. A fill puts in only what the old leverage needs, so nearly every lower one was refused, with words that blamed the account's free margin.

**Fix.** From protocol 4 the pool draws what it lacks from the cross pool, on the terms of a move of margin: within what is withdrawable, at fresh prices, and not during a settlement. A trading key could make that move already.

**Tests.** `TestALowerIsolatedLeverageDrawsItsMargin` failed before. The ledger's model and the lab's checker have the rule.
