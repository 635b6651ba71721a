# Bug 33: Funding that was not paid was listed as paid

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

A stale market pays no funding, but `fundingHistory` and `ListFunding` showed the rate of the payment before as paid again.

## Cause

A block's notes copied each market's last premium, whether or not it had just been paid.

## Fix

The notes give a stale market a premium of 0.

## Cost

None beyond the notes of such a block, which are part of what the ledger's root commits to.

## Tests

`TestFundingThatWasNotPaidIsNotListedAtTheLastRate` in `internal/serve/hlapi`.

## Attempts to break the fix

By reading, a market becomes stale in one place only, so the notes and the payment go by the same flag, and both APIs list funding from the notes. No payment that was not made could be found in a list.

A test then found another case: funding that falls due while a settlement takes several blocks is not paid either, and was listed at the last rate.
Those notes now have a premium of 0 too, which changes the ledger's root after such a block (`TestFundingThatASettlementPassesOverIsNotNotedAsPaid`).
