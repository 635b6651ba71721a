# Bug 204: an order that a cancel had overtaken was called `replayed`

**Status: fixed.**

## How it showed

A tester of the clients sent a batch once, under a nonce of its own, after a cancel of its first order had committed. That order was answered `replayed`, "duplicate nonce", which breaks P24.
[The API's page](../../../../docs/api/hyperliquid-answers.md) says that such an order is called unknown.

## Cause

If a block had a batch and gave one of its orders no outcome, the server concluded that another request had used the ID. A cancel that overtakes an order uses its ID too.

## Fix

Such an order is `replayed` only if the history has an order under its ID (`noteLostIDs` in `hlapi/replay.go`). Otherwise it is `unknown_outcome`.

## Cost

Such a batch costs a search of the history. Beyond 50 searches a second, or if its ID went to an action that is no order, the loser of an ID is `unknown_outcome`.

## Tests

`TestAnOrderThatACancelOvertookIsNotCalledReplayedInABatch` in `internal/serve/hlapi` fails without the fix. The tester's script was run again on four validators, and the order was `unknown_outcome`.

## Attempts to break the fix

Another tester ran the first script again on real validators, and a random check under faults for 120 s. No request that was sent once was called `replayed`.
In the 72 pairs of [bug 201](bug-201-cancel-refused-for-a-shared-id.md#attempts-to-break-the-fix), no order that was called `replayed` had been placed. The tests fail with the fix undone.
