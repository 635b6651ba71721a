# Bug 1065: `prices check` knows nothing of decrees

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** It passed while a listed market had no price, and failed for a settled one.

**The cause.** It took the markets from the genesis and the config.

**The fix.** It asks the home's node for its charters. If that does not answer, it says which markets it has checked.

**The cost.** None.

**The tests.** `TestPricesCheckTakesTheMarketsOfTheNodesDecrees`.
