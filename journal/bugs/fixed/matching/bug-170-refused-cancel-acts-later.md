# Bug 170: a cancel that was refused as too new acted when it was replayed

**Status: fixed.**

## How it showed

A developer found it by reading, and a test of the book showed it. A cancel named an order whose ID was over 5 s ahead of the block, and was refused with `nonce_too_new`.
Once that order had been placed, anyone could end it by sending the cancel again. A replacement that was dropped for that reason did the same. This broke P21.

## Cause

A cancel acts even if its ID is used or too old, so that nothing can keep a trader from cancelling. That is safe only if a refusal stays true, and this one passed with time.

## Fix

A cancel or replacement whose target is too new for the block is not refused. It has no outcome, like any action that is early (`targetIsEarly` in `match/cancel.go`).

The first fix still refused a target that was over an hour above the cancel's own ID, and never let that cancel act. That was [bug 185](bug-185-cancel-from-a-slow-clock.md).

## Cost

This changes the rules of the book, so all validators must change together.
A mistyped ID that is over 5 s ahead gets no answer from a block until its time comes, and the command says that the outcome is unknown.

## Tests

`TestACancelOfAnOrderThatIsFarAheadIsNotRefusedAndIsNeverTooOld` and `TestACancelOfAnOrderThatIsALittleEarlyIsNotRefused` in `internal/core/match` fail without the fix. The model has the rule for an early target. `TestAnEntryWhoseOldOrderWasEarlyIsNotPlacedWithoutItsExit` guards a case that the fix opens.

## Attempts to break the fix

On four validators, the first fix left a cancel from a clock two hours slow without effect ([bug 185](bug-185-cancel-from-a-slow-clock.md)), and had an early item of a batch called a replay ([bug 186](../api/bug-186-early-modification-called-a-replay.md)). Both are fixed.
A cancel of an order that was 8 s ahead was answered `unknown_outcome`. When the order rested, the same bytes were answered `replayed`, and the order stayed, so such a cancel has to be signed again.
