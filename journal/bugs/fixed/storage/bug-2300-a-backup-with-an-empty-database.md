# Bug 2300: a verified backup could have a database that does not open

**Status: fixed.** Found by the adversary's scenario `stores`, in about its fiftieth seed.

**How it showed.** A validator lost power while it was starting, started again, and gave a backup. `halyard backup` said that it was verified. A restore refused it: the ledger's database had a manifest of no bytes.

**Cause.** Pebble's checkpoint copies as much of the manifest as its writer has written since the database was opened. An opening begins that writer with the flush of the old log.
The power cut had come after one opening's flush and before its new log. So the next found no log, flushed nothing, and had no writer until its first memtable filled. The backup's own check compares hashes, which were right.

**A wrong guess.** That an empty log is enough. Pebble flushes an empty one too, and the first test passed without the fix.

**The fix.** A database is flushed before its checkpoint. That costs a backup one memtable's write for each database.

**What is left.** `halyard backup` still checks only hashes. `halyard restore --check` opens the stores.

**Test.** `TestACheckpointOfADatabaseThatOpenedWithNoLogIsWhole`, which was seen to fail without the fix.
