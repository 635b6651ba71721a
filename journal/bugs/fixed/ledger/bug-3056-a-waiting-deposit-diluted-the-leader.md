# Bug 3056: a deposit that waited took the leader below 5%

**Status: fixed.** The test of the rules of money found it.

## How it showed

The index fell by 7% while a deposit of $18,000 waited, and the leader was left with 2% of the shares.

## Cause

The leader's stake was tested only when the deposit was asked for.

## Fix

From protocol 5 it is tested again when the deposit is served, and the part that no longer fits goes back. To give all of it back would have let a leader call off a friend's deposit with a loss of one micro, whenever the index was not late in their favour.

## What it cost

One request can now end with both shares and a refund.

## Tests

`TestADepositThatWaitsIsTakenAsFarAsTheLeaderKeepsItsStake`, which fails under protocol 4.
