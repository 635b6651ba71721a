# Bug 1615: a snapshot of a market's orders showed them after its settlement

**Status: fixed.** A lead from the third check of the record, found by reading and then shown by a test. It is what [bug 1265](../matching/bug-1265-depth-in-a-settlements-empty-blocks.md) left, in `StreamBookOrders` and `l4Book`.

**Cause.** A snapshot comes from a mirror, and not through the replica's check.

**Fix.** A subscription whose snapshot has orders, in a market that is settled at its height, is refused with `catching_up`.

**Cost.** It can be had only after the next block that is not empty.

**Test.** `TestASnapshotHasNoOrderOfAMarketThatWasSettledInAnEmptyBlock`.
