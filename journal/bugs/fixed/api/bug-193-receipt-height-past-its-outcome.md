# Bug 193: a receipt's height could be past the outcome of what it received

**Status: fixed.**

## How it showed

A tester of [bug 157's fix](../clients/bug-157-stale-refusal.md) found it, and that fix caused it. One request on a stream held a good order and one that lacked margin. The validator was paused for 1.2 s.
The response said that it had judged them at height 47, and the good order's outcome was in block 44. A sender that follows outcomes from the response's height would never see it.
Our own clients do not use that height.

## Cause

The review of a refusal gave the whole response the height that the ledger had after the confirmation.

## Fix

The response keeps the height at which its envelopes were admitted, unless every one of them was reviewed.

## Cost

Beside an envelope that was received, a refusal can carry a lower height than the one that confirmed it.

## Tests

`TestAReceiptsHeightIsBelowTheOutcomeOfWhatItReceived` in `internal/serve/api`. On real nodes the height was wrong in 3 tries of 3, and now in none.

## Attempts to break the fix

Another tester read the fix, saw its test fail with it undone, and ran the script again on real nodes. The height was right in 9 tries of 9, 3 of them controls.
