# Bug 400: an upgraded observer never got the finished orders that it had missed

**Status: fixed.**

A block of protocol 1 does not commit to its finished orders. Validators take them once over a third of the power has given the same hash, but an observer cannot
weigh its upstreams. So one that lacked a few seconds of them [refused order history](../../../runs/reviews/upgrade-by-hand.md) for up to 30 days.

| Way | Verdict |
|---|---|
| Trust the upstream | One liar could rewrite a trader's history |
| Weigh the upstreams that are validators | An observer would need 20 of them, and may have none |
| Put the hashes in `upgrade.json` | Every signer would need the whole past, and blocks can still commit after the signing |
| Gather signatures of one page, as for a checkpoint | Validators have different gaps, so their pages differ |
| Gather each validator's own signed page of hashes | **Chosen.** The observer weighs them block by block, with the validators' own code |

A validator has one question out at a time, and waits 2 s for the answers. So a silent validator slows this to about 256 blocks in 2 s.
Each validator spends at most half a core on answering all the others.

A devnet of db3998e8 had its observer frozen for 4 s, and was then killed and upgraded. Without the fix, the observer said `Whole past: yes`, and refused `historicalOrders` and
a lookup by client ID. With it, both were refused 16 s after the start, and answered at 24 s. A long chain, and sixty validators, were not tried.
