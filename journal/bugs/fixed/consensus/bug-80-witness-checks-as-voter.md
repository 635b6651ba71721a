# Bug 80: a witness no longer checked a block as a voter does

**Status: fixed.**

## How it showed

It was found by our review of the project's own records.

It was found by reading. In a test, a validator that had matched a block itself voted for it although a fill in it exceeded its order.

## Cause

To save time, a witness checked only the cut and the signatures of its own match.

## Fix

A witness decodes the bytes of its block and runs the voter's whole check on them, while the proposal is on its way (`voter/rehearse.go`). The ledger
that it commits is that check's, and not the matcher's. The shorter check is gone.

## Cost

Leaving that work out [had saved 0.22 cores and no time](../../../decisions/matching/cheaper-fills.md) at the peak. It was not measured again, and decoding now comes on top.

## Tests

`TestAWitnessChecksItsOwnMatchAsAVoterWould`.

## Attempts to break the fix

The rehearsal was read for a check that only a voter with no book makes, and for a verdict that is reused for other bytes, another parent or another certificate. None was found. With the check undone, its test fails.
