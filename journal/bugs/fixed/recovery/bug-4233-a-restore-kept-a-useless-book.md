# Bug 4233: a restore over a damaged store kept a useless book

**Status: fixed.** Found by the second test of restores, on real validators. The fix of bug 3001 caused it.

**How it showed.** A lone validator with a damaged archive was given an observer's backup. The restore set its blocks aside and kept its book, which was of block 1,091, beside a ledger of block 134. All 91 resting orders were lost.

**Cause.** The plan took the backup's book only if the node's own blocks were older, or had forked. It went by the height of the very stores that it was setting aside.

**The fix.** A validator whose blocks are set aside takes the backup's book. Its own is set aside with them, and is not deleted.

**Test.** `TestARestoreThatSetsAValidatorsBlocksAsideTakesTheBackupsBook`, which was seen to fail without the fix.
