# Bug 280: one restart made an observer refuse order history

**Status: fixed.**

## How it showed

In a stress test, an observer was stopped cleanly and started at once. It then refused `historicalOrders`, `twapHistory` and `orderStatus` by client ID with `not_kept`, and would have for 30 days.

## Cause

An observer saved no book, so at each start it fetched one and skipped some heights. Only a third of the power could vouch for those heights' finished orders, and an observer cannot weigh its upstreams.

## Fix

[Blocks commit to their finished orders](../../../decisions/consensus/block-digests.md), so an observer fetches them like any other part. It also saves its book, with the validator's own code.

- A validator shows a block's outcomes only once its batches are synced, which it has done as a witness. An observer would have paid for that sync after each commit. So it waits only for the cut before. A crash loses at most two, which its upstreams have.
- A node that is still fetching an item does not tell an observer that it lacks it. Otherwise an observer behind another new observer would give it up for good. Validators cannot do that for each other, since all would wait if all lacked it.

Having an upstream gather f+1 signatures on each page was not built. It would also cover blocks of protocol 1. So an observer that lacks some of those still refuses the lists that span them, for up to `history.keep` after the upgrade.

## Cost

An observer writes every batch and a checkpoint, as a validator does. That was not measured on an observer.

## Tests

`TestARestartedObserverKeepsItsBookAndItsListsOfOrders` and `TestNewObserversGetTheFinishedOrdersOfThePast` are in `internal/node`.

## Attempts to break the fix

A reviewer who did not write it read the change, and found nothing. The test of a restart fails if the observer saves no book. A kill or a power cut of an observer was not run.
The refusal of lists that span missed blocks of protocol 1 was left. It is no wrong answer, and to take an upstream's word could give one.
