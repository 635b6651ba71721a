# Bug 300: two modifications by cloid in one block destroyed the quote

**Status: fixed.**

## How it showed

A review that tried Halyard as a market maker would modified an order twice by its cloid, 20 ms apart. Both got `order_closed` and nothing rested, in 5 tries of 5.

## Cause

The first modification ends the old order among the block's cancels, and its new order waits for the placements. The second looked only in the book, found nothing, and was dropped. Its cancel still reached the first one's order.

## Fix

From protocol 2, a modification by cloid also counts the block's last replacement with that cloid, as one by `oid` always did. It does not if a cancel has reached that replacement, or a late modification would bring a cancelled quote back.
The quote is now lost in 0 tries of 5. `match/replacement_test.go` has every order of arrival that matters.

| Option | Why not |
|---|---|
| Look at all of the block's replacements with the name | An account could make each modification scan thousands |
| Count any plain order of the same block | It may be a replay of an order that has filled, and the modification would then place that quote again |

## Attempts to break the fix

A reviewer who did not write it placed an order and modified it by cloid in one block, which still lost the quote. A modification now also counts the block's newest plain order with that cloid,
if its ID is free and no cancel, noop or expiry has reached it (`match/arrivals.go`). Two tests in `match/replacement_test.go` have six orders of arrival, a replay and both kinds of cancel.

An order in a bracket is still not counted, and the guide says to wait for its answer. Its replacement would have to join a bracket that is not yet in the book, or else rest without its exits.
