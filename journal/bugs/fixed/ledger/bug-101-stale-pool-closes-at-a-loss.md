# Bug 101: a pool with a stale position lost its other positions' margin to a friend

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

A pool was long $1 million in a stale market, which had really fallen by more than all its money. It sold $1 million in another market to a friend, 2.4% under the index. The friend gained $23,902,
and the stale market's short was paid that much less. A liquidation of the same position did the same.

## Cause

The fix of [bug 64](bug-64-wrong-index-cashed.md) exempted every fill that reduces within the maintenance margin of the index, so that stops would work. Liquidations did not know of stale positions at all.

## Fix

Such a fill is exempt only at the index or better. At a worse price the pool's equity must still cover the whole value of its stale positions. A liquidation's limit goes by the equity beyond that value.
A trigger that this rule stops stays armed, so a stale market cannot end a stop in another.

## Cost

While a market is stale, a cross pool whose positions there are worth more than its equity cannot close its other positions below the index. Its stops wait for a bid at the index, or for the market to be fresh.
If it falls due meanwhile, it is liquidated at the index or deleveraged, and pays the fee for that. Isolated positions are not affected.

## Tests

`TestAStalePoolCannotLoseItsOtherPositionsMarginToAFriend` and `TestAStopThatAStalePositionHoldsBackStaysArmed`. The models, `lab/judge/checker` and the thief have the rule.
With the exemption put back, the thief finds the bug in 7 of 48 games.

## Attempts to break the fix

The orders that this rule refuses made a cheap shield, which is mended and told in [bug 63](../matching/bug-63-stop-kept-from-the-book.md). By reading, no other way out of a stale pool was found: by a liquidation,
by an isolated position or by deleveraging. The checkers excused more waiting stops than the rule does, and [were tightened](../../../tests/changed-tests.md#the-excuses-for-crumbs-and-stale-pools).
