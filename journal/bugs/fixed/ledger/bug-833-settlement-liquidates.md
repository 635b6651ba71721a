# Bug 833: a large settlement liquidates and charges the holders that it has yet to reach

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** With 28,000 holders of ETH, one lost his whole position in BTC, and two paid fees of $394 and $259. With 2,000 nobody did.

**The cause.** A block closes at most 4,096 pairs, by address. The others still needed margin, though their price could never move.

**The fix.** A position in a settled market needs no margin of any kind, and liquidation passes over it. Initial margin is waived too, or the holder's orders in other markets would be dropped as unbacked.
A bankruptcy still closes such a position, since the settlement's own move may be its cause. Closing the due pools first would not do: more than a block's share can be due.

**The cost.** A bankrupt pool that has only settled positions has no margin to be rated by, so such pools go in the order of their deficits.

**The tests.** `TestASettlementCostsThoseWhoWaitForTheirTurnNothing`. Random blocks find it too: `TestLedgerAgreesWithModelAtTheEdgesOfDecrees`.
