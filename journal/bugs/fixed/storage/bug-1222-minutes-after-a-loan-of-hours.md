# Bug 1222: after a rescue, candles under an hour left out trades and named no gap

**Status: fixed.** The test of the operator's tools showed it on real processes, and the fix of bug 1154 met it by reading. A validator had borrowed hourly candles, and then got their blocks from a copy. The candles of a minute had 0 of 21 trades.

**The cause.** A block within any loan added nothing to any candle, though a loan of hours has no minutes.

**The fix.** Such a block adds to the minutes alone. That costs nothing.

**The test.** The second half of `TestAHoleMayEndInAnHourWhoseMinutesThePeersHavePruned`.
