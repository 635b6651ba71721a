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

`TestTradingResumesAfterARestoreWhileAValidatorIsDown` in `internal/node` fails without the fix. `TestABookWaitsForNobodyWhoIsDownForARestoredBlock` in `internal/orders/gossip` holds the rule.
The tester's script was run again once, and traded 26 s after the go-ahead.

## Attempts to break the fix

A tester who wrote none of it ran the first script again, and it traded after 25 s. Both tests fail with the new condition taken out.

**The same stall could still be reached** by the step that [bug 243](bug-243-copy-restored-without-its-newest-blocks.md) added, since only a restored archive ends the wait for the silent.
On four real validators every disk was lost. The first got the newest copy whole, two got older copies, and the fourth stayed down.

| The newest copy | Result |
|---|---|
| Its own, with its book | Traded after 6 s |
| The fourth's, without its book, as the guide says | **No trade** in 131 s, and in 183 s in a second run |
| The same, but the fourth started on a new disk | Traded after 32 s |
| The same, but the other two were also given its archive | Traded after 26 s |
| The same, but all three were given its archive after a minute's stall | Traded 28 s later, and served every block as before |
| Its own, but torn so that its book was older | **No trade** in 60 s. Traded 28 s after all three were given its archive |

The guide now says to give the archive to the others in these cases. The code has not changed: a validator that fetches those blocks from a peer cannot know that they came from a copy.
That tester wrote those sentences, and nobody else has tried them. No test holds them, though the step that they call for has the tests above. No validator lied in these runs.
