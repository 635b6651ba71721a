# Bug 254: an observer sent an order again without its cancel

**Status: fixed.**

## How it showed

A tester of fixes ran four validators and an observer with one upstream. That validator's connections to the others' order ports were cut, so it followed the chain but no block took its lane.
Through the observer, 64 accounts each sent an order, and then cancelled it by ID, by client ID, by market or with a cancel of everything. All were called `received`.
The upstream was killed 9 s after the cut, and restarted. In each of four runs in which the observer noticed that, all 64 orders were placed and none was cancelled. Three of the runs had a seller, and there all 64 filled.

If the cut healed instead, all were cancelled. The fixes of [bug 226](../api/bug-226-order-stranded-at-an-upstream.md) caused this. Until the fourth, such an order was lost along with its cancel.

## Cause

The observer gave a cancel up 2 s after every upstream had received it, but kept the order for 35 s.
A cancel that it still had could come late too. While all upstreams were down it was tried every 3 s, whereas the order went at once to the first that came back.

## The first fix

While the observer keeps any order of an account, it keeps that account's cancels for 35 s as well (`mayEndAKeptOrder` in `follow/tracker.go`).
When an upstream comes back after all were down, it is sent the cancels along with the orders (`sweep`).

## What that left open

Cancels are kept so only while under half of their room is in use, which is 32,768 envelopes or 16 MiB. Beyond that they are given up as before.
Validators do not carry cancels that end nothing in an overload. To keep all of those would fill the room, and new cancels would then be neither kept nor called received.

## The second fix

A cancel that is given up takes along the orders that it may end (`follow/cancels_first.go`). Going by arrival alone, as first planned, left three other ways to the same harm:

- A cancel goes first in the queue, so its order can be received after it. Orders are therefore also covered by their nonces, up to the cancel's own or the highest ID that it names.
- A cancel for which there was no room was never tracked, and an order could already be waiting to be sent again.
- The cancel could be with one upstream while the order was sent to another. Now the account's cancels are put ahead of the order just before the call.

Each has a test in `cancels_first_test.go`. The price is that a crowded observer may give up orders that the cancel would not have ended. They are lost only if their upstream then fails, and P81 says so.

## Cost of the first fix

In an overload, the observer may keep up to half of its room for cancels in use for longer, and sends those again if an upstream goes down. That was not measured.

## Tests

`TestAnOrderIsNotSentAgainWithoutItsCancel` in `internal/serve/follow` fails without either part of the fix. Two tests beside it fail without the bounds on time and on room.
`TestAnOrderIsNotSentAgainWithoutItsCancelThoughManyCancelsAreWaiting` fails without the second fix.
The script was run again with the seller, and the observer noticed the restart in eight runs. In each, all 64 orders were cancelled and none filled. For the runs in which it did not notice, see [bug 255](../api/bug-255-quick-restart-of-an-upstream.md).

The tester who found this wrote the fix.

## Attempts to break the first fix

A tester who did not write it saw the test fail without either part, and ran the script four more times, with no seller. In every run, all 64 accounts that cancelled had no open order, and the other 16 had theirs.

- With a second, healthy upstream, the first was killed 9 s after the cut, and in another run 20 s after it.
- Each account replaced its order in one envelope, and then cancelled the replacement, in each of the four ways. That was run with one upstream that was killed after 20 s, and with two, of which one was killed after 9 s.

A crowded room for cancels, an overload, and a chain of observers were not tried.

## Attempts to break the second fix

A reviewer who did not write it found a fourth way. A cancel overtakes its order and is received, and then the call with the order fails. The order is not yet tracked, so it went to the next upstream alone.
Its account's cancels now go ahead of it. `TestACancelGoesAheadOfAnOrderWhoseFirstCallFailed` failed first.

The fix's tests fail if no order is given up, and if no cancel is put ahead. An upstream may still refuse the cancel and take the order, and the cancel is then sent again. No network was run.
