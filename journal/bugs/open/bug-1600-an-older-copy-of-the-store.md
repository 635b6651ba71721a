# Bug 1600: an older copy of the cold store passes for the store

**Status: open.** It is what the fix of [bug 1503](../fixed/recovery/bug-1503-a-store-that-no-disk-remembers.md) leaves.

All validators have gone back, and a go-ahead is taken beside a folder that is not the whole store. It reverts the blocks that only the whole store has. The folder must have all of these:

- every file that the validator's disk remembers, and no block above its newest;
- the mark, or else some file of blocks beside a disk that does not remember a mark.

That is an old backup of the store, or a copy under way that took the mark before the later files. It is also a bare mount point that a validator has used as its store, as one does that gets a new disk or a new `location` while the mount is missing.

**No fix covers it.** Take a network whose power fails for good at block 100, and one that ran on to block 200 and whose disks and store were put back to block 100. Every byte that a validator can read is the same in both, whatever the store's format,
and the first may have been down for just as long. So a rule that lets the first go on lets the second, and one that refuses both makes every go-ahead give the store up. That is why a go-ahead is an operator's word.

A list of the files, written again after each upload, would tell some of the copies that are under way: those that take the list first. It would not tell one that began before the later files were stored.
Nodes that share a store would write over each other's lists, and a bucket may forbid writing a name twice. It was not built.

**It is no longer silent.** From protocol 4 every such go-ahead begins [a timeline](../../decisions/recovery/timelines.md), so clients that had proved the reverted blocks stop with `rolled_back`, and the bridge waits for its custodian.
`TestARollbackIsToldToClientsAndEndsAtEveryNode` has go-aheads that know nothing of the blocks which they revert.

**Test.** `TestACopyOfTheStoreThatHasOnlyItsMarkStopsAGoAhead` is expected to fail.
