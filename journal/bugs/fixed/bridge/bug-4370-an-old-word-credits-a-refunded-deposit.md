# Bug 4370: after a rollback, an old attestation could credit a refunded deposit

**Status: fixed.** It was found by looking for more of the kind of [bug 4282](bug-4282-a-give-back-outlives-its-withdrawal.md). The programs listed it as a loss, and did not prevent it.

## How it showed

A deposit of $5 was too small to open an account, and was refunded. Its payer had asked the programs for its attestations, as anyone may. After a rollback the payer opened the account, sent them, and had the $5 twice.

## Cause and fix

Those of bug 4282. A deposit that was attested by hand, or under protocol 4, can still be credited so, and is still listed.

## Tests

`TestARefundedDepositCannotBeCreditedOnTheProgramsOldWord`.
