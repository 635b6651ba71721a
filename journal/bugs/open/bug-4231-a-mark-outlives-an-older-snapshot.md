# Bug 4231: a second mark vouches for a snapshot after an older one has run

**Status: open.** Found by the second test of restores, on real validators. 76b2f28f has it too, and it is what is left of bug 3005.

**How it showed.** Operators had a snapshot from before they set `second_mark`, and one from their last stop. All went back to the first, gave go-aheads and traded. Then all returned to the second, and the chain went on by itself. 26 blocks lost their fills, with no timeline.

**Cause.** The older home has neither the setting nor the note that says where the mark is, so nothing empties the mark. It goes on naming the record of the newer snapshot.

**Why it is open.** By reasoning, no validator can tell. The older home cannot know of the device, and after the return every byte is as it was after a reboot, as in bug 3905. A note outside the home would be lost with a snapshot of the whole machine. Nothing was built.
The runbook now says to delete the mark's file whenever a snapshot or keys from before the setting are restored.

**Test.** `TestASecondMarkVouchesForNoSnapshotAfterAnOlderHomeHasSigned` is expected to fail.
