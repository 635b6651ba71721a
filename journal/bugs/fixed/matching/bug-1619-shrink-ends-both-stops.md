# Bug 1619: a shrink that overtakes a stop's replacement ends both stops

**Status: fixed.** The test of protocol 3 saw it once. The fix of [bug 834](bug-834-shrink-called-done.md) brought it, in protocol 3 only, so no release had it. Every outcome was reported truly.

**How it showed.** A trader replaces a stop, and shrinks the new one without waiting. In that order the shrink is refused, since a stop cannot be shrunk. If it comes a block earlier, it is `done`. The replacement then ended the old stop, and was cancelled on arrival.
So a validator that held the replacement back could remove a stop, but only of a trader who had sent such a shrink.

**The cause.** `replace` ran its cancel before `shrinkOnArrival` found that the new order could not be placed.

**The fix.** A replacement or modification of fixed size that a shrink has overtaken counts as too late, like an expired one. So it spares a guard that is open, listed in the same block or on its way, and ends any other order.
Its envelope is noted as unheeded, so that block earns it no receipt. Its outcome is still `cancelled`. One that would take an entry's place has a fixed size too.
A copy gets the same answer, since the book remembers the shrink until the copy is stale.

**Not chosen.** To compare the shrink with what a move has left. That falls as the old order fills, so a later copy could have ended the order that the first had spared.

**Elsewhere.** A plain order that is shrunk below the least value is cancelled in either order of arrival, so its old order ends as the trader asked.
A shrink under a used or old ID is a cancel of the new order, and the guide says that the replacement's cancel then stands.

**The cost.** The old stop can fill more than the shrink asked, as it can when its replacement expires. A move of a guard is now cancelled by any such shrink below its signed size, even one above what is left.

**The tests.** `TestAShrinkThatOvertakesAStopsReplacementLeavesAStop`, `TestAReplacementThatAShrinkUndoesEndsOnlyAnUnprotectedOrder` and the book's model.
