# Bug 247: the depth of a skipped block was never fetched if the block had no outcomes

**Status: fixed.**

## How it showed

A tester of the core removed a validator's book on a quiet chain, so that it fetched one and skipped 40 heights. It then said `Whole past: yes`,
but `StreamDepth` ended with `not_kept` at 27 of those heights. No answer was wrong. recovery.md said that depth is fetched, and api/streams.md that it is not.

## Cause

Changes of depth are fetched with the terms of orders, and the backfill sought those only for blocks with outcomes. But the archive serves the depth of a block
that is not empty only from a stored book, since a header with no outcomes does not show that depth stood still.

## Fix

The backfill seeks the terms of every block for which the archive needs a book, also when the block itself comes late. As before, they are believed once a third of the power has given the same hash.
api/streams.md now says that a validator fetches depth, and that an observer does not. An empty block is left as in [bug 184](bug-184-expiry-in-an-empty-block.md): its page says `incomplete`.

## Cost

A quiet chain now has as many items to fetch and write as a busy one, though they are small. That was not measured.
A peer that is down can now keep `Whole past` at `no` over a block with no outcomes too, if the peers that are up are too few to vouch for its depth. Older terms and finished orders wait behind that block.
Heights that a validator had already noted as sought are not sought again.

## Tests

`TestTheDepthOfABlockWithNoOutcomesIsFetchedBesideALiar` and `TestABlockWithNoOutcomesThatComesLateGetsItsDepth` in `internal/catchup/recovery` fail without the fix.
In the tester's script, none of the 40 heights is refused now.

## Attempts to break the fix

A tester who did not write it looked for waits that it has made longer. Both tests fail with the fix undone, and the first script passes.
In each run below, validators were processes on a chain that had two trades and then went quiet. With f of them down, another lost `data/`, jumped, and fetched a book.
The time is how long `--wait ready` took. That validator then listed both of the buyer's finished orders in every run.

| Before that | With the fix | Without |
|---|---|---|
| A peer's book had skipped some blocks, with 4 validators and with 7 | 4 s and 3 s | not run |
| The book had been reset, with all up and with one down | 4 s and 4 s | not run |
| A peer had skipped some blocks, and all keep outcomes for 10 s | 5 s | not run |
| A peer had skipped some blocks, and keeps outcomes for 3 s where the others keep them for 45 s | **45 s and 49 s** | 3 s and 4 s |
| The same, with one order placed in those 45 s | not run | 32 s |

So the wait that is named under the cost is real. One peer has the depth, one has pruned it and one is down, so the depth can be neither believed nor given up.
The wait ends when those blocks are older than `keep_outcomes`, which is an hour by default, or by reading when the peer returns. One outcome in that time caused the same wait before the fix.
recovery.md says that a peer that is down can keep the wait from ending, so we count this as a cost and not as a broken promise.

Not run: liars on real processes, a network of old and new binaries, `keep_blocks`, and the time to fetch a whole hour of quiet blocks.
