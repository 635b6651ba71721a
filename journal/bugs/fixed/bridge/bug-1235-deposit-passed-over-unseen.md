# Bug 1235: a deposit that a forged batch passes over is lost if no program sees that

**Status: fixed.** Found by reading, in the fix of the guard.

A batch signed with stolen hot keys settled a deposit that was neither credited nor refunded, and became final while no program ran. No program ever looked at that deposit. A refund could be left out in the same way.

**Cause.** A program began after the last deposit that a final batch had settled.

**Fix.** Each run goes back once through all settled deposits, newest first, and asks whether the ledger has credited them. That needs no history. It also compares the refund account's history with the contract's refunds.
What it finds joins the other deposits, and so is credited, or makes the guard lock. A change of era no longer moves the program's place forward either.

An old credit may have no proof left, so a false "not credited" would cause a lock. A poll of seven validators is therefore not enough, and over half of all must say so.

**Cost.** One call for 32 deposits, four times a turn: a million take 26 hours. A refund that was left out is found only while validators keep its history.

**Tests.** `TestADepositThatAFinalBatchPassedOverIsCredited` and `TestARefundThatAFinalBatchLeftOutIsMade`.
