# Bug 1691: beyond the message rate, a cancel of another client ID left a position with no stop

**Status: fixed.** The fix is part of protocol 3. Found by the test of the fixes to rules. It is what was left of [bug 1641](../ordering/bug-1641-stop-replaced-beyond-the-rate.md).

**How it showed.** A bot cancelled by client ID in one market, and moved its stop in another. In the block in which it reached its rate, the old stop was `replaced` and the new one `cancelled` (P58).

**The cause.** Only the rate bounds marks, so such a cancel left a mark for everything. The replacement's own ID was within the rate, so its cancel ran, and then that mark ended its order.

**The fix.** Until its block ends, the cancel is remembered by name, and reaches only that name. Then one mark, `AnyName`, stands for all such cancels, and reaches every earlier order that has a client ID.
So a replacement can tell in its turn whether that mark will end its order. If so, and its old order is a guard, it is dropped with `rate_limited` and the guard stays. The mark outlasts every copy of it.

**Not chosen.** Sparing the new order would let through one that the cancel did name. Running a block's cancels by name before its replacements would change the order of all its cancels.

**The cost.** A map of such cancels for the length of a block. While the mark lasts, a guard also stays if its replacement's order was really cancelled on the way, and needs a cancel of its own.
A new order with a client ID that replaces nothing is still `cancelled` by the mark, even a stop.

**The tests.** `TestACancelByClientIDBeyondTheRateLeavesAPositionItsStop`, and the book's model.
