# Bug 1112: one candle feed keeps a bot from hearing of its fills

**Status: fixed.** Found by the test of protocol 3 and of Hyperliquid's feeds. The fix of bug 872 caused it, and no release had it.

**How it showed.** At a new observer that prunes, a bot followed daily candles and `orderUpdates` on one socket. It heard of none of five fills.

**The cause.** A candle with a gap was accepted, and failed in each block with a trade. That ended the socket before it got the block's other news.

**The fix.** Such a candle is refused on subscribing, which leaves the other feeds alone (bug 1115). A socket that the feed ends is first sent all that is queued, with the rest of the block.

**The cost.** A subscription to candles reads one candle.

**The tests.** `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther` and `TestASocketGetsABlocksOtherNewsBeforeItIsEnded`.
