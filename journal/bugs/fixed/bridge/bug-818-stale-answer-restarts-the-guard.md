# Bug 818: one stale answer restarts the guard's clock

**Status: fixed.** Found by the test of custody. With one answer in twenty from a stopped backend, a forged batch was never locked.

**Cause.** The guard timed a suspect from when it first saw it, and forgot each one that the newest answer lacked.

**Fix.** A block that is older than the last one read is a failure. And the deadline comes from the payment's own due time, so that forgetting cannot move it past that. See [the guard's design](../../../decisions/bridge/guard-fails-closed.md).

**Test.** `TestTheGuardLocksByTheContractsClock`.
