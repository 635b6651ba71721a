# Bug 3053: Stops in subaccounts and vaults ended with a wallet, and the answer did not name them

**Status: fixed.**

## How it showed

The test of bots on Hyperliquid's API found it. The answer to the wallet's replacement was a bare `ok`.

## Cause

Only the owner's own outcomes were read, though since protocol 4 its wallets also trade its subaccounts and vaults.

## Fix

`endedStops` lists the stops of every account of that owner, each with its `user`.

## Cost

The answer looks through all of its block's outcomes.

## Tests

`TestReplacingAWalletNamesTheStopsThatEndInItsOwnersVault` in `internal/serve/hlapi`.
