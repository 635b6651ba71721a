# Bug 820: a few refused sends stop a program's payments

**Status: fixed.** Found by the test of custody. After 5 s of rate limits, nothing was posted until a restart.

**Cause.** Each attempt added a quarter to the fee, whether or not the node took it, and the reserve for a lock was priced at that fee.

**Fix.** The sender remembers no fee. It bids over the transaction that the node shows at the nonce, if there is one. The reserve is priced at the going fee.

**Test.** `TestARefusedSendChangesNoFee`.
