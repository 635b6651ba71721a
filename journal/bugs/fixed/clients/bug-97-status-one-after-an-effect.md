# Bug 97: The command exited with status 1 after its action had taken effect

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

The seeded liar let a withdrawal through and falsified its receipt. The message said that the money was withdrawn, but a script sees only status 1, and withdraws again.
A replacement that was dropped had cancelled the old order, and the command did not say so.

## Cause

Every error but an unknown outcome had the one status.

## Fix

A command that fails after it has changed something exits with status 4: a withdrawal without its receipt, an order with an exit that failed, some of several cancels, a cancel whose orders could not be listed.
So does a dropped replacement, which says that the old order may have been cancelled.

## Cost

A script must know one more status.

## Tests

`TestACommandThatHasChangedSomethingDoesNotExitWithOne`, and both tests of `cmd/halyard/liar_cancels_slow_test.go`.

## Attempts to break the fix

The commands that trade were read for a status of 1 after a change, and none was found. The screen called a replacement of a stop dropped, and did not say that the old stop may have ended.
It now says so (`web/test/dropped-stop.spec.ts`, which gives it made-up outcomes).

On a real devnet, an order, a transfer, a withdrawal and a cancel each had their output go to a full device, and exited with 4. Six transfers that were interrupted took effect, and exited with 3 or 0.
