# Bug 179: a snapshot showed orders and TWAPs that then came again as events

**Status: fixed.**

## How it showed

A tester of the clients subscribed to `userHistoricalOrders` and `userTwapHistory`, and traded without waiting for the acknowledgements. The order's `open` and the TWAP's `activated` came twice.
A test showed too that an order which ended meanwhile was in no part of the snapshot. That breaks P87.

## Cause

The events begin after some block. The snapshot cut the ended orders at that block, but took the open ones from the book as it was later.

## Fix

The snapshot reads the book with its height, and undoes the blocks since the subscription's (`hlapi/rewind.go`).

Outcomes do not say everything about an order's earlier state. They do not say which exits waited for which entry, or whether a stop had fired.
So if an entry, its exit or a stop that was open has an outcome in those blocks, `userHistoricalOrders` is refused with `catching_up`, and the client subscribes again.
A market stop that was only cancelled is shown. To begin the subscription at a later block instead would skip the events of actions that were posted after it.

## Cost

A snapshot reads the account's outcomes and fills in those blocks, which are usually none. If the node lacks one, the subscription is refused.
It is also refused in the case above, which a client met each time that it put 100 subscriptions ahead of this one and cancelled an entry without waiting. With 30 ahead it did not.

## Tests

`TestASnapshotShowsNothingThatItsEventsWillBring` and `TestASnapshotIsAsItWouldHaveBeenAtItsBlockOrIsRefused` in `internal/serve/hlapi` fail without the fix. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

The first fix guessed an order's earlier state, as its developer noted. A second tester showed on four real validators that an entry which was cancelled just after the subscription
was shown open with no `children`, 4 times in 4. A test showed a stop that had fired shown as waiting for its price. That tester added the refusal, and the 4 cases then got it.

Not tried: an order that is dead but has yet to get its outcome, or a reduce-only order that is cut down, in the blocks that are undone. Neither change has an outcome to undo.

A third tester read the refusal and ran the script again on real validators. Each of 8 snapshots was whole or refused.
