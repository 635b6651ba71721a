# Bug 1240: a decreed market whose symbol is taken leaves other decreed markets unpriced

**Status: fixed.** Found by reading, in the test of the operator's tools.

With `symbols = {BTC = "XBT"}`, and decrees that listed SOL and XBT, a feed that started afterwards gave SOL no price.

**Cause.** Two markets with one symbol make the settings invalid, so the feed stayed with the markets of the genesis.

**Fix.** A source leaves out a decreed market whose usual symbol its `symbols` gives to another. Within the genesis and `more_markets` a clash is still an error at the start, since there it is the operator's slip.

**Cost.** That one market has no price from that source until `symbols` names it.

**Test.** `TestADecreedMarketWhoseSymbolIsTakenLeavesTheOthersPriced`.
