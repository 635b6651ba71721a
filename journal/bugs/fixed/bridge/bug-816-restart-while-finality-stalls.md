# Bug 816: a program that restarts while finality stalls guards nothing

**Status: fixed.** Found by the test of the bridge. A forged batch paid out 900.

**Cause.** The latest block was read only after a finalized one, or with one in memory.

**Fix.** Each has a loop of its own, and only attesting and settling deposits needs the finalized one. See [the guard's design](../../../decisions/bridge/guard-fails-closed.md).

**Cost.** With no finalized state, each look reads the contract's whole queue, at two calls for each 1,000 payments.

**Test.** `TestTheGuardLocksByTheContractsClock`.
