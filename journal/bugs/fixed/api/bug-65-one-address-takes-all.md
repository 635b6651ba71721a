# Bug 65: One address could take all subscriptions, query turns or bytes

**Status: fixed.**

## How it showed

It was found by our reviews of the APIs and of the project's own records.

With no account, one address took every topic, kept the four turns for queries busy, held the whole budget of bytes so that 5,000 cancels were refused, or followed all the accounts that may be followed.

## Cause

The door limited an address's connections and calls, but the bounds behind it did not know who was calling.

## Fix

The door names the address to everything behind it (`internal/serve/api/share.go`). A `Bound` gives one address an eighth: of the bytes, followed accounts, subscriptions, topics, sockets' queues and actions that wait for a block.
An address has one turn at a time, and its other queries wait in a line of its own, so addresses are served in rotation. Exempt addresses, such as a proxy's, are held only to the totals.
A message of over 32 KiB on a stream or a session must arrive within 30 s, as any other request must.

## Cost

One address's costly queries no longer run side by side, and it can start 2,048 topics. Whoever needs more must be listed in `api.exempt`. Eight addresses can still take a whole bound.
Listing an account of 200,000 orders still holds the book for 0.1 s. Not measured.

## Tests

`TestOneAddressCannotKeepAllTurnsForQueriesBusy`, `TestOneAddressCannotHoldTheWholeBudgetOfBytes`, `TestACallThatStopsHalfwayThroughALargeMessageIsDropped` and `TestOneAddressCannotFollowAllTheAccountsThatMayBeFollowed` in `internal/serve/api`.
`TestOneAddressCannotTakeAllSubscriptions` in `internal/serve/hlapi`.

## Attempts to break the fix

A stream or a session that stopped halfway through a message held its bytes for ever, at no further cost. A test showed that, and such a call is now dropped. Eight addresses that keep sending can still hold the budget, though not against a message of under 32 KiB. The shares and turns were read, and no other way round them was found.
