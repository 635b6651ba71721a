# Bug 912: a lying proposer can leave out a received cancel on which no witness insists

**Status: fixed.**

**How it showed.** The review of known bugs found it in the page on liars, while the limitations said that it could not happen. No run has shown it.

**The cause.** Witnesses insist only on a lane's quota, and not on a lane that has just restarted. A validator called a cancel received however much was ahead of it.

**The fix.** [Such a cancel is not called received](../../../decisions/ordering/assured-cancels.md) until blocks have brought it within the quota. After 1.25 s the trader is told to try another validator as well.
A funded flood of one lane therefore makes that validator doubt its cancels.

**What is not this bug.** Liars with turns in a row can still publish takers both ways, and read only the winner. That taker arrived in time, so the 1.25 s hold. It is the option of [liars that keep a block](../../../../docs/internals/attacks.md#lies-that-gain-something), and stays.

**Tests.** `TestACancelBeyondTheQuotaIsAssuredOnlyOnceBlocksHaveMadeRoom` and `TestNoCancelIsAssuredUntilABlockHasReadThisRun`.
