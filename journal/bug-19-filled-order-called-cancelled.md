# Bug 19: An order that filled was called cancelled, when asked for by client ID

**Status: fixed.**

## How it showed

A bot kept its client ID across `modify`. The new order filled while a validator's book was away. That validator then gave the replaced order's end, `canceled`, as the status of the client ID.

## Cause

The search looked at the history's gaps only if it had found nothing.

## Fix

A search by client ID that finds an ended order now refuses if any gap lies after that end: `not_kept` for missed blocks or a reset, and `catching_up` for a book or an index that trails.
It also refuses if it gave up part of the search. Orders that never filled are pruned after an hour, and that gap counts only if the order found was replaced. Otherwise no
filled order could be found by client ID after an hour. So a client ID that is used again for an order which never fills gives the earlier order once the later is pruned.

## Cost

After a gap, a node cannot give by client ID an order that ended before the gap. Asking by the order's ID still works. Not measured.

## Tests

`TestAnOrderThatFilledInAGapIsNotCalledCanceled` in `internal/hlapi`.
