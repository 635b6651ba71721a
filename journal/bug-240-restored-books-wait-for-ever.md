# Bug 240: after an archive was restored, trading never resumed while one validator stayed down

**Status: fixed.**

## How it showed

A tester of the operator's tools lost all four disks, put three validators on older copies of `data/`, and gave them an observer's newer archive by the guide's steps. The fourth stayed down.
Blocks committed, all empty, and nothing traded in 662 s. Nobody lied. That breaks P40.

## Cause

The steps leave `data/book`, and the archive brings the cuts since it. So the old books were loaded, and waited for batches that no disk had.
While f+1 books wait, none is given up as long as any validator is silent, since that one may have the batches.

## Fix

At its first start after those steps, a validator notes the archive's height. For a block up to that height its book does not wait for the silent (`gossip/forgotten.go`).
The other conditions stay: a quorum is heard, fewer than f+1 hold the batches, and none has arrived for 20 s. The rules of the reset itself have not changed.
Only a folder on the validator's own disk sets that height, so no peer can, and later blocks are not affected.

The steps could have removed `data/book` instead. That would lose the resting orders even where the books, or the batches that they lack, have survived.

## Cost

If the only disk with those batches belongs to a validator that is down during a restore, the book is now reset without it. The guide says so.
The archive has one more key, which an older binary ignores. A `data/replaced-*` from before this fix counts as a restore once, at the first start that finds it.

## Tests

`TestTradingResumesAfterARestoreWhileAValidatorIsDown` in `internal/node` fails without the fix. `TestABookWaitsForNobodyWhoIsDownForARestoredBlock` in `internal/gossip` holds the rule.
The tester's script was run again once, and traded 26 s after the go-ahead.
