# Bug 834: a shrink is `done`, and its order fills at its full size

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the clients.

**How it showed.** A bracket's entry of 0.1 BTC was shrunk to 0.01 in its own block, and later filled 0.1.

**The cause.** A shrink that came ahead of its order was answered at once. When the order proved to be protected or fill-or-kill, the shrink was ignored.

**The fix.** If the order is in the same block, the shrink is refused, as it would be a block later, and the order stays. If it comes in a later block, `done` has been said, so the order is cancelled on arrival.
I weighed shrinking a stop in its place. But an armed order takes its size from its signed evidence, an exit of a whole position has none, and voters hold a TWAP and a fill-or-kill to theirs.

**The cost.** A stop that its own shrink overtakes by a block is never armed. Its first outcome says `cancelled`.

**The tests.** `TestAShrinkThatIsDoneHoldsAnOrderThatCannotBeShrunk`. Random blocks find it too: `TestEdgesAgreeWithModel`.
