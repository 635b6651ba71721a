# Bug 3057: a builder's fee stopped the next fill of its order

**Status: fixed.** The test of the rules of money found it.

## How it showed

An order that its account could just afford filled half with a builder, and whole without one.

## Cause

The fee came from the margin that was free after this fill, which the rest of the order needed.

## Fix

From protocol 5 the fee takes only what would be free if the rest filled too, as a taker and at the worst price that the order and the band allow.

## What it cost

A builder gets less for the early fills of an order that has a wide limit and high leverage. Reserving at the present price would have paid it more, but a later fill at a worse price could then still have been stopped.

## Tests

The last part of the ledger's script `builders`, a fill-or-kill that fails without the fix.
