# Bug 4287: in a halt, a shrink that named the wrong market took effect

**Status: fixed.** The second test of the bridge and the command found it. The fix of bug 4130 caused it.

## How it showed

In a halt, `halyard shrink ID 0.05 ETH` on an order of 0.1 BTC left 0.005 BTC. If the halt outlasted the timeout, the command exited with 3, and did not say that the market had gone unchecked.

## Cause

A shrink is signed in lots, and names no market. No node would list open orders in a halt, so the command sent first and checked afterwards.

## Fix

The command sends no shrink that it has not checked. An order's market never changes, so any book that has the order can tell. `GetOpenOrders` now has the field `unconfirmed`, as `GetCharters` has, and the command asks with it first. Only a current book may say that the order is not open.

A warning would have left the wrong size in place. To refuse every shrink in a halt would have brought bug 4130 back.

## What it cost

In a halt the command refuses to shrink an order that no block has taken, or any order if the nodes are of an earlier release, which ignore the field. It then points to `halyard cancel`, which needs no market.

## Tests

`TestWhatACancelOrAShrinkNeedsIsKnownInAHalt` used to require that the check gave up in a halt. It now requires that the right market passes, and that a wrong market and an unknown order are refused.
That test fails if the node ignores the field. On four real validators, with two of them stopped, the tester's shrink is now refused, and one that names the right market still takes effect.
