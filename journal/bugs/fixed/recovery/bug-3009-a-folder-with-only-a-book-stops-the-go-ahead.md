# Bug 3009: after `restore --archive`, the printed go-ahead was refused

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** The restore set the old book aside. The search took that folder for a copy that was still being unpacked, and no flag helped.

**Cause.** It called every folder without an engine or an archive unread.

**The fix.** A copy that has another store, and neither of those, holds no block. The search and the backfill pass over it. A store that is a link to nothing now counts as unread, where it was passed over if the other store could be read.

**Test.** `TestNoRestoreSplicesTwoTimelinesOrLosesABlockUnnamed`, which was seen to fail without the fix.
