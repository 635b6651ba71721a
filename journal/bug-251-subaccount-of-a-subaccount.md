# Bug 251: a transfer to a subaccount's subaccount lost the money

**Status: fixed.**

## How it showed

A tester of the fix of [bug 237](bug-237-mistyped-owner-of-a-subaccount.md) ran `halyard transfer 100 NAME/1/2` on four validators, with the name of a local key. It succeeded, and no key can sign for the account that it opened.

## Cause

The command read an account's owner as it reads any account, so the owner could itself be a subaccount. The check for a mistyped address does not apply to a key's name.

## Fix

Every command refuses such a name (`account` in `cli/trader/session.go`).

## Cost

None.

## Tests

`TestMoneyComesAndGoes` in `cmd/halyard` runs that command against a devnet, and fails without the fix.

## Attempts to break the fix

A tester who did not write it ran four validators. `NAME/1/2`, `NAME//2`, `NAME/1/`, `FILE.key/1/2` and `ADDRESS/1/2 --open` were refused, and `FOLDER/FILE.key/1` was paid.
`faucet` and `keys show` refused `NAME/1/2` too, and the ledger refused `subaccount open` from a subaccount. The test fails with the fix undone.

**There was one hole.** `transfer 10 ADDRESS/2`, with the address of a subaccount, advised adding `--open`, and with that it lost the money.
The command now asks whether such an address is a subaccount's (`checkOwnerIsMain`), which costs one more query. `TestNoTransferOpensASubaccountOfASubaccountsAddress` fails without that. The tester wrote it, and nobody else has tried it.
It cannot tell if that subaccount has not been opened. And `--open` still pays any plain address that it is given.
