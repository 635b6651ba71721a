# Bug 156: `halyard order` exited with 1 after it had removed the trader's own order

**Status: fixed.**

## How it showed

A tester of the clients found it, with no fault. A market order met only its own account's quote. The block dropped the quote (`self_trade`), and then the market order (`no_liquidity`).
The command said nothing of the quote, and exited with 1, which means that nothing was done (P99).

The tester also had status 1 from a replacement whose link was down for 7 s, after the command had itself cancelled the old order. The fix of [bug 138](bug-138-client-cancels-an-unknown-stop.md) ended that: the command no longer signs such a cancel.

## Cause

The command judged by its own order's outcome alone.

## Fix

If an order ends with nothing filled, the command reads the account's proved outcomes in the blocks of its first and last outcomes. It names each order that was dropped there for `self_trade`, and exits with 4.
If it cannot read them, it says that it may have removed an order, and exits with 4 too.

## Cost

An order that fails takes one more request, unless it is post-only or no block had it. An outcome does not say which order caused it, so another order's self-trade in the same block also gives status 4.

## Tests

`TestAnOrderThatRemovedTheTradersOwnQuoteDoesNotExitWithOne` in `cmd/halyard` runs the command on a devnet, and fails without the fix. The tester's script was run again, and found the promise kept in both cases.

## Attempts to break the fix

On four validators, a market order and a stop that met the trader's own bid gave status 4. A position's stop gave 1: that is [bug 188](bug-188-status-one-after-an-exits-self-trade.md). The test fails with the fix undone.

By reading, `--wait` on a TWAP would miss a self-trade in a block between its first and its last. Another tester showed that: it is [bug 196](bug-196-status-one-after-a-twaps-self-trade.md).
