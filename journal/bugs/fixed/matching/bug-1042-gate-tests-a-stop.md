# Bug 1042: the gate refuses a stop for margin

**Status: fixed.** The fix needs no protocol. Found by reading, in the test of the trading core.

**How it showed.** A stop that a block would arm got `insufficient_margin`. The manual says that a trigger is tested when it fills or rests.

**The cause.** `admitFunding` lacked the exception that `CheckOrder` has.

**The fix.** It has it.

**The cost.** None.

**The tests.** `TestAGateDoesNotTestAStopForMargin`.
