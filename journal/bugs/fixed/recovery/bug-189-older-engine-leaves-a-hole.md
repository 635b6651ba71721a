# Bug 189: a validator with an older `data/engine` never got the blocks between

**Status: fixed.**

## How it showed

A tester of [bug 174](bug-174-copy-of-running-data.md)'s fix, which had caused it, started one validator of a healthy network on an older `data/engine`.
It said `Whole past: yes`, and lacked the transactions of blocks 23 to 57 for good. So it served neither those nor their signed orders, and could not give those blocks to a new disk. That breaks P96.

## Cause

A validator's transactions are in its engine. The backfill looked for missing ones only among the oldest blocks, where pruning leaves them.

## Fix

Before the engine lands on the archive, the archive saves the height from which the engine may lack blocks. That is 1 if the engine's newest blocks have holes too.
The backfill looks at every block from there, and makes a gap of each run that lacks its transactions (`archive/retention.go`).

## Cost

After such a start the validator reads those blocks once, in the background. It gives peers nothing of the past meanwhile.

## Tests

`TestAValidatorWithAnOlderEngineFetchesTheBlocksBetween` in `internal/node`, and `TestBlocksInDoubtThatLackTheirTxsBecomeGapsOnce` in `internal/store/archive`. The tester's script now finds nothing missing.

## Attempts to break the fix

A second tester read the fix, and saw the archive's test fail with it undone. The script was run again on four real validators, three of which then replaced their disks. Nothing was missing or wrong.
