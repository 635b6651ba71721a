# Bug 1294: a cancel of all that is signed after the clock was put back misses the client's own orders

**Status: fixed.**

The test of clients found it. An order rested, the clock went back by 8 s, and a cancel of all was `done`. The order then filled. A mass quote left its old ladder likewise.

**Cause.** The cancel had the lower ID. The fix of bug 1162 looked only at cancels that were signed before the step.

**Fix.** One rule in both clients replaces that fix's special case. Whenever a cancel of many gets a fresh ID, the earlier orders with higher IDs are cancelled by ID.
Its ticket is `done` only if they have all ended by its block, and otherwise ends with `no_outcome`. For a mass quote only quotes count: the earlier fix would have cancelled the market's stops too.

**Cost.** None until the clock steps back.

**Tests.** `TestACancelOfManyAfterTheClockIsPutBackRemovesEarlierOrders`, and its namesake in `outbox.test.ts`.
