# Bug 872: a candle feed is accepted and then silent

**Status: fixed.** The test of a desk's work found it.

**How it showed.** At a new observer that prunes, a subscription to weekly candles got nothing through three blocks with trades.

**Cause.** `candleEvents` sent nothing if the history had a gap within the candle.

**Fix.** It fails with `not_kept`, which closes the socket with that reason. A candle is still left out while the history trails by over two blocks, and the next trade's replaces it.

**Cost.** A bot that follows such a candle at that node loses its socket at each trade.

**Test.** `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther`. Since bug 1112, such a candle is refused on subscribing, and the socket stays.
