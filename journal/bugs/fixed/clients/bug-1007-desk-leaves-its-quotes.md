# Bug 1007: at Ctrl-C the example desk keeps its quotes alive for 10 s, and exits without cancelling them

**Status: fixed.**

The test of clients and connectors found it, with an account too small for the desk's rate. The desk exited with 760 quotes open.

**Cause.** Before it cancels, the desk compares its orders with a validator's. That waited for refused quotes, whose tickets take 30 s to end, and used up the time that the cancel shared with it.

**Fix.** The comparison gives up at the first quote that has no receipt, and the cancel has a time limit of its own. So such a desk compares no books.

**Test.** `TestTheExampleDeskCancelsItsQuotesThoughSomeWereRefused`.
