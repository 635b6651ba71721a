# Bug 1141: a restart just before a payment is due locks the bridge

**Status: fixed.** Found by the test of the bridge's fixes.

A program with 60 distant validators, restarted 18 s before an honest withdrawal was due, locked the contract. The fix of 816, 818 and 917 brought this; no release had it.

**Cause.** The guard gives a proof half of the time that is left. The loop that got proofs first asked every validator in turn for the next withdrawal, which does not exist.

**Fix.** Queued withdrawals are proved in a loop of their own, and so are queued refunds. A least time for a proof was rejected: it would let a forged payment fall due.
A program whose first validators hang still locked: that is [bug 1232](bug-1232-hanging-validators-cause-a-lock.md).

**Cost.** Two loops may ask for the same proof.

**Test.** `TestARestartJustBeforeAPaymentIsDueCausesNoLock` in lab/crossing. The loop for refunds has no test of its own.
