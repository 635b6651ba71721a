# Bug 1672: with f down, one validator whose connections for orders are cut makes every market stale

**Status: open.** Found by the third test of the fixes to cancels. It is older than those fixes.

**How it shows.** Of four real validators one was down, and another's connections for orders were cut. About 10 s later every opening taker was dropped with `stale_prices`, while blocks went on, in 3 runs of 3. With two cut, trading went on.
P40 counts the laggard as a second fault, but the changelog and the list of limitations promised trading. Both now say what happens.

**Cause.** A detour is one-way, and only a validator that lacks f+1 lanes asks for one. The laggard gets the others' orders. They lack only its lane, so they never ask, and its price reports are never read. An index needs over two thirds of the power.

**Not tried.** To ask when the lanes that arrive are short of a quorum would let one liar call for detours whenever f are down. `IsHeldUp` would have to change too, since cuts go on.
Or a validator that takes a detour could send its own lane that way. Neither is small, and each needs runs among 60 for which there was no time.

**Test.** `TestADetourIsAskedForALaneWithoutWhichMarketsGoStale` in internal/orders/gossip.
