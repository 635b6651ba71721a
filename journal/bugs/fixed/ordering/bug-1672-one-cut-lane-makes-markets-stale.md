# Bug 1672: with f down, one validator whose connections for orders are cut makes every market stale

**Status: fixed.** Found by the third test of the fixes to cancels. It is older than those fixes.

**How it shows.** Of four real validators one was down, and another's connections for orders were cut. About 10 s later every opening taker was dropped with `stale_prices`, while blocks went on, in 3 runs of 3. With two cut, trading went on.
P40 counts the laggard as a second fault, but the changelog and the list of limitations promised trading. Both now say what happens.

**Cause.** A detour is one-way, and only a validator that lacks f+1 lanes asks for one. The laggard gets the others' orders. They lack only its lane, so they never ask, and its price reports are never read. An index needs over two thirds of the power.

**The fix.** A validator whose own connections for orders have reached under half of its live peers for 2 s sends its orders by the detour, unasked, to those that it cannot reach (`detour.watchOwnWay`).
It needs no message and no decree, and a peer of the last release takes such orders too. Liars cannot set it off, and it moves only the sender's own traffic.

**Options that lost.** For the peers to ask when the lanes that arrive are short of a quorum would let one liar call for detours whenever f are down.
The plan had an origin take the detour when under f+1 claim its lane. But that is so whenever all are short of processors, and the annex would then carry everything to no purpose.

**What is left.** A connection that is up, and late by more than a report's life, is not gone round.

**Test.** `TestMarketsStayOpenThoughOneValidatorsOrdersReachNobody` in internal/node, on four whole validators. It replaces the expected failure, which asked for the first of those options.
