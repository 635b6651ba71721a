# Bug 1662: a repeated send's "insufficient funds" was taken for proof that nothing was sent

**Status: fixed.** A tester's lead, shown with a mock of an EVM node and not on a real chain.

A node takes a transaction, and its answer is lost. The repeat is refused for want of funds, which the first attempt may have spent, and the node does not show the transaction. `bridge deposit` then exited with 1, against P99.

**Cause.** `Sender.Submit` took that refusal as final, and could not see that `Node.Do` had repeated the request.

**Fix.** A refusal records whether it answers a repeat. If so, the transaction is in doubt, and the command exits with 3.

**Cost.** A wallet that truly lacks ether gets 3 if the node was also busy.

**Test.** `TestAWantOfFundsProvesNothingAfterAnEarlierAttempt`.
