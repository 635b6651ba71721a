# Bug 281: a restored archive's older records were served unchecked

**Status: fixed.**

## How it showed

By reading. A validator that was given another's archive checked only the newest ledger. Whoever made the copy could change old fills, transfers or orders, and clients that check no proof would be shown them.

## Fix

The archive notes the last height that a restored copy can have held. Each item up to there is checked against its block's commit as it is read from the disk (`archive/restored.go`):
the record, the receipt, the notes, the transactions, the outcomes, the terms and the finished orders. A false one is moved aside, and its block becomes a gap for the peers to fill.

| Option | Why not |
|---|---|
| Check everything before starting | A month has ten million blocks, and each commit has 41 signatures or more. The chain is halted meanwhile |
| Check in the background | Items would have to be hidden or served until their turn, so it needs a check at each read anyway |
| Treat a false item as a damaged disk | If all had the same copy, one question about a poisoned height would make every validator set its data aside |

## Limits

Nothing proves the terms, depth or finished orders of a block of protocol 1, or the depth of an empty block. They are served, since to drop them could lose the last copy.
An item that the copy leaves out is not noticed as a lie: a block is then `not_kept`, and a withdrawal is not found. A false receipt is replaced only if a peer still has its block.

## Cost

Each read of a restored block from the disk verifies a commit, for as long as that block is kept. Later blocks cost nothing. This was not measured.

## Tests

`TestARestoredArchiveServesNoFalseItem` in `internal/store/archive` forges a copy in eleven ways. `TestATrueCopyIsServedWhole` is beside it.

## Attempts to break the fix

A reviewer who did not write it read the change, and found nothing beyond the limits above. `TestARestoredArchiveServesNoFalseItem` fails without the check. No other forgery was run.
