# Bug 3918: a new client proved a given-up block from one stale node

**Status: fixed.** The test of the clients' record showed it on real programs.

**How it showed.** After a rollback, an observer that had been cut off still served a given-up fill and a receipt for $5,000. A new TypeScript client that knew that observer and all four validators proved the receipt.

**The cause.** A given-up block keeps its valid commit. Only a later header tells that it was given up, and a client asked one node at a time.

**The fix.** If the first block that a client is to prove is over 5 s old, both SDKs first ask all their nodes for their newest headers, and prove any that is on a later timeline. A newer block cannot have been given up, since [no restart is so quick](../../../decisions/bridge/epochs.md). The look ends at the first recent block, or after half the patience.

It comes before the check, and not after. Otherwise the client would stop with `rolled_back` over a block that it had never handed out. And it is made only once, or all clients would call all nodes whenever blocks are late.

**Cost.** None for a client that begins with a recent block. One that begins with an old block makes two calls to each node. In a halt it waits up to half its patience for a silent one, also before its first cancel.

**The bound.** A client that can hear no node of the new timeline, as `receipt verify` with no node, [cannot know](../../../impossible.md).

**The tests.** `TestANewClientRefusesAGivenUpBlockFromOneStaleNode`, and its twin in `timeline.test.ts`.
