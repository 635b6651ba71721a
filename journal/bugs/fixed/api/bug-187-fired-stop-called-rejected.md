# Bug 187: a stop that had fired was called `rejected`

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and another showed it on four validators. A stop was armed, fired, and found no liquidity.
Hyperliquid's API listed it as `rejected`, which tells a bot that the order was never taken. [Its page](../../../../docs/api/hyperliquid-answers.md) says that an order which might have rested first is `canceled`.

## Cause

The API knew the reasons that can end a resting order, but not those that can end an armed one as it fires.

## Fix

An order with a trigger is `canceled` if it was dropped for one of those (`dropsOfFired` in `hlapi/orders.go`). Halyard's `reason` is beside it, as before.
The fix of [bug 205](bug-205-crumb-called-rejected.md) has since replaced these lists.

## Cost

None.

## Tests

`TestAStopThatFiredAndFoundNoLiquidityIsCanceled` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and the stop was `canceled`.

## Attempts to break the fix

The tester's script ran on four validators, and the stop was `canceled`. The reasons that the matcher gives a fired trigger were read against the two lists, and none was found missing. The test fails with the fix undone.
