# Bug 170: a cancel that was refused as too new acted when it was replayed

**Status: fixed.**

## How it showed

A developer found it by reading, and a test of the book showed it. A cancel named an order whose ID was over 5 s ahead of the block, and was refused with `nonce_too_new`.
Once that order had been placed, anyone could end it by sending the cancel again. A replacement that was dropped for that reason did the same. This broke P21.

## Cause

A cancel acts even if its ID is used or too old, so that nothing can keep a trader from cancelling. That is safe only if a refusal stays true, and this one passed with time.

## Fix

The book cannot remember a refused cancel for as long as its order might live. So the refusal now rests on the two IDs alone (`isBeyondReach` in `match/cancel.go`).
A cancel whose target is over an hour above its own ID is refused, and never acts. If the target is nearer, but too new for the block, the cancel has no outcome, like any action that is early.

Giving no outcome in every case would leave a mistyped ID unanswered for ever.

## Cost

This changes the rules of the book, so all validators must change together.

- A trader whose clock is over an hour slow cannot cancel by ID an order that a true clock has just signed. Cancels of many orders never reached such an order.
- A mistyped ID that is between 5 s and an hour ahead gets no answer from a block until its time comes, and the command says that the outcome is unknown.

## Tests

`TestACancelThatWasRefusedAsTooNewNeverTakesEffect` and `TestACancelOfAnOrderThatIsALittleEarlyIsNotRefused` in `internal/match` fail without the fix. The model has the rule for an early target. `TestAnEntryWhoseOldOrderWasEarlyIsNotPlacedWithoutItsExit` guards a case that the fix opens.
