# Bug 175: blocks that only an observer had could not be restored

**Status: fixed.**

## How it showed

A tester of the operator's tools wiped all four validators while an observer had all 43 blocks. The guide said that those "must be restored to some validator first", and no step did that.
A validator that was given the observer's `data/` called it damaged. The only way on was to revert fills of which a proven copy existed. That breaks P3.

## Cause

That of [bug 174](bug-174-copy-of-running-data.md): an archive without the engine's stores counted as damaged.

## Fix

Bug 174's. The operators [give the observer's archive to the validators](../../../../docs/operating/runbook.md#only-a-backup-is-left), and each checks its ledger against the validators' own commit.

## Cost

One validator is not enough, as it would be with a stopped validator's copy. Peers take a block only as the bytes that its commit covers. Those hold the proposer's own set of
signatures for the block before, which an observer does not keep, so the block cannot be rebuilt. Validators still never fetch from an observer. An observer saves no book, so resting orders are lost.

## Tests

`TestTheChainResumesFromAnObserversArchive` in `internal/node`. The tester's script, changed to copy the archive to three of the four validators, resumes in 9 s, and the fourth then jumps.

## Attempts to break the fix

See [bug 174](bug-174-copy-of-running-data.md#attempts-to-break-the-fix). The guide's step threw away the validators' own older blocks ([bug 190](bug-190-restore-discards-old-blocks.md)).
By reading: an observer's archive has no finished orders and may be pruned, so the guide no longer says to remove the archives that it replaces. The test fails with the fix undone.
On real nodes, three times: four validators on old disks, with their records, were given an observer's archive by the new step, and each then replaced its disk. All served the same blocks and transactions, and no false history.
