# Bug 4282: a give-back could be credited after its withdrawal was undone

**Status: fixed.** The second test of the bridge found it.

## How it showed

After a rollback, a displaced withdrawal of $900 was given back, and the trader kept the attestations. A second rollback undid both. The trader then sent the attestations, and $1,000 became $1,900. The programs locked over the shortfall, but no list of losses named the account.

## Cause

An attestation was good for ever, though its reason was a state of the ledger, which can go back.

## Fix

From protocol 5 the programs attest every deposit for one [epoch](../../../decisions/bridge/epochs.md) of the ledger, and no epoch spans a rollback. That covers give-backs, returns and [refunded deposits](bug-4370-an-old-word-credits-a-refunded-deposit.md).

## Tests

`TestAGiveBackWhoseWithdrawalWasUndoneIsRefused`, `TestThroughRollbacksThatUndoEachOthersRepairsTheContractLacksOnlyWhatIsListed` and `TestADepositThatNamesAnEpochIsCreditedInNoOther`.

The expected failure made the attestation itself, with the custodian's key, as only a custodian can. The first test copies it from its block, as a trader would, and no longer accepts a listed loss.
