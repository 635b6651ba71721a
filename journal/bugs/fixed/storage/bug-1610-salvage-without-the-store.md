# Bug 1610: an index that was salvaged while its cold store was down kept a gap, and said `Whole past: yes`

**Status: fixed.** A lead from the fixes to the past, found by reading and then shown by a test. Answers named the gap, so none was wrong but the status.

**Cause.** After a salvage a stream is rewound to the damaged time. That is refused while the store does not give every block, and only memory knew that it was due. A kill between the salvage and the rewind had the same effect.

**Fix.** The salvaged index holds the time from which each stream is to be rewound, until that is done. Meanwhile the index follows new blocks, counts as mending, and reads the needed blocks from the store. Once it has read them all, it is rewound.
If a file is lost, `Whole past` says that instead, and `--wait ready` does not wait for it.

**Rejected.** To delete the entries at once, and leave an ordinary hole: a store that has lost a file could not give them back.

**Cost.** One read of the store a second while it waits. History is `trailing` while it indexes those blocks again, as after any salvage. The index has a new key, which 0.2.0 ignores.

**Test.** `TestASalvageWhileTheStoreIsDownIsFinishedWhenItIsBack`.
