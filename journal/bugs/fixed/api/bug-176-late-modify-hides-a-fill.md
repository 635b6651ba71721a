# Bug 176: a late `modify` hid the order that filled from its cloid

**Status: fixed.**

## How it showed

A tester of the clients found it with no fault of a node. A quote filled, and its maker's `modify`, which kept the cloid, came too late.
`orderStatus` by that cloid then said `rejected`, with nothing filled, and so did the native `GetOrder`. A bot would place the order again. That breaks P89.

## Cause

The search by client ID gave the last order of that name to end. That was the modification's new order, which was never placed.

## Fix

If the last order of a name is a replacement that expired or was dropped before it could meet the book, the search goes on to the last that is not (`history/orders.go`).
It gives the replacement only if the history that is kept has no other. By its own ID the replacement is found as before.

No outcome says that an order was a replacement, so the matcher notes it in the terms beside the outcome (`Terms.IsVoidReplacement`).
A replacement that the book rejected after its cancel had worked is still the last of its name, and so is a new order that expired on its way.

## Cost

Such a question searches twice. If a gap, or the bound on a search, could hide an earlier order, it is now refused with `not_kept`.

The stored terms have one more bit, which an older binary cannot read. So the data folder's format is now 4. A folder of format 3 is used as it is and marked anew, after which an older binary refuses it.
Replacements that an older binary recorded lack the bit, and hide an earlier order as before. Blocks and headers are unchanged.

Peers also send each other these terms, so **all validators and observers must take this version together.** An older validator that fetches them stops with `malformed: 513 is above the limit of 511`.
Validators that changed version at different heights differ on the terms of the blocks between, and one that fetches those logs "a peer sent false history" of an honest peer.

## Tests

`TestALateModifyDoesNotHideTheOrderThatFilled` and `TestAModifyThatExpiredOnItsWayDoesNotHideTheOrderThatFilled` in `internal/serve/hlapi` fail without the fix. `TestDataOfThePriorFormatIsUsedAndMarkedAnew` in `internal/node` covers the marker. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

The first fix passed over only a replacement that was dropped with `order_closed`, and its developer doubted that this was enough. A second tester broke it on four real validators:
after a quote had filled, a `modify` whose `expiresAfter` passed on its way made both APIs call the cloid canceled or expired, 12 times in 12, by oid and by cloid.
That tester wrote the present fix, with which all 12 say `filled`.

A third tester ran that script again, and upgraded real validators. Four were stopped on format 3 and started on format 4. All listed the same past, but for one list that was refused with `catching_up`, and so did one that then replaced its disk.
Upgrades one at a time showed the two costs of mixed versions above, in two runs of two in which the older validator had to fetch the past. No list had a false row. The older binary refused a folder of format 4.
