# Bug 1922: an edit ends the order that it cannot change

**Status: fixed.** The race needs protocol 4. Found by trying the screen as a new user would.

| How it showed | Cause | Fix |
|---|---|---|
| A size of 0.05 edited to 5 ended the order and its exits, and the dialog said only "The order has ended." | A block runs a replacement's cancel first, and Edit checked no margin | Edit checks margin with all the account's orders on that side, the band, post-only and cancel-only blocks, with the index 0.1% either way |
| With those checks, the same happened if the book or the index moved before the block, or a busy validator carried only the cancel | The same | Edit sends a replacement that [keeps its old order](../../../decisions/matching/edits.md) unless it trades or rests |
| Any edit of a reduce-only order gave "Envelope is malformed" after 30 s | It was sent as a move, which a reduce-only order cannot be | It is not held to what is left |

The race was first called a stated limit. That was wrong: it only needed a new rule.

Until a network begins protocol 4, the dialog says what has ended, and offers the old order again with its exits.

**Tests.** The first three of `web/test/orders.spec.ts`. The second forces the race on real validators, and failed while the screen sent a move.
`edit-under-protocol-3.spec.ts` has the earlier protocol. The decision lists the tests of the rule.
