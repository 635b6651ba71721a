# Bug 2780: among over 330 validators, a stream of refusals was answered `catching_up`

**Status: fixed.** Found by reading. No release had it.

**Cause.** Polls for which only refusals wait were put 6 ms apart for each validator. A question waits 2 s, and a genesis may have 1,024 validators.
So the poll began after the question had given up, and a current validator sent its client away.

**The fix.** That gap is at most 0.5 s, unless the usual one is longer. Nothing changes below 85 validators.

**Test.** `TestAStreamOfRefusalsIsConfirmedInTheLargestNetworks`, which was seen to fail without the fix.
