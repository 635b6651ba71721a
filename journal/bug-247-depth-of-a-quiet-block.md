# Bug 247: the depth of a skipped block was never fetched if the block had no outcomes

**Status: fixed.**

## How it showed

A tester of the core removed a validator's book on a quiet chain, so that it fetched one and skipped 40 heights. It then said `Whole past: yes`,
but `StreamDepth` ended with `not_kept` at 27 of those heights. No answer was wrong. recovery.md said that depth is fetched, and api.md that it is not.

## Cause

Changes of depth are fetched with the terms of orders, and the backfill sought those only for blocks with outcomes. But the archive serves the depth of a block
that is not empty only from a stored book, since a header with no outcomes does not show that depth stood still.

## Fix

The backfill seeks the terms of every block for which the archive needs a book, also when the block itself comes late. As before, they are believed once a third of the power has given the same hash.
api.md now says that a validator fetches depth, and that an observer does not. An empty block is left as in [bug 184](bug-184-expiry-in-an-empty-block.md): its page says `incomplete`.

## Cost

A quiet chain now has as many items to fetch and write as a busy one, though they are small. That was not measured.
A peer that is down can now keep `Whole past` at `no` over a block with no outcomes too, if the peers that are up are too few to vouch for its depth. Older terms and finished orders wait behind that block.
Heights that a validator had already noted as sought are not sought again.

## Tests

`TestTheDepthOfABlockWithNoOutcomesIsFetchedBesideALiar` and `TestABlockWithNoOutcomesThatComesLateGetsItsDepth` in `internal/recovery` fail without the fix.
In the tester's script, none of the 40 heights is refused now.
