# Bug 1231: a brief pause of the token returns withdrawals that wait for the cap

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

Withdrawals that had waited over a dispute period for the cap went back to their accounts at the first claim in a pause. They lost their place and their fee.

**Cause.** The second dispute period, which was meant to outlast a pause, counts from the due time and not from the first refusal. A refusal of everyone was taken for a refusal of the payee.

**Fix.** A claim first rehearses a transfer from the contract to itself. If the token refuses that, no refusal returns anything. The program asks the same, so that with an older contract it does not claim past the head of the queue.
To store the first refusal's time was rejected: it takes a transaction that closes nothing, and two brief pauses would pass for one long one.

**Cost.** About 11,000 gas for each claim. With a token that forbids paying oneself, a blocked payee's withdrawal waits. A contract that is already deployed still returns what is claimed in a pause and has room, and no money is lost by that.

**Tests.** "a pause of the token returns none…" in contracts/test, and `TestInAPauseOfTheTokenTheProgramReturnsNothingThatWaitsForTheCap`.
