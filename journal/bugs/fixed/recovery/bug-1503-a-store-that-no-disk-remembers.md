# Bug 1503: an unmounted store passed for an empty one if the disk remembered none of its files

**Status: fixed.** Found by reading, in the fix of [bug 1500](bug-1500-store-mounted-after-the-start.md).

All validators went back to empty disks, or to snapshots from before any file moved to the store. The mount point was still empty at the go-ahead, which was taken, and reverted the stored blocks.

**Cause.** Such a validator saw just what it would after a power cut of a young network, whose store is truly empty.

**Fix.** A validator that has not gone back writes the file `blocks/mark` to its store, and notes that in `data/marked-store`. A store counts as read only if it lists the mark.
Files of blocks stand in for it if the disk has no such note, so a store of 4c3007b0 works. The mark sorts after every volume, so a copy in the order of names lacks it until it has them all.

| Option | Why not |
|---|---|
| Refuse every empty store | Each young network would have to give its store up after a power cut |
| Mark at every start | One restart without the mount would mark the bare mount point. So a location is marked again only if it gives the files that have moved |
| Mark whenever the record is trusted | A validator that has lost `data/` alone trusts its record, and has lost its note |
| Take an unmarked store at block 0 | That is the case of the empty disks |

**Cost.** One small file, and one more listing for each search. An empty store that was never marked needs `--give-up-store`, and its validator does not follow its peers' go-aheads.
That is so at a founding that takes go-aheads, and if 4c3007b0 had stored nothing and the new binary first starts in doubt. A young node whose store is down now warns of that.

**What is left.** [Bug 1600](../../open/bug-1600-an-older-copy-of-the-store.md).

**Tests.** `TestAnEmptyMountPointStopsAGoAheadOnAnEmptyDisk` was the expected failure. Also `TestAYoungNetworksEmptyStoreStopsNoGoAhead`, `TestARestartBesideABareMountPointDoesNotMarkIt`,
`TestAValidatorThatHasLostItsBlocksMarksNothing` and `TestAStoreWithFilesNeedsTheMarkOnlyIfTheDiskRemembersIt`.
