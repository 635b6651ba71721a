# Bug 206: a reduce-only order that had been cut was listed with a size that was never signed

**Status: fixed.**

## How it showed

A tester of the clients signed a reduce-only order of 0.1, which the book cut to 0.03 when the position shrank. Hyperliquid's `origSz` was 0.03 while it was open, and 0.1 once it had ended.
The native `size` was 0.03 too, and `exchange.proto` said "As signed".

## Cause

Open orders are listed with the book's size, which a cut lowers.

## Fix

The matcher also gives how much it has cut, and Hyperliquid's orders give the signed size as `signedSz`. At first they gave it as `origSz`, which caused [bug 225](bug-225-cut-shown-as-a-fill.md).

The native API's answer has not changed: there the comment was wrong. That API has no field for what is left, and its clients take `size` less `filled` for it.
The signed size would have them count on an exit that is no longer there. The comment and [the API's page](../../../../docs/api/streams.md) now say what `size` is.

## Cost

None.

## Tests

`TestAReduceOnlyOrderThatWasCutShowsWhatWasSignedFilledAndLeft` in `internal/serve/hlapi` fails without the fix. The matcher's model checks the size of each cut.

## Attempts to break the fix

Another tester cut a plain order, a fired exit and a fired exit of the whole position on real validators. Each was read through both APIs: open, partly filled, after a restart or a wipe, and ended.
The first fix made ccxt show the cut as a fill, which is [bug 225](bug-225-cut-shown-as-a-fill.md).

The tester judged that the native API gives no wrong answer. Its `filled` was always true, and while the order was open `size` less `filled` was what a taker then got.
It does not give the signed size of an open order that has been cut, and no listed promise says that it does. An exit of the whole position has no signed size, and keeps the size of its cut when it ends.
The test failed with the fix undone.
