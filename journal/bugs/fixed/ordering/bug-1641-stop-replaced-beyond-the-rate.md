# Bug 1641: a replacement beyond the message rate removed a stop, and placed none

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the fourth check of the record.

**How it showed.** A bot's quotes and cancels took it beyond its rate in the blocks, though the node had received them all. It then moved its stop by a replacement.
The old stop was `cancelled (replaced)`, the new one `dropped (rate_limited)`, and the position had none (P58).

**The cause.** A guard was spared only by a replacement that was stale or expired. One beyond the rate ran its cancel first.

**The fix.** If a replacement's or a modification's ID is beyond the rate, a guard stays, and the envelope is noted as unheeded. That covers a guard that an earlier link has listed in the same block.
A copy spares it too: the book already tells an ID that was used beyond the rate from one within it, or else calls it stale.

**Not chosen.** A mark for each such replacement, as for an unseen order. Only the rate bounds marks, so an account beyond it would run out of them.

**Elsewhere.** A replacement that is split, late, voided or from an unnoted wallet already spares a guard. One whose new order fails its own tests, such as the band or the limit of open orders,
still ends the old one, as the guide says. A cancel by client ID beyond the rate was [bug 1691](../matching/bug-1691-cancel-by-name-ends-a-stop.md).

**The cost.** If a cancel of the new order overtakes it beyond the rate, the old guard stays, and needs a cancel of its own.

**The tests.** `TestAReplacementBeyondTheRateLeavesItsStop`, and the book's model.
