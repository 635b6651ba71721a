# Bug 251: a transfer to a subaccount's subaccount lost the money

**Status: fixed.**

## How it showed

A tester of the fix of [bug 237](../clients/bug-237-mistyped-owner-of-a-subaccount.md) ran `halyard transfer 100 NAME/1/2` on four validators, with the name of a local key. It succeeded, and no key can sign for the account that it opened.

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
The command now asks whether such an address is a subaccount's (`checkOwnerIsMain`), which costs one more query. `TestNoTransferOpensASubaccountOfASubaccountsAddress` fails without that. The tester wrote it.
It cannot tell if that subaccount has not been opened. And `--open` still pays any plain address that it is given.

A second tester tried that on four validators, with `--open`. A subaccount's address was refused in capitals, without `0x`, with `/0` and `/02`, as soon as it had been opened, and with a validator down.
With two down the command failed as `catching_up`. A subaccount's plain address and a main account's `/1` and `/2` were still paid. The test fails with the check undone.

**The check also misses a subaccount that has been emptied**, since the ledger then forgets it. `transfer 10 ADDRESS/2` advised checking the address and adding `--open`, and with that it lost the money, in both of two runs.
Nothing on the network tells that address from a new owner's, so this is the risk that `--open` takes with any unknown address. Refusing every owner that has no account would end it, and was not tried.
`keys show ADDRESS/2` also still prints such an address. `deposit` and `faucet` have no such check, which was only read.
