# Bug 3006: after a rollback a refunded deposit, or a given-up return, was credited

**Status: fixed.** Found by the test of custody, on real processes.

**How it showed.** A deposit of $400 to the payer's own API wallet was refunded. A rollback gave up the wallet's approval, the custodians voided the batches as the runbook said, and the programs credited the $400 too.
In the second case a withdrawal of $400 had been returned, and the rollback gave up both. The programs credited the return again, so an account of $1,000 had $1,400.

**Cause.** A program decided what to attest from the ledger alone, and the ledger can go back.

**Fix.** It asks the contract first. A deposit that has a refund, queued or closed, is attested only for the refund account. The audit of settled deposits now takes up such a deposit too, so that its number is used before anyone brings an old attestation.
A return is attested for its account only once a reckoning of the present timeline has found it due. [The decision](../../../decisions/bridge/after-a-rollback.md) has the design.

**Cost.** One more call to the contract for each step that vets deposits. A return waits for the next reckoning, a quarter of a turn.

**What stays.** Attestations never expire, so a trader who has kept one can bring it in the moments after the restart. That is listed as a loss, and the programs lock.

**Tests.** `TestADepositThatWasRefundedIsNotCreditedAfterARollback`, `TestTheReturnOfAGivenUpWithdrawalIsCreditedOnlyIfThatIsMadeAgain`, `TestARefundedDepositThatAnOldAttestationCreditsIsListed` and `TestThroughRollbacksAtRandomPointsTheContractLacksOnlyWhatIsListed`.
