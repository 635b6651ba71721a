# Bug 1292: an outage of over 30 s leaves a trailing stop doubled

**Status: fixed.** It takes protocol 3.

The test of clients found it. The fix of bug 1163 walked back through a chain's tickets, and the client forgets those after the nonce window. So the stop from before the outage stayed beside the newest, and both fired.

**Cause and fix.** Those of [bug 1290](bug-1290-replacement-of-an-unseen-order.md). The old stop stays, and the bot is told that its replacement was dropped.

**Test.** `TestAStopIsNeitherDoubledNorLostByAReplacementThatOvertakes`. The tester's case has exactly one stop, which fires.
