# Bug 837: a validator whose lane is cut off calls cancels received

**Status: fixed.**

**How it showed.** The check of the promises cut one validator's links for orders, and left those for votes. After 30 s it still said `received`, and a taker filled the quote 20 s later. Observers passed such receipts on.

**The cause.** The gate doubted a cancel only if the engine was out of touch or the lane was new.

**The fix.** [A cancel is received only once f+1 validators hold it](../../../decisions/ordering/assured-cancels.md), which also has the options and the cost. Doubting a lane that blocks leave behind would have left the first 5 s of each cut.

**Tests.** `TestACancelIsAssuredOnceMoreHoldItThanCanFail`, `TestCancelsThatAreNotAssuredAreCarriedButNotCalledReceived`, `TestACancelThatIsNotAssuredIsInDoubtByEveryWayIn`,
`TestAnObserverAsksUntilItsUpstreamSaysThatACancelIsAssured`, and the storm's schedule `races`.
