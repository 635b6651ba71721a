# Bug 15: `reindex`, or damage to the index, deletes history that cannot be rebuilt

**Status: fixed.**

## How it showed

It was found by our review of clocks.

With `keep_blocks` set, `halyard reindex` on a healthy home left only the history of the blocks that the archive still had. Every account's past values went too.
One bad block in the index, or a new version of its format, did the same unasked.

## Cause

The index was thought of as a cache of the archive, and its folder was removed. It is kept for far longer than the archive's blocks.

## Fix

- **`reindex` deletes only what it can make again.** It takes each stream back to the first whole minute from which the archive has everything, in one write, and indexes on from there
  (`internal/store/history/rewind.go`). The candles of that hour and day are made again from the shorter ones. Valuations are left alone.
- **A damaged index is salvaged** (`salvage.go`). All that can be read is copied to a new one. An epoch that cannot be read is indexed again if the archive has it, and otherwise becomes a gap.
- **No index is ever deleted.** A damaged one, or one of another chain or version, stays in `data/history-aside-N`, and `status` warns of it.

## Cost

`reindex` first reads the whole index. A salvage copies it, so history is refused for that long, and it needs free room of 1.25 times the index. Neither was measured at full size.
Without that room, or if the index cannot be opened at all, the node serves only what the archive has, with gaps. [History](../../../../docs/api/native.md#history) says how to try again.
A disk sized by the guide does not have that room once the index is full.

## Tests

`TestARebuildKeepsWhatTheArchiveCannotGiveAgain` and `TestDamageTakesOnlyWhatCannotBeRead`, on an index of some days whose archive has only the last 60 blocks.

## Attempts to break the fix

The rewind and the salvage were read for a crash at each rename and write, and no loss was found there. A later attempt found two ways in which `reindex` still lost history, each shown by a test that failed and now passes.

- If it was cut short, the next run could prune blocks before the index had read them again (`TestARebuildThatWasCutShortLosesNothingToPruning`).
  The index now records what a rewind has deleted, and the archive prunes nothing until that is made good, nor while an index is being replaced. So the disk grows for that long.
- It deleted the finished orders of blocks that the index had read and a newer archive's book had skipped (`TestARebuildKeepsTheOrdersOfBlocksThatTheBookSkipped`). The rewind now stops above such a block.
