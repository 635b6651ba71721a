# Bug 1008: a replacement that is lost and then overtaken leaves the old order open

**Status: fixed.**

The test of clients and connectors found it. A rests. B replaces A, and its validator is killed after `received`. C replaces B. A and C then both stayed open, and both filled.

**Cause.** C ended B before any block had read B. That gave B's ticket an outcome, so the outbox dropped it, and B's cancel of A never ran. A replacement that expired on its way did the same.

**Fix.** In both clients, a replacement that ends unread *owes its cancel* until a block ends the old order. If that is the client's own plain quote, the client cancels it at once.
Any other may be a protected order, so the replacement itself goes on being sent until it is stale, and the book decides. Its cancel runs under a used ID, and its order cannot be placed.

**Other options.** Holding C back until B has an outcome would close the short time in which A and C are both open. It would also let a maker move a quote only once a block.

**Cost.** One more cancel, or up to two more offers, for such a replacement.

**Tests.** `TestAReplacementThatEndsOnItsWayStillRemovesTheOldOrder`, and its namesake in `outbox.test.ts`.
