# Bug 96: A deposit that was credited was called refused

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

The seeded liar swallowed a deposit, and sent its attestations in an envelope of its own. Both clients said `refused`, `nonce_too_old`, and after a reset the command said `book_reset`.
A custodian who believed that would attest the same money under another number.

## Cause

Silence proves that an envelope can never be taken. But a deposit's authority is its attestations, which never expire and which anyone may send.

## Fix

A deposit that no block has taken ends with `no_outcome`, and the message says to send it again under the same number. The command exits with status 3.

## Cost

A deposit with false attestations is never reported as refused unless a block says so. The validator's word is quoted.

## Tests

`TestSilenceDoesNotRefuseADeposit` in `client`, `client/typescript/test/unproved-refusal.test.ts`, and both tests of `cmd/halyard/liar_cancels_slow_test.go`.

## Attempts to break the fix

A block's own refusal was still final, though `bad_amount` passes once the account exists, and `key_not_allowed` once the key is freed. A custodian who returned the money could see it credited later.
Both clients now end such a ticket with `no_outcome`, and quote the block. Only `replayed` and `bad_deposit` refuse a deposit (`TestABlockRefusesADepositOnlyIfItCanNeverBeCredited`).

The seeded liar also once had the command print `error: replayed` for a deposit that was never sent, which tells a custodian that it was credited. That was the liar's answer to the request for a block with which a client starts.
Both clients now give such an answer as `unreachable` (`TestALiarsRefusalOfABlockIsNotGivenAsThatOfAnAction`, `client/typescript/test/false-start.test.ts`).
