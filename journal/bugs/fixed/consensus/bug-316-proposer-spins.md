# Bug 316: a proposer spun, and leaked goroutines, once it had stopped waiting for signatures

**Status: fixed.** It came with d8439ae9, and was in no release.

## How it showed

Every seed of the simulator that was tried stood still, and grew to over 20 GB. Eight at once froze the machine for minutes. Three seconds into one, it had 294,714 goroutines that `witness.gather` had started.

## Cause

`gather` learns from a channel that the time for more signatures is over. That channel is closed, so its case was chosen on every pass of the loop. Each pass started a goroutine to wait
until the block was saved, and nearly all of those then blocked for ever on their result. A real proposer spun until its disk answered. On a simulated clock that moment never came.

## Fix

The case replaces the channel with one that never fires.

A seed also runs with the collector off, and nothing bounded its memory. It is now limited to 8 GiB of address space, unless it is one of the adversary's large networks.

## Tests

`make test-sim` does not finish without the fix. No test of `witness` itself shows it.
