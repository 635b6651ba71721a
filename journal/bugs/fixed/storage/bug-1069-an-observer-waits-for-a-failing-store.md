# Bug 1069: a new observer cannot start while its upstream's cold store fails

**Status: fixed.** The test of the operator's tools found it. The observer stayed at block 0 for as long as the store was down.

**Cause.** It fetched a ledger only after it had applied an old block, or had been told that the block was not kept. For a block in a failing store, an upstream says "not here yet".

**Fix.** That answer counts like "not kept" once every upstream has failed twice, if the one that gives it claims to be over 32 blocks ahead. The ledger proves its own height.

**Options.** To jump whenever no block comes from an upstream that is far ahead would also cost the book after a cut-off, when one stale connection times out.

**Cost.** Such an observer fetches the book again, though the store might have been back in a moment.

**Shown by** `TestAnObserverAsksForTheLedgerIfItsNextBlockIsInAFailingStore`.
