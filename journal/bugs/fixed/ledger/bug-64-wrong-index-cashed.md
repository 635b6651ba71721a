# Bug 64: an index that was wrong for one block, or stale, was cashed at a bystander's expense

**Status: fixed.**

## How it showed

It was found by our reviews of the rules of money and of the project's own records.

The index rose 20% for one block, a long sold to a friend at the top, and a short that did nothing lost $138,150. In a stale market, a long lost its spare
money to a friend in another market, and the short was paid $110,560 less than it won.

## Cause

The volatility margin was 0 for a move of up to twice the band. Payments were refused from a pool with a stale position, but fills were not.

## Fix

A position's initial margin is the greater of the usual one and the way back, with no threshold (`ledger/volatility.go`).

After a fill in a fresh market, a cross pool must have the whole value of its stale positions to spare (`ledger/stale.go`), unless the fill reduces near the index.
That exemption was at first too wide: see [bug 101](bug-101-stale-pool-closes-at-a-loss.md). A bound on each fill's price was rejected: the same money leaves in more fills.

What is inherent, with its bounds, is in [the rules](../../../../docs/trading/margin.md#what-a-bad-price-can-cost).

## Cost

For 5 to 10 minutes after a move of more than the initial margin, which is 5% by default, the side that gained needs more margin. Before, that took 20%. After a move of over 20% it needs less than before.
An account whose stale positions are worth more than its free margin cannot add to any position until that market is fresh. Its quotes are dropped when they are met, and its
stops may have to wait. `long_volatility_margin` and `short_volatility_margin` in the API are now a floor, and are seldom 0.

## Tests

`TestAnIndexThatIsWrongForOneBlockCannotBeCashedThroughAFriend`, `TestMoneyCannotBeTradedOutOfAPoolWithAStalePosition`, and the script `attacks`. The ledger's model has both rules.
With the threshold put back, the thief finds the bug within its 16 games with ambushes, and so it does without the rule for stale pools.

## Attempts to break the fix

With the volatility margin set to 0, and again without the rule for stale pools, the test of each fails.
The rest was only read: the ranges at the turn of a period and after a halt, and the exemptions for fills that reduce. Nothing was found.
