# Bug 842: with its cold store down, a node fetched and gave no receipts

**Status: fixed.** The test of restores and the review of the design found it. The node also said "no such withdrawal" of a receipt that it had yet to fetch.

**The cause.** The backfill began by reading its oldest block, and began again whenever that failed. The API took any absent receipt for one that was never made.

**The fix.** That look is tried again every 5 s, and nothing waits for it. A search or a part of a rescue that needs the store rests by itself. `GetWithdrawal` says `catching_up` if the ledger has that number, or, when asked by ID, while any receipt is lacking.

**The cost.** A node that lacks a receipt for good never says "no such withdrawal" of an ID.

**The tests.** `TestANodeWhoseStoreIsDownFetchesAndServes`, `TestAReceiptThatWasMissedIsNotSaidNeverToHaveBeen`.
