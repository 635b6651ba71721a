# Bug 1246: one liar hides a passed-over deposit from the check of settled deposits

**Status: fixed.** Found by the test of the bridge's fixes.

A forged batch settled an uncredited deposit while no program ran. A program started with its own validator down and a liar next in `validators`. It neither credited the deposit nor logged it.

**Cause.** `neverCredited` believed the first validator that answered "credited", and the check never returns to a number.

**Fix.** Every validator is asked. A number is passed only if half of them call it credited; without that, or a majority against, it is asked about again.

**Cost.** Each step of the check sends its 128 questions to every validator instead of one, and waits up to five seconds for one that hangs. It stands still while over half are down.

**Lead.** By reading, `auditRefunds` takes one validator's history, once, so a liar may hide a refund that a forged batch left out. That has been neither shown nor changed.

**Test.** `TestOneLiarHidesNoUncreditedDepositFromTheAudit` in internal/bridge.
