# Bug 1602: a validator could sign at a height without having kept the commit before it

**Status: fixed.** The review of the promises found by reading that [bug 166](bug-166-recorded-precommit-kept-back.md)'s file was not synced. Nor was it written for a block that was replayed after a kill.

After either, the loss of `data/` could take the only commit of a block, and a running quorum would wait for an absent validator. No fill was at risk.

**Cause.** The file was written after the block had been applied, outside a replay only, and was left to the kernel.

**Fix.** It is written and synced before the app gets the block, in a replay too. Every signature at the next height comes after that.

**Cost.** One more `fdatasync` for each block, between its commit and its fills, also while a validator catches up. It was measured only [with the other fixes](../../../runs/measurements/cost-of-the-fixes.md).

**Test.** `TestACommitIsKeptBeforeItsBlockIsAppliedOrReplayed`. It shows the order and the replay. No test cuts the power under this file, which is written by the same call as the record.
