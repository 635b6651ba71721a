# Bug 681: a proposer panics if its early cut has a lane that gossip lacks

**Status: fixed.** The fix is 28054da8. The bug stopped one process, and broke P45.

**How it showed.** In the check of 13b2f093, `make adversary SEED=364662 ARGS='-extra=seats'` ended with `index out of range [8] with length 8 [recovered, repanicked]`.
The adversary keeps only that line of a panic. Its last words point to code under `sync.OnceValue` or `WaitGroup.Go`. The cause was found from that by reading, and the stack of a replay confirmed it.

**The cause.** The next proposer chooses its cut early, on a block that has not committed (`witness.Prepare`). If that block has a decree that adds a seat, the cut has one more lane than gossip, which adds lanes at the commit.
If the proposer is also holding some lane back, `holdBack` asks whether a third lags, under a `sync.OnceValue`. That looks up every lane of the cut in the store. The question was added in cc9982f5.

**The fix.** `runsAfter` resizes the cut to the lanes that gossip has, which only one of its two callers did. By the fix's author, `TestACutMayHaveALaneThatGossipDoesNotKnowYet` fails without it, and the seed now passes.
