# Bug 243: the guide restored a running validator's copy without its newest blocks

**Status: fixed.**

## How it showed

A tester of the operator's tools halted the chain at block 57, and took a snapshot of a validator that still ran. Then every disk was lost. The guide said that only `data/archive` of such a copy is needed.
The chain went on from block 48, and replaced nine blocks that the same copy had in `data/engine`. Confirmed fills were reverted, and two withdrawals had one number. That breaks P3, P4 and P35.

## Cause

The archive was saved only every 16 blocks, so it trailed the engine for as long as a halt lasted. An observer has no engine, so its newest blocks were then only in memory.
The guide's sentence was true only of a torn copy whose archive is the newer part ([bug 174](bug-174-copy-of-running-data.md)).

## Fix

- [The guide](../../../../docs/operating/runbook.md#only-a-backup-is-left) has a step that restores a validator's copy whole, before the others start. The archive alone is for an observer's copy, or a torn one.
- `Saver.Run` in `archive/saver.go` writes what has been applied, 2 to 4 s after the last block. Validators and observers run it.

An observer that is killed sooner than that still lacks its newest blocks, and fetches them again. It serves only blocks that validators have stored.

## Cost

One more write of the ledger for each pause of over 2 s, and none at the normal pace. If the chain resumes during that write, and the regular one is due, the block waits for it. That was not measured.

## Tests

- `TestTheLastBlocksAreSavedOnlyOnceBlocksStopComing` and `TestAStalledWriteInAHaltDoesNotDelayTheNextBlock` in `internal/store/archive`.
- `TestTheArchiveOfARunningNodeHasTheLastBlockOfAHaltedChain` in `internal/node`, for a validator and an observer. These three fail without the write.
- `TestTheGuideRestoresAllOfAValidatorsCopy` in `cmd/halyard` runs the new step on three disks, and `TestTheOperatingGuide` runs it under load.

The tester's script, which restores only the archive, now loses no block. It was also run with the snapshot taken at once, before the new write, and each of these once:

| Restored | Blocks replaced |
|---|---|
| The archive, on all four | 49 to 56 |
| The whole copy, on its own validator | None |
| The whole copy but for its book, on another validator | None |

## Attempts to break the fix

A tester who wrote none of it ran the first script again, and no block was replaced. The test in `internal/node` fails if no node runs `Saver.Run`.

Torn copies were then made by hand from a halted validator. Every disk of four real validators was lost, the guide was followed, and all that they served was compared with what had been served before.

| The copy | Result |
|---|---|
| Its archive was over 45 blocks older | Nothing was lost, and it traded after 9 s |
| Its book was that much older | No block was lost. The book was reset, and it traded after 34 s. With a validator down it [stalled](bug-240-restored-books-wait-for-ever.md#attempts-to-break-the-fix) |
| Its engine was that much older | No block or fill was lost, only the transactions that no disk had. The book was reset, which is [bug 246](bug-246-copy-of-the-book-needs-transactions.md). With that fix it was not, and traded after 10 s |
| Its engine lacked a file | No block or fill was lost, but all transactions were, and the book was reset |
| Its archive lacked a file | **The guide said to give that archive to all.** All four set it aside and waited at block 0, though the copy's engine had every block |

The guide now says to restore such a copy without its archive. In one run that lost nothing, and traded after 7 s. That tester wrote those sentences, and no test holds them.
It was not tried on a validator that had pruned or jumped. The chains were of about 90 blocks, so the stores were small.

### Could an operator lose data by following the new sentences?

Another tester read them, with those for [bug 240](bug-240-restored-books-wait-for-ever.md). None deletes a copy, or anything but a damaged archive of which the copy has another. But three could put data out of use.

| Sentence | Finding |
|---|---|
| Validators that are given the archive "keep the blocks that they have committed since" | True in two runs in which none had pruned: three of four were given an archive that was about 170 blocks old, and all served the same past. **False for one that has pruned past the archive.** In one run with `keep_blocks = 64`, all three set their data aside as damaged, and jumped to the fourth's ledger. They lacked blocks that they had served. Nothing was deleted, and trading went on, but for a time only the fourth had the chain. By reading, a jump has the same effect |
| Give the archive to all "after any restore" | By reading, that included the damaged archive which the paragraph before says to give to nobody |
| A link inside `data/` must be absolute | In a snapshot that link leads to the live files, and `tar -h` copied those in a trial with plain folders. So the copy can be torn though the snapshot was atomic |

The guide now warns of all three. Nobody else has read those warnings, and no test holds them. The restore without the archive was only read.
The guide still gives no next step if that validator has pruned or jumped, so its operator should keep the copy and the other validators' disks.
