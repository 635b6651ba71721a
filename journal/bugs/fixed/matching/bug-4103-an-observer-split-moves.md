# Bug 4103: an observer with one faulty upstream destroyed the quotes that were moved through it

**Status: fixed.** The test of the core found it.

## How it showed

One of an observer's upstreams lost its peers for 3 s, and 9 and 28 of 150 moves lost both orders.

## Cause

The observer sends the cancel of an overdue envelope alone to another upstream. The rest is [bug 4102](bug-4102-a-split-move-lost-both-orders.md).

## Fix

The memo of that bug mends this one too.

## Tests

`TestAMoveWhoseCancelCameAloneHasWhatWasLeft`.
