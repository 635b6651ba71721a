# Bug 118: if only f+1 have timely gossip, a block waits for a laggard to get its orders

**Status: a stated limit.** [A later review](../../../decisions/operations/stated-limits.md) upheld the argument, and replaced the expected failure by a test of the bound.

The argument explains a slower pace. That trading stopped altogether was [bug 925](bug-925-laggards-stop-fills.md), which is fixed.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

Among four validators, one is down and another gets its gossip 3 s late. The laggard does not vote until it has fetched and saved the block's orders.
P46 says that it validates the block without stalling. Trading goes at the laggard's pace, and stops if it can get no orders at all.

It takes fewer than f+2 voters with timely gossip, which is 21 of 60. So 19 down and 20 lagging is not enough among 60, and one more laggard is.

## Cause

It is the cost of the fix of [bug 14](../recovery/bug-14-liars-and-a-lost-disk.md). A validator prevotes only if it has saved the batches, or has the word of f+2.

## What was tried

- The word of f+1 was the old rule. Liars and one lost disk could then drop every resting order, which is worse.
- Cuts now [stop at what the laggards hold](../recovery/bug-14-liars-and-a-lost-disk.md#attempts-to-break-the-fix), so that trading is late and does not stop.

[Bug 14's entry shows](../recovery/bug-14-liars-and-a-lost-disk.md#what-is-impossible) that no rule can both trade on the word of f+1 and outlive f liars and one lost disk.
A second reading found no gap in that: a laggard that has nothing of the batches cannot tell f+1 honest holders from f liars and one.

## Cost

None, since nothing has changed.

## Tests

`TestALaggardVotesWithoutTheOrders` in `internal/orders/witness` is an expected failure. It runs only the laggard's wait before its prevote, with a fake clock and no engine.
In its control all four are up, and the laggard does not wait.
