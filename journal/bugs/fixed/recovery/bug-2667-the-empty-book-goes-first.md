# Bug 2667: after the loss of every disk, the empty book of the genesis held up the true one for 5 s

**Status: fixed.** Found by the storm's `ruin`, as a breach of P40. With its first fault after block 560 it showed in three bouts of three.

**Cause.** What a third of the power offers is fetched alone for 5 s, since an honest donor has it. Wiped validators offer the snapshot of the genesis, so that was tried. Nobody had the batches since, and the one true snapshot waited.

**The fix.** Only a donor that has a book gives its offer weight. The others' are still tried, beside the survivor's.

**Test.** `TestTheSnapshotOfThoseWithNoBookDoesNotHoldUpASurvivors`, which was seen to fail without the fix.
