# Bug 1650: `--wait spare` counted validators whose cold stores had lost files

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it showed.** Three of four validators said `Whole past: no`, since their stores had lost the same blocks. At the fourth, `--wait spare` exited with 0. Its disk was replaced, and with it went the last copy.

**Cause.** The bulletin's flag came from the backfill alone. The store's state entered only the node's own line.

**Fix.** Both use `Storage.LacksFiles`: files are lost, the last survey failed, or the store is no longer named. The bulletin's form is unchanged.

**Cost.** While over a third lack files, nobody is spare, so those must be mended without the wait. A validator of 0.2.0 does not say that it lacks any. A loss that nobody has yet found still counts for nothing. The node does not fetch the files again by itself: that is [bug 1655](../storage/bug-1655-lost-files-are-not-fetched.md).

**Test.** `TestAValidatorWhoseStoreLacksFilesMakesNoOtherSpare` in internal/node.
