# Bug 1115: one refused feed keeps a ccxt bot from hearing of its orders

**Status: fixed.** Found by the test of protocol 3 and of Hyperliquid's feeds. The fix of bug 862 caused it, and no release had it.

**How it showed.** At a new observer that prunes, `watchMyTrades` was refused, and `watchOrders` beside it gave none of five fills.

**The cause.** Each `not_kept` closed the socket a second later, although the gap was never to be filled.

**The fix.** A socket that has other feeds stays open. The node tries the refused one again each second, and closes the socket once it could be served, so that a stock client subscribes again.
The other option was to close only for a gap that will be filled. But a node cannot know whether any peer still has the blocks.

**The cost.** Such a socket costs one read of history a second.

**The tests.** `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther` and `TestASocketEndsOnceItsRefusedFeedCanBeServed`.
