# Bug 808: a restore from a copy of a running validator drops every resting order

**Status: open.** It is fixed in part. The test of restores saw it in 8 tries of 9, with a copy whose parts were 45 or 90 blocks apart, as the only disk left.

**The cause.** If the book was copied after the ledger, its checkpoint was ahead and was thrown away, though its anchor and batches led to that ledger. If it was copied before, the batches of the last blocks are in no file.

**What was done.** When too few books are left, a validator with none makes a copy of its own anchor, and checks it like a peer's (`booksync/owncopy.go`). It promises a copy meanwhile, so that no reset comes first. That also saves a book whose checkpoint alone is damaged.

**What is left** is a book that is older than its ledger, which was 6 of the 8, and one whose anchor is newer. Blocks do not hold the cancels of the missing batches, so any order that was kept might fill after its committed cancel. To go back to the book's height would revert fills.
The archive's outcomes do name what those blocks ended. A reset that keeps the orders which they did not touch would be a change of protocol, and was not tried. The manual has operators stop the node or take an atomic snapshot.

**The tests.** `TestTheLastBookIsRebuiltFromItsOwnAnchor`, and the expected failure `TestACopyWhoseBookIsOlderThanItsLedgerKeepsSomeOrders`.
