# Bug 159: a receipt of a rehearsal was good against the real genesis

**Status: fixed.**

## How it showed

A tester of the operator's tools assembled a rehearsal and then a real network from the same cards. A withdrawal of play money on the first passed `halyard receipt verify` with the second's genesis,
so a custodian would have paid it. That breaks P35. [Bug 77](../ledger/bug-77-weak-genesis-keys.md) had left it.

## Cause

Votes name the chain id and not the genesis. Nothing but a file that an operator might remove kept one set of keys from voting on two networks of that name.

## Fix

`join` notes the genesis beside the keys, and refuses those keys a second one. So the real network cannot be started with the rehearsal's keys.
The Go and TypeScript verifiers also refuse a receipt that is older than their genesis, whose time is now kept to the millisecond.

Operators can still get round both, by copying their keys before they join and running the rehearsal on after the real genesis is made. A quorum of keys then signs two chains under one name,
which is what lying validators do, and no promise covers that many. Putting the genesis in every vote would stop it, and would change every verifier. That was not built.

## Cost

A home has one more file, `joined`. A home that joined before this change has none until `join` is run again.

## Tests

`TestOperatorsFoundANetworkFromPublicParts` in `internal/node/config`, `TestAWithdrawalReceiptConvincesACustodianOffline` in `client`, and `client/typescript/test/verifier.test.ts`.
The tester's script now gets `bad_proof`.

## Attempts to break the fix

A tester undid the check in `join` and that in the Go verifier, and each test failed. The rest was by reading. Only `join` reads `joined`, so an operator who copies a second genesis into a home by hand is not stopped.
The verifiers' check of the time then still refuses a rehearsal that ended before the real genesis was made. No true receipt can be older than its genesis, since the ledger's time begins there.
