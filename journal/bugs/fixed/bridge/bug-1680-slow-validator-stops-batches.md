# Bug 1680: one slow validator stopped the bridge's batches

**Status: fixed.** Found by the third test of the bridge's fixes. It came from the fix of [bug 1611](bug-1611-batch-before-a-reading.md), and is in no release.

**How it showed.** `turn` was 1 s, a withdrawal came every 0.7 s, and one validator of four answered 1.7 s late. In two runs of three, none of 98 withdrawals was batched in 70 s. No money was lost. With the default turn, batches went on.

**Cause.** A reading of the backing waits for its slowest validator, so withdrawals become ready in lumps, at a different time in each program.
A peer with fewer than the poster could not sign. One with more would not, since it counted three turns from the proof, and those had passed before the withdrawal was ready.

**Fix.** A withdrawal is late three turns and 30 s after it became ready. So every peer that is ahead of the poster signs, and the programs that are furthest behind can post. What may go in a batch has not changed.

| Option | Why not |
|---|---|
| Allow for the length of the signer's own reading | A validator may be slow for some programs only. The quick ones would still refuse the slow ones' batches |
| End a reading without its stragglers | Liars answer first, and would have more of the median |

**Cost.** A stranger's short batches can put a withdrawal off for 30 s and one reading more than before ([bug 919](bug-919-stranger-holds-up-the-bridge.md)).
A poster that is ahead of too many peers still loses its turn. Programs that are over 30 s and three turns apart would still refuse each other, until withdrawals pause or 160 wait.

**Test.** `TestTheBatchOfAProgramWhoseReadingsAreSlowIsSignedForAWhile`.
