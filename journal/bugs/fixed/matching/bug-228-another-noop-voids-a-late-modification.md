# Bug 228: a noop of another nonce kept a late modification from cancelling

**Status: fixed.**

## How it showed

A tester of the fix of [bug 213](bug-213-voided-modification-cancels-later.md) showed it on four real validators, twice in two runs. A bot sent a `modify` to one that had just been cut off, and a `noop` of a later nonce to another.
The cut healed after 33 s, and the modification committed. The old order stayed, and a taker filled it 6 s later. That breaks P8. With no `noop`, or before that fix, the order was cancelled.

## Cause

Beyond the nonce window the book knew only the account's last `noop`, and took every modification with a lower nonce for voided.

## The first fix

The book remembers an account's newest 64 noops one by one, each with its signer (`book.PastNoop`). Only the older ones share a mark (`book.OlderNoops`).
With that, the tester's case cancels the order, and the case of bug 213 still leaves it.

## What that left open

If more than 64 noops of later nonces commit before a modification that is over 30 s late, its old order stays. Four real validators showed that with 70.
A cancel is never too old, and a noop voids for good, so a book that is always right must keep every noop for as long as an order can live. Nothing but the message rate would bound that memory.
To refuse the 65th noop would end the doubt, but would allow an account about one a day. To forget the older ones would bring back bug 213. Neither was built.

## Cost

The rules of the book changed, so all validators must change together. An account that uses `noop` has up to 65 marks in the book, for 60 days by default, where it had one. Each noop walks over them, which was not timed.

## Tests

In `internal/core/match`, `TestNoopsOfOtherNoncesDoNotVoidALateModification` fails without the fix, and the model has the rule. `TestALateModificationStaysVoidHoweverManyNoopsFollowItsOwn` guards the fix of bug 213.

## Attempts to break the first fix

A tester of fixes held the modifications of eight accounts for 36 s at one of four real validators, which was cut off. After the noops had committed, a second validator was killed and restarted, and a third also lost its saved book.
All four validators then gave the same answers, in one run.

| A noop of its own nonce | Noops of later nonces | The old order |
|---|---|---|
| No | 0, 1 or 64 | Is cancelled |
| No | 65 | Stays, which is the part that is open |
| Yes | 0, 63, 64 or 70 | Stays, as it should |

The test fails with the fix undone. Noops of several signers, and the end of the 60 days, were not tried.

## The second fix

A noop matters only while an order that its modification could name is open. So under protocol 2 the book keeps every noop until the account has no order from before it (`match/noop.go`).
An account may have 64, and one more for each order that it may keep open, so equity pays for that memory. Beyond that a noop is refused, and voids nothing.
Each noop forgets at most four old ones. The prototype forgot them all at once, which could have been 200,000 for one message. The shared mark is still read, for what protocol 1 forgot.

The cost falls on an account that leaves one order open and sends many noops. With $10,000 it is refused after 2,064, until it replaces that order.

`TestNoopsOfOtherNoncesDoNotVoidALateModification` now goes up to 400 noops. The model forgets none, and the matcher must agree with it.
`TestANoopThatTheBookCannotKeepIsRefusedUntilTheOldOrdersEnd` has the bound, and `TestAModificationThatProtocol1VoidedStaysVoid` the upgrade.

## Attempts to break the last fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. It found no noop that is forgotten too soon. A bot that keeps one old order, such as a stop, and cancels by noop will in time have every noop refused. It is told so, and the changelog has the limit.
