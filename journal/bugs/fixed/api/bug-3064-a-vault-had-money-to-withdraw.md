# Bug 3064: a vault was shown with money to withdraw

**Status: fixed.** The test of the clients found it. This entry is for the part about vaults.

## How it showed

A vault of $1,000 had a `withdrawable` and a `transferable` of 1000, though both actions are refused.

## Cause

The ledger's view of an account did not ask whether it is a vault.

## Fix

Both are 0 for a vault, in either API. What it can distribute is in the vault's own answer, as before.

## Tests

`TestAVaultHasNothingToWithdrawOrTransfer`.
