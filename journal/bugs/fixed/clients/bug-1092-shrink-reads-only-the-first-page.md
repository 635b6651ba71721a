# Bug 1092: `shrink` can read a size in another market's lots

**Status: fixed.**

The test of the shipped clients found it by reading.

**Cause.** To check the market that it was given, the command looked for the order among the account's first 1,000 alone.

**Fix.** It asks for the one order from that ID on, which is also cheaper.

**Test.** `TestAShrinkFindsTheMarketOfAnOrderBeyondTheFirstPage`.
