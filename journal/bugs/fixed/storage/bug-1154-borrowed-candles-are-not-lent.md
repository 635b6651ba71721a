# Bug 1154: a new disk could not get candles that all its peers had

**Status: fixed.** The test of the fixes to the past found it. It is what the fix of bug 908 left.

**How it showed.** Validators had different `keep_blocks`, and got new disks in turn. The last got no candle for its hole, and warned that no peer had them.

**The cause.** Its hole ended within a minute that its peers held only as a borrowed whole. They could not split that, and refused the whole loan. An hour whose minutes the peers have pruned did the same, which the test of the operator's tools showed to take only one new disk.

**The fix.** If the exact span is refused, the node asks for the whole minutes or hours at its ends, as far as its own newest block. It takes off the sums that it has of those already, and adds the rest.
It does not widen over damage, or over minutes that it has pruned or has only as hours, since it could not tell its own part there.

**The cost.** One more question for a span that is refused.

**The tests.** `TestBorrowedCandlesAreLentToAPeerWithAnotherHole`, `TestAHoleMayEndInAnHourWhoseMinutesThePeersHavePruned`.
