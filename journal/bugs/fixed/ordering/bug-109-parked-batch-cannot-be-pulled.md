# Bug 109: a validator with no book could not pull a batch that it had parked

**Status: fixed.**

## How it showed

The adversary's seed 9052. Of four validators one was down, and another had restarted without its book. Each block then took 1.1 to 1.5 s, and the second
had no book after 10 s, since checkpoints are rationed by blocks.

## Cause

Since the fix of [bug 14](../recovery/bug-14-liars-and-a-lost-disk.md), that validator must save a block's batches before it votes. Having no book, it had parked them unverified, so it pulled them.
The copy from a batch's origin was dropped as a duplicate of the parked one, and only a pull that happened to go to another peer was of use.

## Fix

A parked copy no longer makes a pulled one a duplicate (`inbox.repeats` in `internal/orders/gossip`).

## Cost

The inbox may hold two copies of a batch from one sender, each within its own bound. No more is verified than when the pull goes to another peer.

## Tests

`TestAParkedBatchCanBePulledFromItsOrigin` failed before, and passes. With only this fix added, seed 9052 passes: its blocks take 0.75 s, and the book comes after 8 s.

## Attempts to break the fix

The inbox was read for a sender that uses the second copy to pass its bounds, and for a parked copy that is released after the pulled one. Each copy counts against its sender, and nothing was found. No new test was run.
