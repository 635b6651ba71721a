# Bug 2667: after the loss of every disk, the empty book of the genesis held up the true one for 5 s

**Status: fixed.** Found by the storm's `ruin`, as a breach of P40. With its first fault after block 560 it showed in three bouts of three.

**Cause.** What a third of the power offers is fetched alone for 5 s, since an honest donor has it. Wiped validators offer the snapshot of the genesis, so that was tried. Nobody had the batches since, and the one true snapshot waited.

**The fix.** Only a donor that has a book gives its offer weight. The others' are still tried, beside the survivor's.

**On real validators.** The storm ran `--schedule ruin --seed 2522 --observers 1 --sync-after 16 --delay 10 --seconds 200`, changed to wait for block 560, once before the fix and once after, on four busy cores.
From its first question to its book, one wiped validator took 6.3 and 5.6 s before, and 0.8, 0.9 and 1.1 s after. The first run broke P40 three times, with waits of 18 to 23 s.
The second passed. Its longest wait was 15.9 s, and three were over 15 s only by the storm's own time over go-aheads. No payment was lost after a restart in it.

**Test.** `TestTheSnapshotOfThoseWithNoBookDoesNotHoldUpASurvivors`, which was seen to fail without the fix.
