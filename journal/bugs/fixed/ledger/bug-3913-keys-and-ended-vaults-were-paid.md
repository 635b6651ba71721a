# Bug 3913: withdrawals could name trading keys, and an ended vault's address was paid

**Status: fixed.** The project's own record had it as a limit.

## How it showed

Hyperliquid's clients could withdraw to a trading key's address, and any client could pay the address of a vault that had ended.

## Cause

The ledger knew only of live vaults, and the other checks were in clients.

## Fix

By [one rule](../../../decisions/ledger/who-can-be-paid.md), a withdrawal may not name a subaccount, a key of the payer or its owner, or anyone's used API wallet. The ledger remembers the last 65,536 vaults that have ended under protocol 5. It still cannot know a stranger's ed25519 address from a wallet's, nor a vault that ended earlier.

## What it cost

Two small records for each ended vault, up to that number.

## Tests

`TestNobodyIsPaidWhoCouldNotSpendIt`.
