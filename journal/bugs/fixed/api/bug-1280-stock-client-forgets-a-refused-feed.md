# Bug 1280: a stock client forgets a feed that was refused for a gap

**Status: fixed.** Found by the test of clients. The fix of bug 1115 caused it, and no release had it.

**How it showed.** A bot on `@nktkas/hyperliquid` followed fills and a book. Its observer came back with a gap, which lasted 15 s. The bot got books from then on, and never another fill.

**The cause.** Since bug 1115, such a socket stays open. The refusal is worded so that the client does not match it to its request, and the client deletes a subscription that has had no answer for 10 s on an open socket.

**The fix.** A gap refuses only the snapshot. The complaint is followed by the acknowledgement and by later events, and the socket is still closed once the snapshot can be made.
To close every 8 s instead would have cost the other feeds some news each time, which was bug 1115.

**The cost.** A client that ignores the `error` channel gets later events with no snapshot before them. It used to get nothing.

**The test.** `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther`.
