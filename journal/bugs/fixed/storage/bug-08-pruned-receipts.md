# Bug 08: `keep_blocks` destroys the receipts of withdrawals

**Status: fixed.**

## How it showed

It was found by our reviews of recovery and of the project's own records.

With the recommended `keep_blocks` on every validator, a receipt that its trader had not fetched within a day was gone. The account had been debited.

## Cause

The receipt was part of the block's record, which was pruned.

## Fix

A block with withdrawals is also stored without its fills, under a key that is never pruned, in the same write as the ledger. The ledger counts withdrawals,
so a node knows which receipts it lacks. It fetches those first, whatever `keep_blocks` is, and checks each against its commit.

## Cost

About 7 kB for ever, by arithmetic with 60 validators, for each block that has a withdrawal. If every block had one, that would be 2.4 GB a day which no setting frees.

## Tests

`TestAWithdrawalsReceiptOutlivesKeepBlocks` and `TestAWithdrawalsReceiptOutlivesThePruningOfOldBlocks` failed, and pass.
`TestAReceiptOutlivesKeepBlocksAndTheReplacementOfEveryDisk` and `TestReceiptsAreFetchedWhateverKeepBlocksIs` cover the fetching.

## Attempts to break the fix

The writing, pruning and fetching of receipts were read for a crash, a jump or a liar's page that loses one or stores a false one. None was found, and no new test was run.

Later, a receipt was fetched again after each of 20 power cuts of a whole network. One that no peer had hid all older ones from a replaced disk, which is [bug 106](../recovery/bug-106-lost-block-hides-older.md).
