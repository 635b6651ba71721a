# Bug 1040: a stop that is replaced every few seconds never gets past its hold

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by reading, in the test of matching and money.

**How it showed.** A due stop was replaced in each block, and never met a bid that was 2% from the index and within its limit.

**The cause.** The time at which a trigger fell due went by its arrival, which a replacement has anew.

**The fix.** A replacement on the same side of the same market keeps that time, if it is due in its own block. A reopening of the book still holds every trigger.

**The cost.** None.

**The tests.** `TestAStopThatIsReplacedOftenGetsPastItsHold`. Random blocks find it too: `TestEdgesAgreeWithModel`.
