# Bug 119: a stop waits while another market of its pool is stale

**Status: open.**

## How it showed

A cross pool with $100,000 is long $1 million in each of two markets, and one of them goes stale. The other's index reaches the pool's stop, and a bid for the whole position stands 0.1% under it.
The stop stays armed and sells nothing. P54 says that it fires in the first ordinary block in which the index has reached its price.

It fills once there is a bid at the index, or the other market is fresh. Meanwhile the pool can be liquidated.

## Cause

It is the cost of the fix of [bug 101](bug-101-stale-pool-closes-at-a-loss.md). A pool may trade at a price worse than the index only if its equity still covers the whole value of its stale positions.

## What was tried

- To let such a stop fill within the maintenance margin of the index was the old rule. A pool could then pass $23,902 of a stale market's winner to a friend, which is worse.
- The fix of bug 101 keeps the stop armed, and lets it fill at the index or better.

Nothing has been shown to be impossible. To hold back the other side's gain until the stale market is fresh might allow the fill, and was not tried.

## Cost

None, since nothing has changed.

## Tests

`TestAStopFiresThoughAnotherMarketIsStale` in `internal/match` is an expected failure. In its control both markets are fresh, and the same stop fills.
