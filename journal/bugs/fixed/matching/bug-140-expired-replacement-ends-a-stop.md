# Bug 140: an expired replacement ended a stop that was on its way

**Status: fixed.**

## How it showed

A reviewer found it by reading, and tests of the book then showed it. A trader sends a stop, and then replaces it by an IOC. A halt or a liar holds both back for over 10 s, so the IOC expires.
The block that took the replacement ended the stop, whether that came in the same block or a later one. Nothing was placed, although [the rules](../../../../docs/trading/orders.md#cancels) say that an expired replacement does nothing to a guard.
A second replacement in that block, which was in time, was dropped with `order_closed`.

## Cause

The fix of [bug 69](bug-69-replacement-into-a-cancel.md) looked for a guard only among the open orders. A block runs its cancels before its placements, so even a stop of the same block is not yet open.

## Fix

If a replacement is too late and its old order may be on its way, its cancel waits for that order in the book (`overtakesForNothing` in `match/cancel.go`). It ends the order on arrival only if that is no guard.
These marks are apart from those of a cancel that came alone, because an expired replacement can place nothing, and so must not keep its turn against a later one.

Waiting cancels are bounded by the account's message rate. Beyond that bound, a cancel ends its order at once, as before.

**A modification by client id that is in time** was suspected too. It does end a stop of its own block, and places nothing, as P8 and P58 together require.
But it is not reported as having changed nothing: since [bug 20](../api/bug-20-modify-changed-nothing.md) its answer names the stop as `canceled`. That rule is unchanged.

## Cost

This changes the rules of the book, so all validators must change together. The book has two more kinds of mark, each kept for about the nonce window.
A quote that such a cancel overtakes gets its outcome when it arrives, and none if it never does. An expired modification by client id that finds no order is now `expired`, where it was dropped with `order_closed`.

## Tests

`TestAnExpiredReplacementSparesAStopOnItsWay`, `TestAnExpiredModificationEndsAQuoteOnItsWayButNotAStop` and `TestAStopOnItsWayIsReplacedAfterAnEarlierReplacementHasExpired` in `internal/core/match` fail without the fix. The model has the new rule.
`TestAModifyByCloidThatEndsAStopOfItsOwnBlockSaysSo` in `internal/serve/hlapi` shows the answer to a modification that is in time, and passed before.

## Attempts to break the fix

On four real validators, a tester had a replacement expire between the gate and its block. The old order came straight after it, some blocks later, or through a validator that had been killed and restarted meanwhile.
A quote and an IOC were cancelled each time, and a stop was armed. Sending both again changed nothing. A modification by client id was only read. The fix's three tests fail without it.
