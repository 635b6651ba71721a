# Bug 1290: an order that filled in full is replaced, and the trader buys twice

**Status: fixed.** It takes protocol 3.

The test of clients found it. A bot moved one bid each second through an outage of 7 s, in which the bid filled. The first links went stale, a later one was placed, and it filled too.

**Cause.** The book took a replacement of an unknown, recent ID for one that had overtaken its order, and placed it with no condition. But that ID may be a replacement itself.
Bugs [1008](../clients/bug-1008-lost-replacement-leaves-old-order.md), [1161](bug-1161-refused-replacement-leaves-two-quotes.md), [1163](bug-1163-short-halt-doubles-a-stop.md),
[1291](bug-1291-moved-entry-loses-its-stop.md) and [1292](bug-1292-long-outage-doubles-a-stop.md) have the same cause. The clients had been tidying up after it.

**Fix.** One rule, in `match/unseen.go`: a replacement is placed only in the place of an order that the book has seen. Any other is dropped with the new reason `order_unseen`.
It is not `order_closed`, from which a bot would conclude that it has no stop, and place a second.

- Its cancel waits for the old order and spares a guard, as that of a late replacement already did. A copy of it spares the guard too.
- Links that share a block run in their order, by whichever lanes they came.
- A cancel that was carried alone no longer counts as having ended an unseen order.
- The clients' walk back through a chain is deleted. They send a validator the earlier links that it may lack, so that a failover breaks no chain.
  When one does break, they cancel the lost link of a quote, and so the quote before it. A guard stays.

This also takes the harm out of [bug 253](../ordering/bug-253-held-envelope-is-overtaken.md) for replacements: one that overtakes by a block is dropped. Envelopes can still overtake.

**Other options.**

- A rule in the clients alone, by which a lost link takes its successors with it. It protects no other program, and cannot stop validators from reordering. Nor can a client prove that a link failed for 30 s, where the book says so in one block.
- To end the unseen order at once, as before, and only drop the new one. That order's own cancel would still run on its arrival, and remove a stop with nothing in its place.
- To keep the replacement in the book until its order comes. That is new state in every checkpoint. It was not built.

**Cost.** A bot that never reads its outcomes stops quoting, or trailing its stop, once a link is lost. It already did once a link had filled.
A bracket's entry cannot be moved in the block that places it. A network of protocol 2 has the fault until its decree, and there the clients no longer remove a doubled stop.

**Tests.** `unseen_test.go`, the model, and `TestReplacementsInAnyOrderWholeOrSplit`, which now forbids two open links after any block.
`TestAReplacementTakesTheUnreadLinksBeforeItToAnotherValidator`, `TestABrokenChainLosesItsOldQuoteAndKeepsItsOldStop` and their namesakes in `outbox.test.ts`. The tester's case buys 0.1.
