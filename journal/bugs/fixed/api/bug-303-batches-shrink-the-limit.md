# Bug 303: batches cut the limit of open orders, and the error stated the whole limit

**Status: fixed.**

## How it showed

An account with $200 sent 40 orders with cloids in one request. Ten rested, and the others were told that it might have 40.

## Cause

A resting order keeps its whole request in memory, even as that request's last. So each order was charged for all of it: four places here, and six in a batch of 64.

## Options

| Option | Why not |
|---|---|
| Only correct the error | An honest maker still gets a quarter of its limit |
| Charge one place for each order | The lone survivors of the largest requests would hold several times the memory that a dollar is allowed |
| Charge the request once, beside its orders | 40 orders would need 43 places |

## Fix

From protocol 2, a request's open orders together take the greater of their number and its weight. A cancel never raises that. It is sound only if they really share one copy, which they did only when they were added one after another.
So the book now finds an open sibling's copy, as for stops that fire at different times (`book/bulk.go`). The counts are rebuilt from the orders, so no checkpoint changed.

All 40 now rest. `TestADollarOfEquityHoldsLittleOfTheBooksMemory` passes unchanged, and the error states the rule for a request's last orders.

## Attempts to break the fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. It looked for two requests that pass for one, and for a cancel that raises the count, and found neither. The count can only fall at the upgrade, so no order is trimmed there.
