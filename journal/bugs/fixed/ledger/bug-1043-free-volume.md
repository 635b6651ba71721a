# Bug 1043: trades that tiers make free earn volume

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by reading, in the test of the trading core.

**How it showed.** With a rebate of 0.01% and a tier's taker rate of 0.01%, two owners added to their volumes for nothing.

**The cause.** `countVolume` compared the market's own two rates.

**The fix.** It compares the rates that the two parties have.

**The cost.** A taker whose rate only covers the maker's rebate earns no volume by that trade, and nor does the maker.

**The tests.** `TestATradeThatTiersMakeFreeEarnsNoVolume`. Random blocks find it too: `TestLedgerAgreesWithModelAtTheEdgesOfDecrees`.
