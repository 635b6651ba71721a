# Bug 1613: one validator's history could hide a refund that a forged batch left out

**Status: fixed.** A lead from the second test of the bridge's fixes, found by reading and then shown on a real program.

**Cause.** `auditRefunds` read the refund account's history at one validator, once in a run. One that had pruned it, or lied, ended the audit.

**Fix.** It reads that history at all validators, and suspects whatever any of them lists. A suspect counts only once a block proves its credit, as before. The audit is repeated until half of them have finished.

**Cost.** One reading of that history at each validator after a start. One that hangs delays the audit by two minutes, or four if there is a suspect.

**Test.** `TestAValidatorThatHidesARefusedDepositDoesNotHideItsMissingRefund` in lab/crossing.
