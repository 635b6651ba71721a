# Bug 237: a transfer to a subaccount of a mistyped address was not refused

**Status: fixed.**

## How it showed

A tester of the clients ran `halyard transfer 100 ADDRESS/1` with an address that had no account. The money went where nobody has a key. Without `/1`, the command refuses that unless it is given `--open`.

## Cause

The command checked only an argument that was an address as a whole, and took any other for the name of a local key.

## Fix

It also checks a subaccount whose owner is given by an address (`isTypedAddress` in `cli/trader/account.go`).

## Cost

A first payment to such a subaccount needs `--open`.

## Tests

`TestMoneyComesAndGoes` in `cmd/halyard` has the case, and fails without the fix. The tester's script was run again, and the transfer was refused.

## Attempts to break the fix

A tester of fixes ran the first script again on four validators, and the transfer was refused. The test fails with the fix undone.
A mistyped owner was also refused without its `0x`, with `/0` and with `/1/2`. A subaccount that exists was paid, and so was a new one with `--open`.
But `NAME/1/2`, with a key's name, lost the money: that is [bug 251](../api/bug-251-subaccount-of-a-subaccount.md).
