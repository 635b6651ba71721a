# Bug 4252: a leaver's positions were sold although the spare margin would have paid it more

**Status: fixed.** The fix holds in protocol 5, which made the promise. The second test of the ledger found it.

## How it showed

A holder had $8,993.57, and the vault could spare $8,972.86. With a bid 1% below the index it was paid $8,803.61 and kept nothing. With no bid it was paid the spare margin, and kept $20.71.

## Cause

A whole fill was always taken, and a lesser one was compared with the spare margin before its cost. The ledger's model had the same rule, and so agreed.

## Fix

Fills stand only if their worth less their cost is at least the spare margin. That follows from the fills, so voters agree. The model and the lab's checker now object to fills that pay less.

## What it cost

Such a holder keeps a few shares, and asks a second time to leave altogether.

## Tests

`TestALeaverIsPaidTheSpareMarginIfClosingWouldPayLess`, which fails without the fix.
