# Bug 4102: a short pause destroyed the orders that were moved during it

**Status: fixed.** The test of the core found it.

## How it showed

Two of four validators paused for 2 s. Ten of 40 moves ended with the old order cancelled and the new one dropped.

## Cause

The lane carried the move's cancel ahead of the rest. When the move came whole, the book could no longer tell what had been left of the old order.

## Fix

From protocol 5 the book keeps that in a memo, for as long as the move can come. So it does for an old order that was itself still on its way.

## What it cost

One memo for each split move, which the message rate bounds.

## Tests

`TestAMoveWhoseCancelCameAloneHasWhatWasLeft`, which fails without the fix.
