# Bug 4374: with one healthy endpoint that prunes early, tickets wait for up to 50 minutes

**Status: open.** It is what [the fix of bug 4131](../fixed/clients/bug-4131-one-healthy-endpoint.md) leaves. That fix had replaced this expected failure with a looser test, which a review of the changed tests found.

**How it shows.** A bot lists three nodes, and two are down. The third has a `keep_outcomes` of under 50 minutes, and the bot is cut off for longer than that. Its orders then rest, but no ticket ends until the blocks that it missed are 50 minutes old.

**Cause.** One node's word passes over no newer block, or a liar could turn fresh outcomes into `no_outcome` while the others are down.

**What is left to try.** New tickets could be followed from the present while the old ones wait. That needs a second tracker, which must share cancels and replacements with the first. It has not been built.

**Test.** `TestNewTicketsEndThoughOnlyOneEndpointOfThreeIsUpAndLacksRecentBlocks` is the expected failure.
