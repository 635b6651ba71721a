# Bug 4234: a backup with a damaged volume was called verified

**Status: fixed.** Found by the second test of restores, on real validators. 76b2f28f has it too.

**How it showed.** One byte was changed in a volume, and 13 of 36 places went unseen. The restored validator stopped with `damaged_data` when that volume was due to move to its cold store, and again at each start.

**Cause.** The check read only the values to which the databases refer. A move sums the whole file.

**The fix.** The check holds every volume that can move, in the archive and in the history, to its trailer, by the move's own code.

**What it cost.** The check reads those volumes once more. That was not timed.

**Test.** `TestTheCheckFindsDamageInBytesOfAVolumeToWhichNothingRefers`, which was seen to fail without the fix.
