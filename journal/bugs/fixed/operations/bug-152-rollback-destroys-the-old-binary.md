# Bug 152: the guide's way back from an upgrade destroyed the old binary

**Status: fixed.**

## How it showed

A tester of the operator's tools followed "To go back, do the same with `NEW=$BIN.old`". Every line succeeded, the validator ran the new build, and the old one was gone.

## Cause

The step overwrote `$BIN.old` before it had read `$NEW`. Running an upgrade twice lost the old binary too. No test went back.

## Fix

The step copies `$NEW` first, and replaces `$BIN.old` only if the binary really changes. The guide also says how to go back when the new binary does not start.

## Cost

None.

## Tests

`TestTheOperatingGuide` now goes back, and fails with the old step. The tester's script ends on the old build.

## Attempts to break the fix

A tester put the old step back, and the guide's test failed. The rest was by reading: no line destroys either binary. Going back twice returns to the new binary, as the guide implies.
