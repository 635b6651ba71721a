# Bug 176: a late `modify` hid the order that filled from its cloid

**Status: fixed.**

## How it showed

A tester of the clients found it with no fault of a node. A quote filled, and its maker's `modify`, which kept the cloid, came too late.
`orderStatus` by that cloid then said `rejected`, with nothing filled, and so did the native `GetOrder`. A bot would place the order again. That breaks P89.

## Cause

The search by client ID gave the last order of that name to end. That was the modification's new order, which was never placed.

## Fix

If the last order of a name is a replacement that was dropped with `order_closed`, the search goes on to the last that is not (`history/orders.go`).
It gives the replacement only if the history that is kept has no other. By its own ID the replacement is found as before.

A replacement that expired on its way, or was rejected after its cancel had worked, is still the last of its name.

## Cost

Such a question searches twice. If a gap, or the bound on a search, could hide an earlier order, it is now refused with `not_kept`.

## Tests

`TestALateModifyDoesNotHideTheOrderThatFilled` in `internal/hlapi` fails without the fix. The tester's script was run again, and found the promise kept.
