# Bug 1503: an unmounted store passes for an empty one if the disk remembers none of its files

**Status: open.** Found by reading, in the fix of [bug 1500](bug-1500-store-mounted-after-the-start.md).

All validators go back to empty disks, or to snapshots from before any file moved to the store. The mount point is still empty at the go-ahead, which is taken, and reverts the stored blocks.
By reading, so it is with a copy of a store that has all the files which the disk remembers, and not yet the later ones.

**Cause.** Such a validator sees just what it would after a power cut of a young network, whose store is truly empty.

**No fix was tried.** To refuse every empty store would make each young network give its store up. A mark in the store, written by a validator that is not in doubt, would tell an empty mount point, though not half a copy.

**Test.** `TestAnEmptyMountPointStopsAGoAheadOnAnEmptyDisk` is expected to fail.
