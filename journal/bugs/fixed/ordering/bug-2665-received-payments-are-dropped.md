# Bug 2665: a healthy validator dropped payments that it had called received

**Status: fixed.** Found by the storm's `ruin`, as a breach of P81, and traced in the record of a second run.

**How it showed.** All lost their disks, and three validators fetched a recent ledger. In the next 6 s they called 16 payments, deposits and other account actions received, which never had an outcome. No money moved wrongly.

**Cause.** Each had begun a run of its lane before its state sync, and another after it. Both followed the same committed run, so they were a fork, and the first cut picked the earlier. The writer then began a third run, and carried only the cancels again.
Any validator that starts twice before a block has read its lane could do that. The first guess, that they had waited in the queue for over 5 s, was wrong for this run. But the queue did drop an account action for that, or if blocks became cancel-only while it waited.

**The fix.** Orders are dropped in both places since a cancel may have overtaken them. Nothing can overtake an account action. So an envelope that has only those is carried again, and however long it has waited.

**What is left.** A validator that crashes, or itself fetches a recent ledger, still loses those that no peer has. "Received" promises no more.

**Tests.** `TestAPaymentOutlivesTheRunThatLostAFork` and `TestAPaymentThatWasTakenIsCarriedHoweverLongItWaits`, which were seen to fail without the fix.
