# Bug 99: orders that had ended were still shown

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

Six accounts' orders ended in a block that had room to remove only one account's. The other five still had them listed as open, and the depth showed them, for up to five more blocks.
With the real bounds that takes over 131,072 orders. It was so for expiries, dead-man switches, cancels of everything, lost keys and emptied accounts.

## Cause

The fix of [bug 35](../ordering/bug-35-slow-block.md) put off the removal of such orders, and the answers read the book as it was.

## Fix

The block in which an order dies marks it (`book.MarkDead`). A marked order counts for nothing in its level, so the depth and its stream of changes leave it out, and so does the list of open orders.
The mark is undone, saved and hashed like a size. An order that is marked and has no outcome yet is in no history either, so a question about it is refused with `catching_up`, and is not answered "no such order".
A post-only order now also removes the expired orders and those of lost keys that it would cross, or it would be dropped for an order that nobody can see.

## Cost

An exact depth needs each order that dies to be touched once, so marking has no bound but the book's size. With a million orders, the block in which they die took 0.4 to 0.5 s of CPU, of which about half was
marking. It took 1.0 s before, when it swept more ([bug 100](../ledger/bug-100-unbounded-plans-and-counts.md)). No block within the bounds marks anything. The book's checkpoint has one more byte for each order, and a new version.

A dead order's outcome still comes later, so a client that follows outcomes alone learns of its end later than one that lists its orders.

## Tests

`TestOrdersThatHaveEndedAreNotShownWhileTheyWaitToBeRemoved`, with an undo, a restore and a checkpoint that is being written, and `TestADeadOrderIsNeitherOpenNorUnknown`.
`TestDeferredWorkIsDoneAndDeadOrdersNeverFill` now holds the depth and its changes against the open orders after every block, and the matcher's model shows no expired order.

## Attempts to break the fix

The marks were read for a drift after an undo, a stacked block or a restore, and none was found. A checkpoint leaves out how far expiries have been marked, which is safe only while no unmarked order expires before that.
`TestLeftOverExpiriesDoNotMakeARestoredBookDrift` now leaves expiries, sweeps and reviews over together, in a book that is restored after every block beside one that never is.
