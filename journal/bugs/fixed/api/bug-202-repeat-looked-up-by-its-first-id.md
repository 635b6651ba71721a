# Bug 202: a repeat got a plain refusal if its first ID had placed no order

**Status: fixed.**

## How it showed

A tester of the clients sent the same bytes again after 30 s, and got `nonce_too_old`, which says that nothing happened. That breaks P85, and is a hole in the fix of [bug 158](bug-158-repeat-refused.md).
One request was a modification in a halt, of which a block had carried out only the cancel. The other was a batch whose first order a cancel had overtaken, and whose second had filled.

## Cause

The server looked in its history only for an order under the request's first ID. If there was none, it was sure that the request had done nothing.

## Fix

It looks for all of the request's IDs, in one search (`OrdersWithIDs` in `history`). And it is never sure of a modification whose new orders it does not find, just as it is never sure of a cancel.
The history does not say whose cancel ended an order, and such a cancel may still wait for an order that is on its way.

## Cost

The first copy of a modification that is refused for its age, its key, its account or its margin now gets `unknown_outcome`, which quotes the refusal.

## Tests

`TestARepeatIsReplayedThoughItsFirstOrderWasCancelledOnItsWay` and `TestARepeatOfAModificationWhoseCancelRanAloneIsNotRefused` in `internal/serve/hlapi` fail without the fix.
The tester's script was run again on four validators, and no repeat got a plain refusal.

## Attempts to break the fix

Another tester ran the first script again, and it passed. But a modification whose new order has a trigger or is reduce-only still got a plain refusal: [bug 224](bug-224-repeat-of-a-modified-exit.md).
A random check of four validators and two observers under faults, for 120 s, found one such refusal and nothing else. The tests fail with the fix undone.
