# Bug 39: an empty book from a replayed reset stops trading for ten minutes

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the fault tests and of the promises from outside.

A validator that replayed a reset, or began from genesis, had an empty book at that old height. The next block's batches were gone, so it never moved. It still
counted as a book, and with one validator down no reset was signed for 608 s.

## Cause

Every book waited ten minutes for a silent validator that might have its batches, even one with nothing in it.

## Fix

A book that has followed no cut since it began empty is given up after 3 s in which no batch of its next block has come, whoever is silent (`gossip/forgotten.go`).
Any other stale book waits for the silent only if f+1 books wait with it. A book that has been given up is no longer advertised.

## Cost

If liars hide the first block after a reset for that long, the empty books are given up, and have to be fetched from its witness.

## Tests

`TestAnEmptyBookFromAnOldLedgerDoesNotHoldUpTheReset` and `TestTradingResumesAfterACrashOfAllJustAfterAReset`, each with the saved books kept and removed. With them
removed, trading resumes in 11 to 13 s. `TestABlankBookWaitsForNobodyWhoIsDown`. Also the case that first showed it, on real processes.

## Attempts to break the fix

By reading only: no way was found to make a book with orders count as blank, and a blank one that is given up too soon is copied from the block's witness.
