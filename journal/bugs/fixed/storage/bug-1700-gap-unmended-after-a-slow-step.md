# Bug 1700: after one slow step, a gap in the history was never mended

**Status: fixed.** Found by the test of the fixes to stores. It came with the fix of [bug 1652](bug-1652-mending-holds-up-new-fills.md).

**How it showed.** An index was rebuilt while its bucket, at 100 ms a request, lacked two files. 70 s after they were put back, 65 trades were still a `missed` gap, and `status` said `Whole past: yes`. Blocks came more often than every 250 ms. A restart mended it.

**Cause.** After a slow step, the next was left to a pause between blocks. If that step had also found nothing to mend, the pause had to last 250 ms, and none did. Only a step ends either state.

**Fix.** A stream that could mend no hole takes its next step after a new block, once its rest is over, however slow the last step was.

**Cost.** While a slow store lacks the blocks of a gap, a new block can wait for one step. A rest of nine times its length follows each such step in vain.

**Test.** `TestAGapIsMendedBetweenBlocksAfterASlowStepInVain` in internal/store/history. It sets the state that such a step leaves.
