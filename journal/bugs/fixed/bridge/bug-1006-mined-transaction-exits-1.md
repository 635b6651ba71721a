# Bug 1006: a bridge's command exits with 1 although its transaction is mined

**Status: fixed.** Found by the test of clients and connectors. After a gateway's 504, `bridge order send` exited with 1, and the contract was unlocked.

**Cause.** Only `bridge deposit` knew that a send which fails may have arrived.

**Fix.** The sender first asks whether the node has the transaction. It marks any other failure after signing as in doubt, with the hash, but a revert or a want of ether. Every command exits with 3 for that.
`bridge lock` goes on watching and sending instead.

**Test.** `TestALostAnswerIsNotReportedAsNothingDone`.
