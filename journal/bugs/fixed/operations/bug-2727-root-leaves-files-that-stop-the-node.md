# Bug 2727: commands that root ran left files that stopped the node

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes, with each node under a user of its own. No release had it.

**How it showed.** The manual has root run the commands. After a restore, a second look at the stopped node, as by `halyard restore --check`, left `data/archive/ledger/LOCK` owned by root. Each start then failed with "permission denied". With a umask of 077, a restore onto an empty disk did the same with `data/LOCK`.

**Cause.** A backup has no lock files, and Pebble makes one even to read.

**Fix.** A database that is only read takes its lock only if the file exists. The data folder's lock is made readable whatever the umask.

**Test.** `TestReadingADatabaseMakesNoLockFile` and `TestTheLockThatRootLeavesCanBeTakenWhateverItsUmask`, which failed before the fix.
