# Bug 1460: a socket that follows only its fills, at a node with a gap, misses most of them

**Status: fixed.** Found by the third test of clients. The fix of bug 1280 caused it, and no release had it.

**How it showed.** At a pruning observer that had been down, `@nktkas/hyperliquid` heard 6 of 30 later fills with no error, and ccxt heard 4. The node closed the socket 11 times.

**The cause.** A socket with nothing to lose is closed a second after a refusal. Since bug 1280 a feed with a gap is served, but it still counted as nothing to lose.

**The fix.** Every topic that a socket has joined counts. It is closed only once the snapshot can be made, or if it gets no news at all.

**The cost.** Behind a balancer, such a client no longer moves on to a node that has its snapshot.

**The test.** `TestASocketWhoseOnlyFeedSpansAGapHearsEveryLaterFill`.

The script that first showed it can no longer be set up: since [bug 1452](bug-1452-lists-cut-at-a-gap.md) the observer has no gap. The Go test covers the bug.
