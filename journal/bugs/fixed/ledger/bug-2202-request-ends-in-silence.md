# Bug 2202: A request to a vault ended with no record

**Status: fixed.**

## How it showed

On real nodes, a withdrawal had the outcome `done`, waited for its price, and then vanished: the book had no bid, so nothing could be paid, and the holder's history said nothing.
A deposit that had waited was served only in the vault's history. The manual promised both to the holder.

## Cause

The ledger noted movements of money, and neither of these moves any in the holder's account.

## Fix

Each notes a transfer of 0 to the holder, which adds up in every client's statement. The script `vault-exits` and `TestAVaultFromItsOpeningToItsEnd` guard them.
