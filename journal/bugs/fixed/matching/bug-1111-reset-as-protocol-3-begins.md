# Bug 1111: an order fills after its cancel if protocol 3's first block is a reset

**Status: fixed.** Found by the test of protocol 3 and of Hyperliquid's feeds. It is what the fix of bug 831 left.

**How it showed.** One of protocol 2's last blocks cancelled an ID that was 9 s ahead. A reset began protocol 3, and the order then arrived and filled.

**The cause.** Protocol 3 begins by assuming such a cancel. `State.Reset` noted that in the new state, and took its floor from the old one.

**The fix.** It takes the floor from the new state.

**The cost.** Such a reset keeps everyone from trading for up to 10 s longer.

**The test.** `TestAResetThatBeginsProtocol3VoidsWhatProtocol2Cancelled`.
