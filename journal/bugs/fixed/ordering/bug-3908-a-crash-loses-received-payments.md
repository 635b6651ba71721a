# Bug 3908: a crash lost payments that were called received

**Status: fixed.** Found by the check of clients' records, after the storm had seen it.

**How it showed.** One validator was killed three times, and kept its disk. Five of 60 payments that it had called received never had an outcome.

**Cause.** The receipt came when the payment was in the process's memory.

**The fix.** An account action is called received only once a block has taken it, at validators and observers. After 1.25 s the answer is `unknown_outcome`, and the action is still carried. Floors would have been a little quicker, but a halt can make a payment too old for the block that reads it. Nothing more is written or synced. A decree is answered at once as before, since it may be sent when no validator has a book.

**Cost.** A payment's receipt takes as long as its block. A validator with no book answers `unknown_outcome`. So does any in a halt. A cancel in one envelope with an account action waits as long.

**Tests.** `TestAPaymentIsNotCalledReceivedUntilItIsAssured` and `TestAnObserverAsksAboutAPaymentAsAboutACancel` were seen to fail without the fix. `TestAPaymentIsAssuredOnlyByItsBlock` holds the lane's part, and the lab's checker now fails a received payment with no outcome. The script that found it now passes, and so does its control.
