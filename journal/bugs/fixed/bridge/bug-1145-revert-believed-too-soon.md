# Bug 1145: a command believes a revert that is not final

**Status: fixed.** Found by the test of the bridge's fixes.

`bridge deposit` exited with 1 on a revert. A reorganisation then made the deposit. The last release has it too.

**Cause.** `finalReceipt` passed on a revert before it had compared blocks.

**Fix.** It waits for a failed receipt to be final, like any other. That also covers `bridge order send`.

**Cost.** A mined revert is reported only at finality.

**Test.** `TestARevertThatIsUndoneIsNotReported` in lab/crossing.
