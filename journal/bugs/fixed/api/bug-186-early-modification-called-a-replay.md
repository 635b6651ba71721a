# Bug 186: a modification of an `oid` in the future was called a replay

**Status: fixed.**

## How it showed

A tester of the fix of [bug 170](../matching/bug-170-refused-cancel-acts-later.md) found it on four validators. One item of a `batchModify` named an `oid` that was a minute ahead.
That item was answered `replayed`, although the request was sent once and its ID was unused. This broke P24 and P83.

## Cause

Since that fix, a block passes over such an item in silence. The API took silence about one item, in a block that had the request, to mean that its ID had been used.

## Fix

An item whose old order is ahead of the block's nonce window is `unknown_outcome`, since a later block may take it.

## Cost

None.

## Tests

`TestAModificationOfAnOidInTheFutureIsNotCalledAReplay` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and gave `unknown_outcome`.

## Attempts to break the fix

On four validators, items that named an `oid` 8 s, a minute and two hours ahead were `unknown_outcome`, and the other item of each batch rested.
The first of those batches was sent again 9, 20 and 33 s later, once that `oid` rested. It was `replayed` each time, and the order stayed, as the answer said. The test fails with the fix undone.
