# Bug 850: a settlement is called a liquidation

**Status: fixed.** The test of a desk's work found it.

**How it showed.** A solvent holder was notified "Liquidated: sold 10 SOL" when a decree settled the market.

**Cause.** The notice lacked the test that the fill's own `dir` had.

**Fix.** Both ask `isSettlement`, and the notice says "Settled".

**Cost.** None.

**Test.** `TestASettlementIsNotCalledALiquidation` fails without the fix.

**Elsewhere.** `halyard fills` said "liquidated" and "deleveraged", and `history`, statements and the screen said "deleverage". `FillKind.Cause` now names a fill for both APIs and the command, and `causeOf` in TypeScript
does so for the screen's proved fills. The native API gives it in a new field, `cause`. Changing `kind` was rejected: programs compare that with a proved fill's, and an open page of the last release would have called the fill forged.
A statement's `kind` does change, to `settlement`. A market's list of trades has no fees, so there a bankruptcy in a settled market is a settlement too.
The first test of `web/test/decrees.spec.ts` shows it for the screen and the commands.
