# Bug 181: one impossible oid had a whole batch called "already canceled"

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and a test confirmed it. A `cancel` or `batchModify` with one oid above 2^53 - 1 was refused as a whole with "never placed, already canceled, or filled". So was a `batchModify` with an oid of 0.
Its other orders stayed open, while a bot would take them for gone.

## Cause

The refusal was `order_closed`, which is true of that one item and was given for the request.

## Fix

A request of several items is refused with `bad_request`, in words that say that nothing was done (`envelope.NoSuchOrder`). A request of one item is answered as before.
The other items cannot be carried out, since the signature covers an oid that gossip cannot carry or a block use.

## Cost

None.

## Tests

`TestABatchWithAnImpossibleOidIsNotCalledTooLate` in `protocol/hyperliquid` fails without the fix.

## Attempts to break the fix

A second tester read the fix, and saw its test fail with the fix undone. Nothing was found. It was not tried on real nodes.
