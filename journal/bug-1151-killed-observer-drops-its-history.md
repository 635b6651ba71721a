# Bug 1151: a pruning observer that is killed, and is down for long, sets its history aside

**Status: open.** The test of the fixes to the past found it. The fix of bug 838 caused it. That fix stays, since it ended a wrong answer, and nothing is deleted here.

**How it showed.** It had listed 255 fills, and afterwards listed 77. The rest lay in `history-aside-1`, from which no step brings them back. 4c3007b0 kept all.

**Cause.** After a kill the index is a few blocks ahead of the archive. A validator's engine replays those, but an observer jumps at once. The block that would confirm the index is then older than `keep_blocks`, and is never fetched.

**A fix to try.** None has been tried. Store no progress above the archive's saved height, or fetch that one header whatever `keep_blocks` is.

**The expected failure** is `TestASoundIndexOutlastsAKillAndALongAbsence`.
