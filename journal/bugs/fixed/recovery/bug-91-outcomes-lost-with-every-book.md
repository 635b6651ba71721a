# Bug 91: outcomes are lost if every validator crashes and loses its saved book

**Status: fixed.**

## How it showed

[The check of the promises](../../../runs/reviews/earlier-checks-of-promises.md) ran the case `lost-outcomes` with one more fault: at each kill of all four validators, `data/book` was removed from each.
In the second round two transfers of one block had moved money, and all four said `not_kept` for their outcomes. That breaks P28, which holds "after any faults".

The transfers were still listed by `ListTransfers`, and nothing false was said. With the books left alone, twenty rounds lost nothing.

## Cause

This is what the fix of [bug 10](bug-10-outcomes-lost.md) left. A block commits to its outcomes, but does not hold them.
Only a book can work them out, from the block's batches, and it did so after the commit. The book and the batches are both in `data/book`.

## Fix

A witness syncs a block's outcomes, with their orders' terms and the changes of depth, in its archive before it signs (`internal/store/archive/witnessed.go`).
Every committed block has an honest witness, so its outcomes are on a disk before it commits.

They are stored by height and header. If the block commits and the book is late or lost, they are shown as if a peer had sent them, and peers can fetch them.
Once the book has skipped that height, the terms are stored too, so the history of orders has no gap. A block that lost, or whose book has been written, is dropped.
Heights that are still open may hold 512 MiB, beyond which the validator witnesses no more until the next block.

What is left is the loss of every copy: each honest witness loses its whole archive before any other validator has written the outcomes.

## Cost

One synced write between the match and the signature, for each block that has an outcome. Alone, on a busy machine, it took a median of 1 ms for one outcome,
and 7 ms (at most 23) for 30,000, which is a block of the peak. Outcomes are written to the disk twice. The archive has one more kind of key, and no message changed.

At the peak on four validators, [all the fixes together](../../../runs/measurements/performance-before-the-rota.md#what-the-fixes-cost) (af213d3 against c18674b, three runs each) take fill p50
from 456 ms (455 to 464) to 475 (468 to 499), and p99 from 656 (656 to 667) to 676 (669 to 718). The peak is sustained. On a network this write was not measured apart.

## Tests

- `TestACommittedTransferHasAnOutcomeAfterEverySavedBookIsLost` failed, and passes.
- `internal/store/archive/witnessed_test.go`: two power cuts, rival blocks, a jump, and the bound.
- The case that found it, `lost-outcomes`, lost nothing in twenty rounds.
- The simulator no longer excuses lost outcomes when only saved books were lost.

## Attempts to break the fix

It was attacked by reading only. Liars that fill the bound cost empty blocks, since an empty block needs no witness and closes the height. Outcomes are shown only if their header's hash is that of the committed block.
