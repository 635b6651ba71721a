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

`TestMoneyComesAndGoes` in `cmd/halyard` runs that command against a devnet, and fails without the fix. Nobody else has tried to break the fix.
