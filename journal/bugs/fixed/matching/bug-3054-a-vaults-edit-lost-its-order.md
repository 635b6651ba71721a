# Bug 3054: a vault's edit lost the old order and its stop

**Status: fixed.** The test of the rules of money found it.

## How it showed

A vault edited an entry to a price beyond its cost limit. The old order was cancelled, the edit rested and was dropped in the same block, and the stop went with it.

## Cause

An edit was tested for margin alone, and the review at the end of the block knows more: a vault's limits, what the orders ahead cost, and whether reduce-only orders ahead already cover the position.

## Fix

From protocol 5 an edit that would rest is first tried as the review will try it, behind the orders that are ahead of it.

## What it cost

An account that is not amply backed has its orders gone through at each edit. To bound that, an account with over 256 open orders has its edit tried alone, so the orders ahead can still make the review drop it.

## Tests

`TestAnEditThatTheReviewWouldDropIsDroppedFirst`, both of whose cases fail without the fix.
