# Bug 225: ccxt showed the cut of a reduce-only order as a fill

**Status: fixed.**

## How it showed

A tester of the fix of [bug 206](bug-206-size-of-a-cut-order.md) had a reduce-only order of 0.1 cut to 0.03, on four validators with no fault.
ccxt's `fetchOpenOrders` gave `filled: 0.07`, though nothing had filled. That breaks P89. Before the cut it gave 0.

## Cause

That fix caused it. It made `origSz` the signed size, and left `sz` as what can still fill. Hyperliquid's orders have no field for what has filled, so clients take the difference.

## Fix

Two fields cannot give three numbers, and a bot acts on what has filled and what is left. So a cut lowers both `origSz` and `sz` again, as an amendment would.
The signed size is in a field of Halyard's own, `signedSz`, which only an open order that has been cut has.

## Cost

A client that does not know `signedSz` sees the order's amount go down while it is open, and back up when it has ended.

## Tests

`TestAReduceOnlyOrderThatWasCutShowsWhatWasSignedFilledAndLeft` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and ccxt gave the true `filled` and `remaining`.

## Attempts to break the fix

A tester of fixes ran both scripts again on real validators. ccxt gave the true `filled` and `remaining`. For a plain reduce-only order, a take-profit that had fired, and an exit of the whole position,
`origSz` less `sz` was what had filled: after a cut, a fill, a restart, and the order's end. The take-profit was also read from a new disk. The test fails with the fix undone. No hole was found.
