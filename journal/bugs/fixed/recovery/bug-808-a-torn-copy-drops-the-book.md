# Bug 808: a restore from a copy of a running validator drops every resting order

**Status: fixed.** [`halyard backup`](../../../decisions/recovery/backup-and-restore.md) takes a consistent copy of a running node, and the twins are gone. A plain copy of a running node's folders is a stated limit, for the reason below, and `halyard restore` says so before it replaces anything.

The rest of this entry is as it stood before that. The test of restores saw it in 8 tries of 9, with a copy whose parts were 45 or 90 blocks apart, as the only disk left.

**The cause.** A book can follow a block only with its batches, and those lay in another folder than the blocks.

| The book was copied | What was missing | The fix |
|---|---|---|
| Before the blocks, in 6 of the 8 | The batches of the last blocks | Each folder that has blocks also has the newest batches, written before the vote (`cutlog/twins.go`). A start takes from there what the book lacks |
| After them | Nothing, but its checkpoint was ahead and was thrown away | A validator with no book makes a copy of its own anchor, and checks it like a peer's (`booksync/owncopy.go`) |
| After them, and after a new anchor | Any book as old as the ledger | The anchor before is kept until the next is due. A book that is rebuilt replaces an anchor from the blocks that were given up |

The case had no script, so one was written: four real validators trade, one's folders are copied 45 or 90 blocks apart while it runs, and every disk is then lost.
The first twins were named `cuts`, and were made at the start. With `cp -a` the book was then lost in 2 runs of 3, since `cp` read the twin first and took longer than a block.
They are now made after the stores beside them, and come last by name. With `cp -a` the orders were kept in 4 runs of 4. They were also kept in one run each with `tar --sort=name`, with the node paused for each folder, and with the book copied after a new anchor.
A `tar` that does not sort reads in the file system's order, which may put the twin first.

Hard links would have cost no writes. But `tar` and `cp -a` read a linked file once, under its first name, which is the oldest moment.

**Cost.** Each batch is written three times where it was written once, though synced only once. By arithmetic that is about 25 MB/s more at the design peak, 1 GiB for the twins, and up to 2.6 GB for the older anchor. Latency was not measured.

## What is left

The book is still reset if the folders are further apart than the twins reach, or if the last folder's twin was read a block or more before its other files.

**No layout of files closes that.** A plain copy reads files one after another, at any distance in time. Unless a block and its batches are in one file, it can read every file of batches before a block is made, and the block afterwards.
And if they are in one file, it can read the book at any earlier time, so all batches would have to be kept with the blocks. The brief keeps orders out of the ledger.

That leaves one gap, on a second reading. The newest batches could be written into the engine's database with each block, and deleted after 1,024 blocks. A copy in any order would then have them, though not one whose folders are further apart.
It would put about 12 MB/s at the peak, by the arithmetic above, through the synced write that commits a block, and through that database's compactions. It was not built: a stop, a snapshot or a sorted copy already keeps the book.

**Nor can the book go on without them.** To go back to its height would revert fills. Keeping the orders of the accounts that those blocks did not touch was [tried, and failed](../../open/bug-117-liars-and-two-lost-disks.md#dropping-only-the-accounts-that-were-touched).

**The tests.** `TestACopyWhoseBookIsOlderThanItsBlocksKeepsEveryOrder`, `TestAnOlderLogTakesTheCutsAfterItsCheckpointFromItsTwin`, `TestTheLastBookIsRebuiltFromItsOwnAnchor` and `TestTheLastBookIsRebuiltThoughItsAnchorIsNewerThanItsLedger`.
The expected failure is `TestACopyWhoseBookIsOlderThanItsLedgerKeepsSomeOrders`, in which no file has the last block's batches.

## The tests now

`TestABackupThatIsTakenUnderLoadRestoresEveryRestingOrder` has the fix. `TestATornCopyThatLacksABlocksBatchesEndsInAResetAndNoWrongBook` and `TestARestoreSaysWhatSurvivesAndKeepsWhatTheDiskHad` have the bound.
`TestALogOfTheLastReleaseTakesWhatItLacksFromItsTwin` and `TestACopyWhoseBookIsOlderThanItsBlocksKeepsEveryOrder` show that old copies still restore.
