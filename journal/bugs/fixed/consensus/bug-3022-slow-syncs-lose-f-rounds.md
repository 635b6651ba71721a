# Bug 3022: when syncs became slow, a height lost over f rounds

**Status: fixed.** The review of the design found it on real processes.

**How it showed.** Every sync began to take 400 ms. Ten validators had no block for 19 s, and more validators waited longer.

**Cause.** A later round has no head start, and its timeout stayed at 350 ms until f rounds had failed.

**Fix.** A validator waits at least a quarter longer than it needed to sign its own last two votes, and to hear a quorum leave the round before. See [the design](../../../decisions/consensus/timeouts-that-measure.md).

**Cost.** While disks are slow, a silent proposer is waited for longer, up to `propose_timeout`. On quick disks nothing changes.

**Tests.** The adversary's `onset` on 13 validators. Before the fix, three of its four seeds with slow disks lost 4, 7 and 4 honest turns in one height. After it none of twelve seeds lost over two.
The tester's case passes with its control. No round was lost in it, and the longest gap was 2.9 s.
