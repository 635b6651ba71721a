# Bug 4101: an emptied account forgot its cancel

**Status: fixed.** The test of the core found it.

## How it showed

An order was held up at a validator that was cut off. Its bot moved all its money out, and cancelled the order elsewhere. The cancel was called received, and landed a block after the account had closed. The account was refilled, and the order rested and filled.

## Cause

A block heeded nothing from an account that the ledger had closed.

## Fix

From protocol 5 a block carries out the owner's cancels for an account that closed within the nonce window. The ledger already kept a record of such an address for that long, which now names a subaccount's owner. Refusing every order from before the reopening was the other way. It would have refused an order that is sent together with the refill, and missed one from a clock that is ahead.

## What it cost

A closed account can send cancels for 35 s, at the lowest rate, so nodes take those too. Hyperliquid's API still refuses a signer that has no account.
The case was adapted not to wait for the transfer's receipt, since that now comes only after its block.

## Tests

`TestACancelOutlastsTheClosingOfItsAccount`, which fails without the fix.
