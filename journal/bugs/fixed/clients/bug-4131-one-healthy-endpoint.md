# Bug 4131: with one healthy endpoint, a client that was long away heard no more outcomes

**Status: fixed.** The test of the clients and connectors found it on real processes.

**How it showed.** A bot lists three nodes, and two are down. It is cut off for longer than `keep_outcomes`, which is an hour by default. Afterwards its orders rested, but no ticket ended or failed.

**Cause.** The session waits for the first block that it missed. It passed over that only once over a third of all endpoints said `not_kept`, and dead ones never do.

**The fix.** In both SDKs one node's word is now enough for a block that is over 50 minutes old, by its proved header, once every endpoint has had two chances. Honest nodes are about to prune those outcomes in any case.

**What was weighed.** To count only the endpoints that answer would let one liar turn fresh outcomes into `no_outcome`, which `TestOneLiarOfFourCannotHaveOutcomesMarkedLostWhileTheOthersAreDown` forbids. A second tracker for new tickets would give up nothing. But cancels and replacements tie new tickets to old ones, so both would have to share their state.

**Cost.** If all other endpoints are down for 50 minutes, one liar can turn older outcomes into `no_outcome`, though a node may keep them for longer. If the one healthy node keeps them for less, tickets wait until the missed blocks are that old.

**Tests.** `TestNewTicketsEndThoughOnlyOneEndpointOfThreeIsUpAndLacksOldBlocks`, and its twin in `follow.test.ts`. The first dates the pruned blocks an hour ago, as the bug did. The expected failure dated them in the present, and it still fails: that is [bug 4374](../../open/bug-4374-one-endpoint-that-prunes-early.md).
