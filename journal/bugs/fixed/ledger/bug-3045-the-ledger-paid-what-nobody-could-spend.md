# Bug 3045: the ledger paid addresses that nobody could spend from

**Status: fixed.** The tests of custody and of the screen found it. This entry is for the part in the ledger and in Hyperliquid's API.

## How it showed

A withdrawal to a vault's address with a new line after it was paid. So were withdrawals to a shortened address, and transfers to a burn address.

## Cause

The ledger parsed a destination as it was, and the bridge trimmed it first. All other text passed as words for the custodians. Each client had a list of its own.

## Fix

There is [one rule](../../../decisions/ledger/who-can-be-paid.md). A node applies it at its door under every protocol, and blocks do from protocol 5. The bridge's reading is unchanged, since programs that read one destination in two ways would lock the contract.

## What it cost

A destination such as `0xdest`, which no bridge could pay, is now refused. Under protocol 4 a node of the last release still takes such a payment.

## Tests

`TestTheTableOfPayees`, in `protocol/payee`, the ledger and Hyperliquid's API, and `TestNobodyIsPaidWhoCouldNotSpendIt`. The ledger's two fail without the rule of protocol 5.
