# Bug 4373: a validator called orders shed that it was only holding back

**Status: fixed.** The test of faults on real processes found it. [The fix of bug 3041](bug-3041-a-dropped-order-blocks-cancels.md) caused it, and it was never released.

**How it showed.** Two validators of four were paused for 2 to 3 s. Envelopes with a cancel and an order, each sent once, were answered `placements_shed`, and in about half of the cases the order then rested. That breaks P23.

**Cause.** If the cancels were assured and the orders were in no lane yet, the gate said `placements_shed`, to tell the trader that the cancels were safe. But orders that wait may still be placed. [Bug 4371](bug-4371-shed-though-it-still-waits.md) was the same mistake at an observer.

**The fix.** The trader is told the orders' fate as it is: `unknown_outcome` while they wait, and `placements_shed` once they are dropped.

**Cost.** Such a trader is no longer told that its cancels are safe, and so sends them again.

**Test.** `TestOrdersBesideAnAssuredCancelAreCalledShedOnlyOnceTheyAreDropped`.
