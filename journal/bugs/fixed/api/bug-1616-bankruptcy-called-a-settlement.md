# Bug 1616: `ListTrades` called a bankruptcy in a settled market a settlement

**Status: fixed.** A lead from the fix of the screen, found by reading and then shown by a test. `ListFills` called the same fill `deleverage`.

**Cause.** Only the fees tell the two apart, and the index has none in a market's trades.

**Fix.** For a deleveraging in a settled market, the fees are read from its block. If that is pruned, they are read from the two parties' fills.

**Rejected.** A flag in the index: what is stored already lacks it, and 0.2.0 could not read it.

**Cost.** Such a page reads each of its blocks once, or makes two look-ups for each trade at a node that has pruned them. It is refused if it needs a cold store that is down.

**Tests.** `TestAMarketsTradesTellABankruptcyFromASettlement`, and `TestATradeLeadsToTheFillOfEachParty` for the look-up.
