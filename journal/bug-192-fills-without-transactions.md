# Bug 192: fills whose transactions nobody has cannot be given to a new disk

**Status: open.**

## How it showed

A tester of [bug 174](bug-174-copy-of-running-data.md)'s fix put all four validators on old disks, and gave them a newer validator's archive. All served the fills of the blocks that only the archive had.
One then replaced its disk, and did not get those. Once all have done so, only the copy has them. That breaks P3 and P96.
It takes the loss of those blocks from every engine. An observer's archive has the transactions, and is not affected. `status` warns that no peer has some blocks.

## Cause

Peers give a block only whole, with its transactions (`exportBlock` in `archive/parts.go`), and a validator's archive has none.

## What was tried

The older blocks were lost in the same way, and that is fixed: see [bug 190](bug-190-restore-discards-old-blocks.md). No fix for these was tried.
One needs a new kind of item, a block without its transactions. It may be taken only once every peer has said that it lacks the whole block, or a liar could withhold those.
That changes the protocol between validators, and the bug was found too late to test such a change. Until then, the guide says to keep the copy.

## Tests

`TestFillsCanBeGivenToAPeerWithoutTheirBlocksTxs` in `internal/archive` is an expected failure.
