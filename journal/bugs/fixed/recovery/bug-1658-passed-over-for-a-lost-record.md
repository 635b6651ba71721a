# Bug 1658: what was passed over while a store had lost a block's record was never fetched

**Status: fixed.** A lead from the fourth test of the operator's tools, found by reading. It did not show on real nodes in five runs, and was then shown by a unit test.

**How it showed.** A node had the blocks but not yet their outcomes and finished orders, and its store lacked a file of those blocks. The file was put back. The node never fetched the rest, and called its backfill finished.

**Cause.** Nothing can be checked without the record, so the search passed over the height, and later noted it on the disk as sought.

**Fix.** The backfill remembers the lowest such height. The disk's notes stay below it, and the searches go back there once the store lacks nothing.

**Cost.** While a file stays lost, each start looks again at every later height. A node that passed over heights before this fix does not go back.

**Tests.** `TestWhatWasPassedOverForALostRecordIsFetchedOnceThatIsBack` and `TestTheDiskDoesNotCallAHeightWithALostRecordSought` in internal/catchup/backfill.
