# Bug 4282: a give-back can be credited after its withdrawal is undone

**Status: open.** The second test of the bridge found it.

## How it showed

After a rollback, a displaced withdrawal of $900 was given back, and the trader kept the attestations. A second rollback undid both. The trader then sent the attestations, and $1,000 became $1,900. The programs locked over the shortfall, but no list of losses named the account.

## Cause

An attestation names no timeline, and nothing uses up the number of a give-back whose withdrawal is gone.

## What was tried

Nothing was built. A cure binds attestations to a timeline, which changes the ledger's rules. To list the loss, the programs would have to read every credit since the rollback, since neither chain still names the account.

## Tests

`TestAGiveBackWhoseWithdrawalWasUndoneIsRefusedOrListed` is the expected failure.
