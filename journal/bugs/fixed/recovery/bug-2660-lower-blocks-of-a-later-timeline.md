# Bug 2660: an observer or a cold store with lower blocks of a later timeline stopped no go-ahead

**Status: fixed.** The rest of [bug 2500](bug-2500-a-go-ahead-on-a-given-up-backup.md). Found by reading, and then shown on simulated validators.

**How it showed.** After a rollback the chain confirmed a fill at a low height. Its validators lost their disks, and were given the backup with the highest block, which had been given up.
A running observer had the fill, and in another run the cold store had the later blocks. The go-aheads were taken with no `--give-up`.

**Cause.** Four places took the higher block for the later. An observer showed its commit only to a lower upstream. The sign guard kept only a height. The search read only the store's highest files, which were the given-up ones.
And an engine that was restored from an archive had no header of its newest block, so it could neither judge a header nor show one to a peer.

**The fix.** An observer on a restarted chain shows its commit to any upstream that is not current. A validator in doubt that is shown a block which gives its own up signs nothing, until a go-ahead names that height.
The search also reads the store's files that were begun after the validator's newest block, the last first. A restored engine takes its header from the archive.

**Not chosen.** To set the data aside, as for a peer's header, would let any stranger stop operators who mean to give the later timeline up. A mark in the store for each timeline would be one more format.

**What is left.** The record of signatures has room only for a height, so after a restart of the process such a go-ahead must be given again. The search goes by the dates in the files' names, and allows their writers' clocks a minute.

**Tests.** `TestAnObserverWithLowerBlocksOfALaterTimelineStopsAGoAhead` and `TestAStoreWithLowerBlocksOfALaterTimelineStopsAGoAhead`, which were seen to fail without the fix.
