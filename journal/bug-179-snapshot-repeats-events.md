# Bug 179: a snapshot showed orders and TWAPs that then came again as events

**Status: fixed.**

## How it showed

A tester of the clients subscribed to `userHistoricalOrders` and `userTwapHistory`, and traded without waiting for the acknowledgements. The order's `open` and the TWAP's `activated` came twice.
A test showed too that an order which ended meanwhile was in no part of the snapshot. That breaks P87.

## Cause

The events begin after some block. The snapshot cut the ended orders at that block, but took the open ones from the book as it was later.

## Fix

The snapshot reads the book with its height, and undoes the blocks since the subscription's (`hlapi/rewind.go`).

Outcomes do not say everything about an order's earlier state. So an order that ended in those blocks is shown with no `children`, and the `triggerCondition` of a stop may be that of another moment.

## Cost

A snapshot reads the account's outcomes and fills in those blocks, which are usually none. If the node lacks one, the subscription is refused.

## Tests

`TestASnapshotShowsNothingThatItsEventsWillBring` in `internal/hlapi` fails without the fix. The tester's script was run again, and found the promise kept.
