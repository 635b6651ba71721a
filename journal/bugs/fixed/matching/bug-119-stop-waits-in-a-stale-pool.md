# Bug 119: a stop waits while another market of its pool is stale

**Status: a stated limit.** [A later review](../../../decisions/operations/stated-limits.md) upheld the argument, and replaced the expected failure by a test of the bound.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

A cross pool with $100,000 is long $1 million in each of two markets, and one of them goes stale. The other's index reaches the pool's stop, and a bid for the whole position stands 0.1% under it.
The stop stays armed and sells nothing. P54 says that it fires in the first ordinary block in which the index has reached its price.

It fills once there is a bid at the index, or the other market is fresh. Meanwhile the pool can be liquidated.

## Cause

It is the cost of the fix of [bug 101](../ledger/bug-101-stale-pool-closes-at-a-loss.md). A pool may trade at a price worse than the index only if its equity still covers the whole value of its stale positions.

## Why no rule can have both

Take that block, and suppose that the stop fills against that bid. The maker pays at most its limit (P7), so it gains $1,000 against the index and the pool loses as much. Now let the stale market turn out to have fallen by more than all the pool's money.
The pool has $1,000 less to pay its counterparty with, and that must come from one of three:

- **The counterparty.** That is bug 101, since the maker may be the pool's friend. The block is the same whether it is or not.
- **The fund.** Then the pair takes the fund's money instead, and the counterparty's once the fund's limit is reached.
- **The maker,** if its gain was held back. Then an honest maker pays more than it signed for, for a stranger's position that it could not see. If it was closing a short, an account with no position loses money (P15).

The stop could instead be closed at the index against an opposite position, as in deleveraging. That costs nobody money, but takes a position from a stranger who signed no order, whenever the pool's owner likes.

So the stop must wait, or somebody who did nothing must bear the price. The wait falls on the one who chose to hold both positions in one pool, and an isolated position avoids it.

## What was tried

Each of these was built, for stops alone, and made this bug's test pass. Each was then run with a friend as the bidder, and dropped.

| A stop may fill | The friend gains | The counterparty loses |
|---|---|---|
| within the maintenance margin of the index | $23,902 | $24,342 |
| at a loss of no more than the maintenance margin that it frees, if the pool is then not due | $23,902 | $24,342 |
| within 0.1% of the index | $900 | $1,350 |

The last would also leave waiting every stop that meets a bid further off. Neither holding back the maker's gain nor deleveraging was built, for the reasons above.

## What was mended

- A stop that was not reduce-only was dropped with `stale_prices`. It now stays armed, as an exit does. Only an entry that has already traded ends, so that its exits are armed.
- The screen's order form knew nothing of the rule. It now warns of such an order, and leaves it out of the largest size that it offers.

## Cost

A stop that would open a position may now fire later, when the other market is fresh, if the index is then still past its price. This is a rule of matching, so all validators must have it.

## Tests

`TestAStopFiresThoughAnotherMarketIsStale` in `internal/core/match` is an expected failure. In its control both markets are fresh, and the same stop fills.
`TestAStalePoolCannotLoseItsMarginToAFriendByAStop` has the same bid and stop, and passes; each rule above fails it.
`TestAPlainStopThatAStalePositionHoldsBackStaysArmed` failed before. `web/test/margin.spec.ts` holds the form's rule against the ledger's.
