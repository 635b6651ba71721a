# Bug 3043: a vault that was set to always close paid a leaver in full and closed nothing

**Status: fixed.** The test of the clients found it.

## How it showed

A holder of 90% named a closing cost of 0. No lot closed, it was paid $8,993, and the leverage of those who stayed went from 2 to 19.5. A fall of 3% then liquidated them.

## Cause

Whatever had closed, a withdrawal could take the spare margin.

## Fix

From protocol 5 a withdrawal that must close is paid only for [one fraction](../../../decisions/ledger/one-fraction.md) that has closed. So is one that has waited 15 minutes for calm.

## What it cost

Such a holder gets nothing while the book takes nothing.

## Tests

`TestThoseWhoStayInAVaultKeepTheirValueAndTheirHedge`, half of whose vaults always close. It fails under protocol 4.
