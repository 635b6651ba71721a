# Bug 110: Outcomes went with their blocks, sooner than a node said

**Status: fixed.**

## How it showed

[The check of the promises](../../../runs/reviews/earlier-checks-of-promises.md) ran the storm with `--keep-blocks 64` and no fault. `GetStatus` said that outcomes are kept for 3,600 s.
At the end of a minute, no node served those of 183 blocks. That breaks P71 and P28.

Outside a devnet it took an observer that kept under an hour of blocks, or a validator whose `keep_outcomes` had been raised above its blocks.

## Cause

An outcome is served with its block's header and commit, so it goes when the block is pruned. Nothing tied `keep_blocks` to `keep_outcomes`.

## Fix

Outside a devnet, a node does not start unless its blocks cover `keep_outcomes`. The rule allows half as many blocks again as the interval gives, since liars need not pace their empty blocks.
A devnet may still keep as few as 64, and `GetStatus` then gives the time that those last at the usual pace.

## Cost

An observer that prunes must keep 21,600 blocks for the default hour, where 64 would do. No format or message has changed.

## Tests

`TestANodeKeepsTheBlocksBehindItsOutcomesAndItsHistory` in `internal/node/config`, and `TestOutcomesAreNotSaidToOutlastTheirBlocks` in `internal/store/archive`.
With `--keep-blocks`, the storm holds the nodes to the time that their status gives.

## Attempts to break the fix

The rule was read for ways in which blocks could come faster than it allows, with liars and with validators down, and none was found.
On a devnet that kept 64 blocks, the storm's `rolling` wiped seven disks, and every node served the outcomes that its status claimed.
