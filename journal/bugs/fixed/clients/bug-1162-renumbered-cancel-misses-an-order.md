# Bug 1162: a cancel of all is done, and an order that was sent before it rests

**Status: fixed.**

The test of the fixes to cancels and clients found it. A bot whose clock was 7 s ahead sent an order and a cancel of all while its link was down. Then the clock was put right.

**Cause.** The client signed the cancel again under a lower ID, to spare later orders. That ID was below the earlier order's too.

**Fix.** Both clients stop offering the orders that the new ID would miss, cancel them by ID, and send the cancel of many anew.
Its ticket ends with `no_outcome`, since no one outcome speaks for all of that. Only failing the ticket would have left the resting orders uncancelled.

**Cost.** A cancel for each such order, and a ticket that proves nothing.

**Tests.** `TestACancelOfAllFromAFastClockStillRemovesEarlierOrders`, and its namesake in `outbox.test.ts`.
