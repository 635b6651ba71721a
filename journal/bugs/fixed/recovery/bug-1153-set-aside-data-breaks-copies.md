# Bug 1153: what a mounted store has set aside breaks the manual's copy and restore

**Status: fixed.** The test of the fixes to the past found it. The fixes of bugs 868 and 1072 had caused it together.

**How it showed.** A copy could not be restored, with "Cannot hard link". After a restore from another, `damaged-*/archive` led nowhere, and no further copy could be made.

**Cause.** Such a store keeps its old files in `aside-*` within itself, and `damaged-*` links to them. So `tar -h` met each file twice, and a restore moved them from under the link.

**Fix.** The copy leaves out `aside-*`, whose files it has through the link. The restores leave it in place.

**Cost.** None.

**Test.** `TestTheGuideCopiesAndRestoresAroundWhatAStoreHasSetAside` fails without the fix.
