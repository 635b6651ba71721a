# Bug 68: every TWAP was starved, and wash trades shut out ordinary takers

**Status: fixed.**

## How it showed

It was found by our reviews of the rules of money and of the project's own records.

Eight fill-or-kill stops and 2,049 bids, sent once with $11,000 on deposit, used all of every block's steps, and no slice traded. Wash trades for $6 a block
left no room for a slice or for anybody's ordinary order.

## Cause

A fill-or-kill trigger that met 2,048 orders stayed armed, to do the same in each block. Slices had only the steps that stops left. Placements kept no room for slices, or for each other.

## Fix

- A trigger is no longer stopped at 2,048 orders (bug 63), so such a fill-or-kill reaches its end.
- Slices have 4,096 steps of their own, shared by equity. Placements and stops each leave a quarter of the room for trades if a slice is due.
- A twelfth of the placements' room is reserved, by equity, for the accounts that are likely to take (`match/share.go`).

[The rules](../../../../internal/core/match/doc.go) give the price of each delay that is left. Those prices are worked out from the bounds, and were not measured.
A taker's share is small, 384 to 512 trades for all together, so a small account among rich takers can still find none.

## Cost

A full block can have up to 512 fewer trades of the 11,234 that are sure to fit, and a quarter fewer for placements while a slice is due. A block may take 4,096 more steps.
Funding ignores the sample after a block that ends with room for 3,744 trades or fewer, where it was 2,808. Each block makes one more pass over its placements.
With this and the other changes to the rules of money, `BenchmarkFollow/300k` took 296 ms a block where it took 285 ms. That is one run of each, side by side on a busy machine.

## Tests

`TestAPoorerThiefCannotKeepEveryTWAPFromTrading`, `TestWashTradesLeaveRoomForASlice`, `TestWashTradesLeaveRoomForAnOrdinaryTaker`, `TestStopsThatUseEveryStepDoNotDelayASlice`, and the model.

## Attempts to break the fix

The code was read for a way to spend another account's reserve, by a fill-or-kill that is rolled back or by makers that cannot fill. None was found. A rich taker's share held in the full block of `TestTinyOrdersInAFullBlock`.
