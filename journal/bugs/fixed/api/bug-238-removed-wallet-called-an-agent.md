# Bug 238: `userRole` called a removed or expired API wallet an agent

**Status: fixed.**

## How it showed

A tester of the clients found it in plain use. After a wallet had been removed or had expired, `extraAgents` left it out and its orders failed, but `userRole` still called it an `agent`.

## Cause

`userRole` asked only which account the wallet was bound to. A binding outlasts the wallet's right to trade, so that its old requests cannot be replayed for another account.

## Fix

The wallet must also be among the account's keys that have not expired (`hasKey` in `hlapi/account.go`). Otherwise it is `missing`.

## Cost

None.

## Tests

`TestARemovedWalletIsNotCalledAnAgent` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and both the removed and the expired wallet were `missing`.

## Attempts to break the fix

A tester of fixes ran the first script again on four validators, and it passed. The test fails with the fix undone.
An unnamed wallet was an `agent`, then `missing` once another had displaced it and after another owner's approval had been refused, and an `agent` when its first owner approved it again.
No hole was found. A subaccount's wallet and an observer were not tried.
