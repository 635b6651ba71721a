# Bug 203: a modification under a used ID was told that it had changed nothing

**Status: fixed.**

## How it showed

A tester of the clients sent a `modify` whose ID another request with the same nonce had used. The answer was `replayed`, "This copy changed nothing", and the old order was cancelled. That breaks P83, with no fault.
A developer found a second case by reading. A slow batch that had lost only its first ID got the same answer, and its other orders were then placed.

## Cause

The server took a used first ID to mean that the whole request was void. But the cancel in a modification runs under a used ID, and each order of a batch has an ID of its own.

## Fix

A request that has been sent on is `replayed` as a whole only if all of its IDs have been used (`isReplay` in `hlapi/replay.go`).
A modification that has lost its ID is told that it placed no order, and that the old order may be cancelled all the same.

## Cost

A repeat of a batch of which the history lacks an order waits 8 s at another validator, and is `unknown_outcome`.
A single `modify` that a block shows to have lost its ID, also to a `noop`, now has `replayed` as its item's error, under the status `ok`.

## Tests

`TestAModifyUnderAUsedIDIsNotSaidToHaveChangedNothing` and `TestABatchThatLostOnlyItsFirstIDIsNotSaidToHaveChangedNothing` in `internal/serve/hlapi` fail without the fix.
The tester's script was run again on four validators, and the answer spoke of the old order.

## Attempts to break the fix

Another tester ran the first script again, and the 72 pairs of [bug 201](bug-201-cancel-refused-for-a-shared-id.md#attempts-to-break-the-fix), on real validators. No modification that lost its ID hid its cancel. The tests fail with the fix undone.
