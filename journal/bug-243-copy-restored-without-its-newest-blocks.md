# Bug 243: the guide restored a running validator's copy without its newest blocks

**Status: fixed.**

## How it showed

A tester of the operator's tools halted the chain at block 57, and took a snapshot of a validator that still ran. Then every disk was lost. The guide said that only `data/archive` of such a copy is needed.
The chain went on from block 48, and replaced nine blocks that the same copy had in `data/engine`. Confirmed fills were reverted, and two withdrawals had one number. That breaks P3, P4 and P35.

## Cause

The archive was saved only every 16 blocks, so it trailed the engine for as long as a halt lasted. An observer has no engine, so its newest blocks were then only in memory.
The guide's sentence was true only of a torn copy whose archive is the newer part ([bug 174](bug-174-copy-of-running-data.md)).

## Fix

- [The guide](../docs/operating.md#restoring-blocks-from-a-copy) has a step that restores a validator's copy whole, before the others start. The archive alone is for an observer's copy, or a torn one.
- `Saver.Run` in `archive/saver.go` writes what has been applied, 2 to 4 s after the last block. Validators and observers run it.

An observer that is killed sooner than that still lacks its newest blocks, and fetches them again. It serves only blocks that validators have stored.

## Cost

One more write of the ledger for each pause of over 2 s, and none at the normal pace. If the chain resumes during that write, and the regular one is due, the block waits for it. That was not measured.

## Tests

- `TestTheLastBlocksAreSavedOnlyOnceBlocksStopComing` and `TestAStalledWriteInAHaltDoesNotDelayTheNextBlock` in `internal/archive`.
- `TestTheArchiveOfARunningNodeHasTheLastBlockOfAHaltedChain` in `internal/node`, for a validator and an observer. These three fail without the write.
- `TestTheGuideRestoresAllOfAValidatorsCopy` in `cmd/halyard` runs the new step on three disks, and `TestTheOperatingGuide` runs it under load.

The tester's script, which restores only the archive, now loses no block. It was also run with the snapshot taken at once, before the new write, and each of these once:

| Restored | Blocks replaced |
|---|---|
| The archive, on all four | 49 to 56 |
| The whole copy, on its own validator | None |
| The whole copy but for its book, on another validator | None |

A torn copy was not tried with the new step.
