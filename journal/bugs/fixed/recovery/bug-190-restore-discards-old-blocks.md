# Bug 190: after an archive was restored, a new disk got none of the older blocks

**Status: fixed.**

## How it showed

A tester of [bug 174](bug-174-copy-of-running-data.md)'s fix gave a validator's archive of 70 blocks to four validators that each had the first 33 whole, as the guide said.
None then had any block's transactions. One replaced its disk, and got none of the 70, so replacing all would have lost every fill. That breaks P3 and P96.

## Cause

There were two, and either was enough.

- The guide's step moved `data/engine` away, which alone has the transactions.
- Asked where its blocks resume, a peer named the newest record that it had. It could not send that block, and was asked no further.

## Fix

The step leaves `data/engine` in place. A peer names only blocks that are in no gap (`archive/parts.go`), and since [bug 189](bug-189-older-engine-leaves-a-hole.md) those without transactions are in one.

## Cost

None. [Bug 192](../storage/bug-192-fills-without-transactions.md) was what this left.

## Tests

`TestANewDiskGetsTheOlderBlocksOfARestoredChain` in `internal/node`, and `TestBlocksInAGapAreNotOfferedToPeers` in `internal/store/archive`. `TestTheOperatingGuide` runs the step.

## Attempts to break the fix

A second tester read the fix, and saw the archive's test fail with it undone. It was not tried on real nodes again.

One side effect was found by reading. History uses the same search to look below a block that it cannot read (`lastReadable` in `history/stream.go`), and so now passes over records that lack their transactions.
If its index already had a hole there before a restore, their fills could stay listed as `missed` until `data/history` is rebuilt. That was not reproduced.
