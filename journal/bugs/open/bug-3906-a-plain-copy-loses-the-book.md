# Bug 3906: a plain copy of a running node can lose every resting order

**Status: open.** A review of the project's own record found it.

**How it shows.** Every disk is lost, and the only backup was made by `cp` or `tar` while its node ran. The book is then reset. Traders are told, and no fill is lost. Release a55afadd kept the orders in most such cases.

**The cause.** The copy can read the batches before a block is made, and the block afterwards. The book cannot follow that block.

**What was tried.** Twins of the log cured most of it, and were removed because they stalled cloud disks: see [bug 808](../fixed/recovery/bug-808-a-torn-copy-drops-the-book.md). `halyard backup`, a stopped node's copy and an atomic snapshot keep the book. Keeping the newest batches in the engine's database was not built, since it writes them twice.

**Why no layout can fix it.** A plain copy reads each file once, in an order and at a pace that the node does not choose. Let it read all files that hold the book or batches, then wait while blocks are made, and then read those that hold the blocks and the ledger. It has a ledger whose orders and cancels are in none of its files.
So the file with a block must also have every batch since the oldest book that the copy may have read, and that may be of any age. The other ways out change what is restored. The copy has no older ledger to go back to. And an older book beside the newer ledger would bring back orders whose cancels have committed, which is worse than a reset that traders are told of.

**The test.** `TestACopyWhoseBookIsOlderThanItsLedgerKeepsSomeOrders` is the expected failure. It runs the search for a book at a node that lacks the last block's batches, and copies no files.
