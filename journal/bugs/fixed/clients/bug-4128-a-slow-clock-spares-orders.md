# Bug 4128: from a slow clock, a cancel of all spared orders and said that it was done

**Status: fixed.** The test of the clients and connectors found it on real processes.

**How it showed.** With a clock 10 s slow, `halyard cancel --all` exited with 0, and an order that another machine had placed 2 s before then filled. `deadman 5s` fired at once, and reached nothing.

**Cause.** IDs and deadlines came from the machine's clock alone, though the client had just proved a block with a later time.

**Fix.** Both clients count on from their newest proved block, and use that time whenever it is over a second ahead of the machine's. `Now` gives it, and the command and `KeepQuotesAlive` count their deadlines from it.

**What stays.** The corrected time trails by a block's way to the client, and an error of under a second is left alone. Another machine's orders of that last moment are spared.

**Tests.** `TestACancelOfAllFromASlowClockReachesTheOrdersOfTheNewestBlock` failed before the fix. `TestOnlyASlowClockIsCorrected` and its twin in TypeScript hold the rule. The tester's case passes, with its control.
`TestTicketsEndByWhatHeadersProve` ages its tickets by a block that is a minute ahead, and the client now rightly signs its cancel again then. That cancel is therefore sent before the orders, which it must spare, and ends as before.
