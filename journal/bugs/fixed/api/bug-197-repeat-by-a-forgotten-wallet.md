# Bug 197: a repeat by a forgotten API wallet was refused once that key had an account

**Status: fixed.**

## How it showed

A tester of [bug 158's fix](bug-158-repeat-refused.md) found this case that it had left. An API wallet's order filled, and the wallet was replaced. After 37 s its address was paid, which opened an account.
The same bytes were then answered `nonce_too_old`. That breaks P85. Before the payment they were answered `unknown_outcome`.

## Cause

An order does not name its account. Once the ledger has forgotten the wallet, the request is taken to be for the key's own account, and history was asked about that one.

## Fix

If such a request is too old for a block, and older than its signer's account or present approval, history cannot rule a first copy out. The answer is `unknown_outcome`, and quotes the refusal.

## Cost

A first request whose nonce is that old gets the same answer.

## Tests

`TestARequestFromBeforeItsSignersAccountMayBeThatOfAForgottenWallet` in `internal/serve/hlapi`. On real nodes the repeat is now `unknown_outcome`.

## Attempts to break the fix

Another tester read the fix, and saw its test fail with it undone. On real nodes the script's repeat was again answered `unknown_outcome`.
