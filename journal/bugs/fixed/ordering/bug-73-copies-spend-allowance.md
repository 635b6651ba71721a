# Bug 73: A stranger spent an account's allowance for cancels

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

A stranger sent an observer 200 copies of one of an account's envelopes. The owner's own cancels were then `rate_limited`.

## Cause

The gate charged every envelope that it did not remember, and an observer remembers one only after an upstream has answered.
A validator had the same fault with an envelope whose placements it had shed, since it does not remember those either.

## Fix

The gate keeps a second set, of the envelopes that it has charged and does not remember, and charges none twice. Copies in one request are forwarded once.

## Cost

About 5 MB for the set, which holds at least the last 65,536 such envelopes.

## Tests

`TestCopiesOfOneEnvelopeDoNotSpendAnAccountsAllowance` and `TestCopiesOfAShedEnvelopeDoNotSpendAnAccountsAllowance` in `internal/orders/gate`.

## Attempts to break the fix

By reading only: copies are now free, but a validator's queue knows them and does not carry them twice. At an observer they could put off a cancel's resend, which is fixed and told in the file of bug 24.
