# Bug 2722: a restore of keys removed a running signer's record

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes. No release had it.

**How it showed.** `halyard restore --keys --yes` on the home of a running remote signer said "Restored.", and its record of signatures was gone.

**Cause.** The command knew a running program by the lock on its data, and a signer has no data.

**Fix.** It takes the record's own lock, as `halyard recover --forget` does.

**Test.** `TestARestoreOfKeysLeavesARunningSignersRecord`, which failed before the fix.
