# Bug 1701: a restore after a start on an empty disk stopped go-aheads

**Status: fixed.** Found by the test of the fixes to stores. The fix of [bug 1664](bug-1664-empty-replaced-archive.md) covered only a disk on which the validator had never started.

**How it showed.** All validators lost their disks, were started, and were then given a copy. Every go-ahead was refused, since `data/replaced-*` or `data/earlier-*` "cannot be checked, and may hold later blocks".

**Cause.** What the restore had set aside had databases, at block 0. A copy that showed no block counted as unchecked.

**Fix.** Such a folder counts as checked if its archive and its engine are each absent, empty, or open strictly and have no block.
To trust the usual way of opening a copy would not do: it drops what follows damage to a log, and puts an empty database in the place of one that does not open, so a damaged copy can seem to be at block 0.
A folder of any other name still has to show a block, since it may be an unfinished copy.

**Cost.** A validator in doubt opens such a folder twice when it starts.

**Test.** `TestWhatARestoreSetsAsideStopsAGoAheadOnlyIfItMayHoldABlock` in internal/node.
