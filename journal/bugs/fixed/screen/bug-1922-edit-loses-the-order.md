# Bug 1922: an edit ends the order that it cannot change

**Status: a stated limit.** Both faults are fixed, but for the race below. Found by trying the screen as a new user would.

| How it showed | Cause | Fix |
|---|---|---|
| A size of 0.05 edited to 5 ended the order and its exits, and the dialog said only "The order has ended." | A block runs a replacement's cancel first, and Edit checked no margin | Edit checks margin with all the account's orders on that side, the band, post-only and cancel-only blocks, with the index 0.1% either way |
| Any edit of a reduce-only order gave "Envelope is malformed" after 30 s | It was sent as a move, which a reduce-only order cannot be | It is a plain replacement |

**What is left.** The book or the index can move between the check and the block, and a busy validator may carry only the cancel. The dialog then says what has ended, and offers the old order again
with its exits. Only its place in the queue is lost.

To close that gap, the matcher would need an option under which a replacement's cancel runs at its turn among the placements, and only if the new order passes its checks.
That moves a cancel out of the phase of cancels, and was not taken into protocol 4. Placing the new order first and cancelling afterwards was rejected: both could fill.

**Tests.** The first three of `web/test/orders.spec.ts`.
