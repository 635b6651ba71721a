# Bug 206: a reduce-only order that had been cut was listed with a size that was never signed

**Status: fixed.**

## How it showed

A tester of the clients signed a reduce-only order of 0.1, which the book cut to 0.03 when the position shrank. Hyperliquid's `origSz` was 0.03 while it was open, and 0.1 once it had ended.
The native `size` was 0.03 too, and `exchange.proto` said "As signed".

## Cause

Open orders are listed with the book's size, which a cut lowers.

## Fix

The matcher also gives how much it has cut, so `origSz` is the signed size, and `sz` what can still fill.

The native API's answer has not changed: there the comment was wrong. That API has no field for what is left, and its clients take `size` less `filled` for it.
The signed size would have them count on an exit that is no longer there. The comment and [the API's page](../docs/api.md) now say what `size` is.

## Cost

None.

## Tests

`TestAReduceOnlyOrderThatWasCutKeepsItsOriginalSize` in `internal/hlapi` fails without the fix. The matcher's model checks the size of each cut.
