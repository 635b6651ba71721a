# Bug 2701: a withdrawal to a vault's address was paid

**Status: fixed.** It was never released.

## How it showed

By reading, and then with the command. `halyard withdraw 100 VAULT` is an easy slip for `halyard vault withdraw VAULT 100`. So is ccxt's `withdraw("USDC", 100, vault)`, since the same call leaves a vault if the address is among its parameters.
The account was debited, and the receipt named an address for which nobody has a key on any chain. The tokens would have been lost.

## Cause

Clients refuse the addresses that are made for Halyard, from a list that predates vaults. Only the screen and the command with a bridge caught this one, as a subaccount's. Hyperliquid's clients check nothing.

## Fix

The ledger refuses it with `not_for_vault`. That reaches every client, and the refusal is proved.

The Go client's list of payments also lacked the two that go into a vault. Beside a cancel and a withdrawal, a deposit so went ahead of that withdrawal, and was sent even if its check failed. It now waits, as in TypeScript.

## What is left

The address of a vault that has ended is like any unknown one. The SDKs do not know the keys that were granted for a vault alone.

## Tests

`TestSlipsAroundAVaultAreTold` and `TestACancelDoesNotWaitForTheCheckOfAWithdrawalBesideIt`, both seen to fail without the fix, and ccxt's call in `compat/test/vaults.js`.
