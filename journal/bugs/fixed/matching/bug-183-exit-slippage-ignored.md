# Bug 183: `--exit-slippage` was ignored on an order with no exits

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and a test confirmed it. `halyard order sell 0.01 BTC --stop 60000 --exit-slippage 5%` armed a stop with a limit 1% from its trigger. In a fast market it would miss where its owner meant it to fill.

## Cause

A plain stop takes `--slippage`, and nothing checked that `--exit-slippage` had an exit to apply to.

## Fix

The command refuses the flag on an order with no exits, and names the right one.

## Cost

A script that passed the flag to no effect now fails, and sends nothing.

## Tests

`TestExitsOfAnOrderAndOfAPosition` in `cmd/halyard` has a line that fails without the fix.

## Attempts to break the fix

A second tester read the fix, and saw its test fail with the fix undone. Nothing was found, and nothing else was tried.
