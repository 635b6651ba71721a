# Bug 111: Where all prune, replacing disks erased payments that were to be kept

**Status: fixed.**

## How it showed

[The check of the promises](../../../runs/reviews/earlier-checks-of-promises.md) ran the storm's `rolling` with `--keep-blocks 64` (seed 460654). Each validator lost its disk in turn, after the last had recovered.
At the end 490 of 1,034 payments were in no node's history, although `history.keep` was 30 days. That breaks P38. The pages named the gap, and every withdrawal's receipt was still served.

The guide recommended a day of blocks beside 30 days of history. So 29 days of it could have gone in the same way.

## Cause

A validator makes its history again from its peers' blocks. History that is older than those has no copy that can be fetched. [Bug 7](../recovery/bug-07-replaced-disks.md) had left that as a limit.

## Fix

Outside a devnet, a validator does not start unless `keep_blocks` is 0 or covers `history.keep`. So whatever one validator is to list, another can fetch from it and check against its commit.

Fetching the index itself was not tried. No header commits to it, so it would need the word of a third of the power, and a format that all nodes share.

## What is left

A devnet is exempt, so the run above still loses those payments. Hourly and daily candles are kept for ever, and a replaced disk gets back only those of the blocks that some peer has.

## Cost

A validator that prunes needs far more disk, or a shorter history. At a sustained peak, 1 TB now holds a week of history, and not a month. A config with the old advice is refused, with the number that it needs.
The default, which keeps all blocks, has not changed.

## Tests

`TestANodeKeepsTheBlocksBehindItsOutcomesAndItsHistory` in `internal/node/config`. `TestReplacingDisksOneAtATimeLosesNoCommittedBlock` shows that payments come back from the blocks that are kept.

## Attempts to break the fix

A devnet still loses what it prunes, so its answers were checked for honesty. The storm's `rolling` passed with the seed above: 661 pages named a gap, and 771 questions were refused with `not_kept`.
A validator and an observer that kept 64 blocks then had 47 power cuts and many wipes between them. Every trade, fill, order and funding payment that they lacked lay in a gap that they named.
