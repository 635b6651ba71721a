# Bug 148: history listed the fills of blocks that had been given up

**Status: fixed.**

## How it showed

A tester of the operator's tools copied a running validator's `data/` folder by folder, so that its history was 30 s newer than its blocks. All disks were then lost, the copy was restored,
and the newer blocks were [given up](../docs/operating.md#giving-up-blocks-that-nobody-has). For as long as the chain was below the old height, the validator listed 209 trades that were in no block,
left out the new ones, and called the page whole. That breaks P72, P74 and P75.

## Cause

An index that was ahead of the archive was trusted. It was held against the chain only at the block after its own last one.

## Fix

An index answers nothing until the archive has reached all that it has read (`history/confirm.go`). Meanwhile it is compared with each new block. A block that replaces a given-up one is later than
all that the index has, so the first one shows the difference. The index is then set aside and built again, as it always was once it met another chain.

## Cost

History says `catching_up` while it is ahead of the archive, when the node as a whole is catching up too. An index that is built again lacks whatever the archive no longer holds, and names that gap.
The old one stays on disk. A node that jumps past the index's height cannot compare the two; the guide has such a node move its `data/` away if blocks were given up.

## Tests

`TestTheFillsOfBlocksThatWereGivenUpAreNeverListed` in `internal/history`, with the control `TestAnIndexThatIsAheadIsKeptIfTheSameBlocksCome`. The tester's script now finds no false trade.
