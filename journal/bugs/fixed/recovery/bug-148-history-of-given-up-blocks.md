# Bug 148: history listed the fills of blocks that had been given up

**Status: fixed.**

## How it showed

A tester of the operator's tools copied a running validator's `data/` folder by folder, so that its history was 30 s newer than its blocks. All disks were then lost, the copy was restored,
and the newer blocks were [given up](../../../../docs/operating/runbook.md#giving-up-blocks). For as long as the chain was below the old height, the validator listed 209 trades that were in no block,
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

`TestTheFillsOfBlocksThatWereGivenUpAreNeverListed` in `internal/store/history`, with the control `TestAnIndexThatIsAheadIsKeptIfTheSameBlocksCome`. The tester's script now finds no false trade.

## Attempts to break the fix

A tester undid the fix, and its test failed. On four real validators, the first script was run again, and listed no false trade. In 24 rounds of kills under load, half of them of every validator and three with every book lost, no index was set aside, and all four then gave the same lists.

By reading, one case is left, which the cost names: an index that is ahead, on a node that jumps past its height before it has applied any new block. It takes a copy of a running node, and then given-up blocks.
Two tries to bring that about failed. In both the node jumped to the halted height, and then applied the first new block.
