# Bug 4313: the window shed a crash that blocks were carrying

**Status: fixed.** Found by the work on speed, in `crash-with-liars.toml` on 16 machines.

**How it showed.** In the falls 3% were refused, with no failed round and two cores idle.

**Cause.** The window took the book's speed from the share of time that it spent matching. That counted lost matches and liquidations against the orders, and was read at its highest. And it allowed 2 to 2.8 s of the flow, where a few slow blocks in a row need 3 to 4.

**The fix.** The speed is work over time, and a book with speed to spare gets up to 4 s. [The decision](../../../decisions/ordering/a-window-with-slack.md) has the model and the cost.

**Tests.** `TestACrashThatBlocksCanCarryIsNotShed`, `TestLostTurnsInAnOverloadDoNotBreedLongerWaits`, `TestASlowBookShedsNothingWhileMostAreAtEase` and `TestTheWindowStaysOpenWhenTheLoadEnds` were each seen to fail without their rule. `TestTheBooksSpeedCountsLiquidationsAndNoCancelOnlyBlock` holds what is measured.
