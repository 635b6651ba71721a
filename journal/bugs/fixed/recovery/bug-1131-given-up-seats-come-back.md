# Bug 1131: blocks with a handover cannot be given up

**Status: fixed.** The test of the fixes to signing found it.

All validators were restored from copies of `data/` made before a handover, and backups made after it. The steps for giving up blocks then left every go-ahead refused, since a later block was "proven to be decided".

## Cause

The fix of [bug 800](bug-800-founders-begin-a-second-chain.md) wrote one proof to two files. So the first start copied the backup's into the archive, and it came back from there.

## Fix

A validator's archive has a `seating.Record` of its own, which follows the ledger. It takes the whole proof only if the ledger has jumped over a handover, since a copy of the archive must prove its signers.
Removing both files would lose the proof of earlier handovers. Cutting a proof back needs a header that it no longer has.

It costs one more check of the file at each start. State sync could still bring the proof back, which was [bug 1204](bug-1204-state-sync-buries-given-up-seats.md).

## Test

`TestTheArchivesFileFollowsItsLedger`.
