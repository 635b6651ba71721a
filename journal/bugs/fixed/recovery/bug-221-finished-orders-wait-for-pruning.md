# Bug 221: fetched finished orders wait until unfilled ones of their age are pruned

**Status: fixed.**

## How it showed

A tester of the operator's tools replaced a disk with `keep_outcomes` at 10 s and `history.keep_unfilled` at a minute. The validator said `Whole past: yes`, and at first listed none of the older finished orders. It listed all of them later, by itself.
Its answers named the gap as `missed` meanwhile, so none was false.

The wait was the difference between the two settings, which are equal by default, and about a minute more, since pruning goes by whole minutes. After a halt of over two hours it could also last while the clock for pruning caught up, which a restart cut short.
The tester saw that when `data/history` was built again across such halts.

## Cause

Outcomes are fetched only for `keep_outcomes`. Of an older block, a validator gets only the orders that had a fill, and TWAPs. The index could not record that it lacks just the unfilled orders of some span.
So it took such a block only once its unfilled orders would have been pruned, and the blocks below waited behind it.

## Fix

The index now keeps a list of the spans in which it lacks only the unfilled orders (`unfilledGaps` in `history/progress.go`). It takes a missed block's other finished orders as soon as they have come,
if the block is older than `keep_outcomes`. A younger block still waits for its outcomes, so that its unfilled orders are not given up.
An answer that could have had an unfilled order of such a span names it as `missed`, until those would have been pruned. A list of TWAPs does not.

## Cost

The list is stored after the stream's progress, and only if it is not empty. So an older index is read as it is. But by reading, an older version takes an index that has such a list for damaged, sets it aside and builds a new one from the archive.
The gap is never mended, even if `keep_outcomes` is raised later. It is noted for up to 64 blocks at a time, so it can name a few that lack nothing. Hyperliquid's lists of past orders are refused across it, as they were during the wait.

## Tests

`TestOrdersThatFilledComeBackThoughUnfilledOnesAreKeptLonger` in `internal/store/history` fails without the fix. The three tests after it cover a restart and a rebuild, outcomes that come after the endings, and the bound on the list.

On four real validators with `keep_outcomes` at 10 s and `history.keep_unfilled` at an hour, one disk was replaced. Before the fix that validator listed 46 of 80 finished orders that had a fill, and no more 25 s after it was ready.
With the fix it listed all 80 after 5 s, and after a restart, and named the gap.

## Attempts to break the fix

A tester who did not write it ran four real validators with `keep_outcomes` at 10 s, under a steady flow of orders of which some filled. In one run a validator's disk was replaced, and in another it was twice down for 26 s.
In both it was then killed three times within ten seconds, and at last its `data/history` was deleted.

Its answers were compared with a peer's throughout. 618 lists, of random spans, in both directions and in pages, repeated no order and changed none. Each order that they lacked lay in a gap that they named.
`GetOrder` gave the peer's answer or refused. Hyperliquid's `orderStatus` never called an order unknown, and `historicalOrders` was whole or refused.
No order with a fill was missing 4 s after the validator was ready from an absence, or 10 s after the kills or the rebuild. No hole was found.

Two tests fail with the fix undone: `TestOrdersThatFilledComeBackThoughUnfilledOnesAreKeptLonger`, and the one of a restart and a rebuild.
TWAPs, a damaged index, the end of a gap by pruning, and going back to an older version were not tried.
