# Bug 14: the book is reset although most honest validators hold it

**Status: partly fixed.**

## How it showed

Liars give a batch to one honest witness, and commit a cut that reads it. If that witness then stayed away for ten minutes, or came back without its disk,
every book was given up and reset.

## Cause

A commit proves only one honest copy of a batch. No book can skip the batch, since it may hold committed cancels.

## Fix

**The ten minutes are gone.** While f+1 books wait for a block, they wait for as long as any validator is silent. A witness that is paused, cut off or down
for any time now costs only that time. With the fix of bug 5, its batches are also passed on within seconds while it is up.

**The lost disk remains,** if it is lost in those seconds. Nothing can be done afterwards, as no copy is left. To prevent it, a block would need f+2 witnesses,
and one more for each further disk. That was not built, because it cannot be had together with the promise about lag: blocks must commit while f validators are faulty
and a third has not seen an order. That leaves 21 witnesses of 60, or 2 of 4, and nobody can tell whether f of those lie. So among 60 the most that any rule could
do is to survive one such disk and not two. Among four, as in the test, no rule can survive one.

## Cost

If the witness never comes back, trading stays stopped until its key is started on some machine. It used to resume after ten minutes, without the orders.
Both need f liars and one more fault.

## Tests

`TestWhenABlockIsForgotten` for the wait. `TestTheBookSurvivesOneLiarAndOneLostDisk` shows what remains, and is marked as expected to fail.

## Attempts to break the fix

The rules for giving up a book were attacked by reading only, with liars that advertise any height or fall silent. No way was found to make f+1 honest books give up while their batches come or their holder is silent.
