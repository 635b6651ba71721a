# Bug 850: a settlement is called a liquidation

**Status: fixed.** The test of a desk's work found it.

**How it showed.** A solvent holder was notified "Liquidated: sold 10 SOL" when a decree settled the market.

**Cause.** The notice lacked the test that the fill's own `dir` had.

**Fix.** Both ask `isSettlement`, and the notice says "Settled".

**Cost.** None.

**Test.** `TestASettlementIsNotCalledALiquidation` fails without the fix.
