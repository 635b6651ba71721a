# Bug 3013: a program that was late for a restart never signed again

**Status: fixed.** Found by the test of custody, on real processes.

**How it showed.** A restart gave up nothing, and three programs paid a withdrawal. The fourth started after that, and refused the timeline for good. With read-only folders, all four did.

**Cause.** A program accepted a timeline only if the contract's last withdrawal was in a kept block, and only once it had written that down.

**Fix.** There is no acceptance any more. To sign the ledger's proved withdrawals is safe on any timeline, since [the reckoning](../../../decisions/bridge/after-a-rollback.md) deals with the numbers that were used before.
A program saves its newest timeline only so that no liar can lead it back, and goes on if it cannot write.

**Tests.** `TestTheBridgeGoesOnWithARestartedLedgerAndIsNeverLedBack` and `TestEachRelationToTheSavedPlaceHasItsAnswer`.
