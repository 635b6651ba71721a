# Bug 832: a stop fires on a new market's guessed price

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** A market was listed at 2, and the only price ever reported was 1.70. A stop to buy at 1.84 fired, and later filled.

**The cause.** Until validators report a market, its index is the price of its listing or of the genesis. Both the matcher and the voters' record of peaks took that for an index.

**The fix.** `Draft.FiresTriggers` is false until the market has opened. Nothing is due and no peak is noted before that, also in a network's first blocks.

**The cost.** None.

**The tests.** `TestAStopWaitsForAMarketsFirstIndex` and `TestAVoterTakesNoListingsPriceForAnIndex`. Random blocks find it too: `TestEdgesAgreeWithModel`.
