# Bug 32: A socket skipped an order's update

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

A bot was the first to subscribe, while the book trailed. It then read an order as open, whose end never came on the socket.

## Cause

The feed began after the ledger's height, while `openOrders` showed the book's.

## Fix

The feed begins after the lower of the two. `openOrders` also waits for the book to reach the ledger's height ([bug 23](bug-23-page-called-whole.md)).

## Cost

The first subscriber may get the events of a few blocks from just before it subscribed. They are not in its snapshot too.

## Tests

`TestAnOrderThatIsOpenAfterSubscribingEndsOnTheSocket` and `TestTheFirstSubscriberGetsWhatTheBookHasYetToFollow` in `internal/serve/hlapi`. The first passes with either half of the fix, and the second needs the feed's.

## Attempts to break the fix

The feed was read for a first subscriber, a later one, and a snapshot that is made after the feed has moved on. No skipped update was found. No test was added.
