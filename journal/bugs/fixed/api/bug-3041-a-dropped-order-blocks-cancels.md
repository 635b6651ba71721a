# Bug 3041: a dropped order's answer was held for 330 s

**Status: fixed.** Found by the test of stock bots.

**How it showed.** A validator that was cut off for 8 s dropped an order that it had never passed on, and held the answer until no block could take it. The stock client sends a wallet's requests one at a time, so it could cancel nothing meanwhile, and its bid filled far from the index.

**Cause.** The queue dropped the order and told nobody.

**The fix.** Every drop goes through `Queue.drop`, and `Queue.Fate` tells of it. A held answer waits for that first, and says `overloaded` at once. An order is dropped when its 5 s are up, even if the lane is stuck. Native receipts and early acknowledgements wait for the order to enter a lane. See [the decision](../../../decisions/ordering/one-way-in-one-way-out.md).

**Cost.** An order that still waits after 1.25 s is answered `unknown_outcome`, where it was called received. An observer cannot take an upstream's word for a drop, so it still holds the answer until no block can take the order.

**Tests.** `TestAnOrderThatItsValidatorDropsIsAnsweredAtOnce`, `TestAnOrderIsCalledReceivedOnlyOnceItIsInALane` and `TestAnOrderIsDroppedOnTimeThoughTheLaneIsStuck`. They use `Fate`, so they cannot be built without the fix. The script that found it now passes, and so does its control.
