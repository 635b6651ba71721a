# Bug 196: the command exited with 1 after a TWAP had removed the trader's own order

**Status: fixed.**

## How it showed

A tester of the fix of [bug 156](bug-156-status-one-after-a-self-trade.md) suspected it, and another showed it on four validators, with no fault.
`halyard twap --wait` filled nothing, but one of its middle slices met the trader's own bid, which was dropped.
The command said nothing of the bid, and exited with 1, in two tries of two. This broke P99. With a bid below the TWAP's limit, 1 is right.

## Cause

The command looked for self-trades only in the blocks of the order's first and last outcomes. A slice that fills nothing has no outcome.

## Fix

It reads every block from the first outcome to the last (`checkSelfTrades` in `cli/trader/order.go`), for any order.
If it cannot read them all in 10 s, it says that an order may have been removed, and exits with 4, or since [bug 1663](bug-1663-status-four-in-doubt.md) with 3.

## Cost

An order that is awaited with `--wait`, and is dropped with nothing filled, takes up to 10 s more. After a long wait it may give 4 although nothing was done.
So does one in whose lifetime another order of the account had a self-trade, since an outcome does not name the taker.

## Tests

`TestATWAPThatRemovedTheTradersOwnQuoteDoesNotExitWithOne` in `cmd/halyard` fails without the fix. The tester's script was run again, and gave 4 twice, and 1 for its control.

## Attempts to break the fix

Another tester read the fix, and saw its test fail when only the first and last blocks count. On real nodes the script again gave 4 twice, and 1 for its control.
