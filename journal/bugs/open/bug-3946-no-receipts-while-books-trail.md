# Bug 3946: cancels get no early receipt while over f books trail

**Status: open.** A review of the project's own record found it.

**How it shows.** If more than f books trail by three blocks and a second, a cancel has no receipt until its block commits. Until then no promise keeps a taker from passing it.

**The cause.** A validator whose book trails parks the batches that come, to spare its cores, and claims none of them.

**What was tried.** [Bug 2400](../fixed/ordering/bug-2400-one-slow-block-stopped-receipts.md) raised the lag at which parking begins. Verifying whenever receipts need it was not tried, since a slow host in a bare quorum might then never catch up.

**The test.** `TestACancelGetsItsReceiptWhileOverAThirdOfTheBooksTrail` is the expected failure, with three books of seven behind.
