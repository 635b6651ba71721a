# Bug 1664: an archive that was restored onto an empty disk stopped go-aheads

**Status: fixed.** The fourth test of the operator's tools saw it once.

**Cause.** The steps move the old archive to `data/replaced-*/archive` even if there is none. That empty folder counted as a copy, and a copy that shows no block "may hold later blocks", so a go-ahead was refused until it was moved away.

**Fix.** A `replaced-*` folder with an empty archive and no engine is no copy. An empty folder of any other name still is, since it may be a mount that is missing.
To remove the folder in the steps would not do: it is how the validator notices the restore.

**Cost.** None.

**Test.** `TestAnArchiveRestoredOntoAnEmptyDiskLeavesNoCopy` tests the list of copies. No test gives a go-ahead after such a restore.
