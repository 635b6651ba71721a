# Bug 177: a TWAP that its first block ended was called `running`

**Status: fixed.**

## How it showed

A tester of the clients sent a reduce-only `twapOrder` whose first slice closed the position. The answer was `running`, with the height of the block that had ended it. That breaks P83.

## Cause

An order that traded counted as a success, and a TWAP's only answer for success is `running`.

## Fix

Such a TWAP gets an `error` with the reason as its `code`. Its words give the TWAP's ID, what filled and at what price (`twapProblem` in `hlapi/twap.go`).

## Cost

A client that throws on `error` now throws for a TWAP that did trade. The clients know no other status.

## Tests

`TestATWAPThatEndsInItsFirstBlockIsNotCalledRunning` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

A second tester read the fix, saw its test fail with the fix undone, and ran the first script on four real validators. Nothing was found.
