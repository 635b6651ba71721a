# Bug 23: A page of history was called whole when it was not, and paging lost the fills of a busy block

**Status: fixed.**

## How it showed

It was found by our reviews of the promises from outside and of the APIs.

A node that was a little behind listed a closed range of time with no gaps, though the chain had a fill in it. Over 2,000 fills of one account in one block could not be listed by time.
Open orders could be of a book that trailed by eight blocks of any age.

## Cause

A page was compared only with the node's own newest block. Hyperliquid's pages ended at a count, inside a millisecond, and its clients can go on only by time.

## Fix

A range with an end has a `trailing` gap until the index has read a block at or after that end. Hyperliquid's API waits for such a block if the `endTime` has passed, and otherwise refuses.
An `endTime` over half a second ahead means the present. A list with a start runs to the end of a millisecond, and of a later one than it began with.
Queries of the book wait until the book has followed the confirmed height (`confirmBook`). A reply's height and time are now of one block.

## Cost

A list that ends at the client's "now" waits for the next block, and is refused in a halt. A query of the book waits for as long as the book trails, up to 2 s.
A reply may have a whole block's fills beyond its 2,000. None of this was measured.

## Tests

`TestAPageThatEndsAfterTheValidatorsNewestBlockIsNotCalledWhole`, `TestEveryFillOfABusyBlockCanBeListedByTime` and `TestAListWhoseEndHasPassedWaitsForABlockBeyondIt` in `internal/serve/hlapi`.
On real processes, the case `closed-range` of `audit/storm/reproduce.mjs`.

## Attempts to break the fix

The waits for an `endTime` and for the book were read against the cache of depths, and no stale answer was found. The waiting itself held up cancels on a socket, which is [bug 90](../ordering/bug-90-cancel-behind-a-question.md).
