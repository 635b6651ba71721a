# Bug 91: outcomes are lost if every validator crashes and loses its saved book

**Status: open.**

## How it showed

[The check of the promises](../audit/results.md) ran the case `lost-outcomes` with one more fault: at each kill of all four validators, `data/book` was removed from each.
In the second round two transfers of one block had moved money, and all four said `not_kept` for their outcomes. That breaks P28, which holds "after any faults".

The transfers were still listed by `ListTransfers`, and nothing false was said. With the books left alone, twenty rounds lost nothing.

## Cause

This is what the fix of [bug 10](bug-10-outcomes-lost.md) left, and [recovery.md](../docs/recovery.md#outcomes-without-a-book) admits it. A block commits to its outcomes, but does not hold them.
Only a book can work them out, from the block's batches, and it does so after the commit. The book and the batches are both in `data/book`.

## Fix

None has been tried. A witness could sync a cut's outcomes before it signs, outside `data/book`, which would put a large write on the path of every block.
For account actions alone, the block's body says what was done, but a client could not prove that against the root of the outcomes.

## Cost

None so far.

## Tests

`TestACommittedTransferHasAnOutcomeAfterEverySavedBookIsLost` is marked as an expected failure. Its control, in which one book is lost, passes.
