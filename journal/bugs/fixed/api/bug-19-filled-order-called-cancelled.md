# Bug 19: An order that filled was called cancelled, when asked for by client ID

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

A bot kept its client ID across `modify`. The new order filled while a validator's book was away. That validator then gave the replaced order's end, `canceled`, as the status of the client ID.

## Cause

The search looked at the history's gaps only if it had found nothing.

## Fix

A search by client ID that finds an ended order now refuses if any gap lies after that end: `not_kept` for missed blocks or a reset, and `catching_up` for a book or an index that trails.
It also refuses if it gave up part of the search. Orders that never filled are pruned after an hour, and that gap counts too, since one of them may have used the client ID again.
The refusal gives the ID of the order that was found.

## Cost

After a gap, a node cannot give by client ID an order that ended before the gap. So an order that filled over an hour ago (`history.keep_unfilled`) is no longer given by client ID at all.
Asking by the order's ID still works. Not measured.

## Tests

`TestAnOrderThatFilledInAGapIsNotCalledCanceled` in `internal/serve/hlapi`. `TestAPrunedOrderIsNotTakenForAnEarlierOneWithItsClientID` in `internal/store/history`.

## Attempts to break the fix

The first fix did not count the pruning of unfilled orders as a gap. A test used a filled order's client ID again, cancelled that order and waited, and was told that it had filled. That is now refused. Keeping the names of unfilled orders was rejected, since they arrive at nearly 70,000 a second at the peak.
