# Bug 4131: with one healthy endpoint, a client that was long away hears no more outcomes

**Status: open.** The test of the clients and connectors found it on real processes.

**How it shows.** A bot lists three nodes, and two are down. It is cut off for longer than `keep_outcomes`, which is an hour by default. Afterwards its orders rest, but no ticket ends or fails.

**Cause.** The session waits for the first block that it missed. It passes over that only once over a third of all endpoints say `not_kept`, and dead ones never do.

**What was weighed.** To count only the endpoints that answer would let one liar turn outcomes into `no_outcome` while the others are down, which `TestOneLiarOfFourCannotHaveOutcomesMarkedLostWhileTheOthersAreDown` forbids.
New tickets could be followed from the present while the old ones wait. A tracker takes each block once and in order, so that needs a second one. It has not been built.

**Test.** `TestNewTicketsEndThoughOnlyOneEndpointOfThreeIsUpAndLacksOldBlocks` is the expected failure.
