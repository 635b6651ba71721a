# Bug 188: the command exited with 1 after a position's stop had removed the trader's own order

**Status: fixed.**

## How it showed

A tester of the fixes of [bug 156](bug-156-status-one-after-a-self-trade.md) and [bug 167](../api/bug-167-stop-called-armed.md) found it on four validators, with no fault.
`halyard order sell all BTC --stop P` placed a stop that fired at once, and met only the trader's own bid. The block dropped both.
The command said nothing of the bid, and exited with 1, in two tries of two. This broke P99. With no such bid, 1 is right.

## Cause

The exits of a position are sent by other code than an order is, and that did not look for self-trades.

## Fix

If all such exits fail with nothing filled, the command makes the same check as for an order. It names each order that was removed, and exits with 4.

## Cost

Exits that fail take one more request.

## Tests

`TestAnExitThatRemovedTheTradersOwnQuoteDoesNotExitWithOne` in `cmd/halyard` fails without the fix. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

The tester's script ran on four validators, and each of its six cases gave the right status. The test fails with the fix undone.
The check that it shares with other orders missed a TWAP's middle slices: that is [bug 196](bug-196-status-one-after-a-twaps-self-trade.md).
