# Bug 315: a book with nothing in it was held on to for 20 s

**Status: fixed.**

## How it showed

In the storm's `survivor`, every validator but one loses its disk. With P40 at 15 s, two runs failed: no order filled for 26.5 and 26.8 s after all were running again (seeds 378760 and 903512).
In the second, blocks came every 2 s meanwhile, and were empty. The old limit of 30 s would have passed both.

My first guess was a starved host, since three runs shared three cores. But every wiped validator logged "giving up the book" at height 2, 22 s after it started.

## Cause

A wiped validator that replays the chain begins with the empty book of the genesis. It must give that up before it can take a copy of the survivor's.
A *blank* book seeks its next batches for 3 s, and any other for 20 s, since it may be one of the last.

A book counted as blank only until it had followed a cut. But a network's first block usually has a cut that reads no batch, and anyone can follow that. So the book was no longer blank when it stuck at block 2.

## Fix

A book is also blank while no cut has read any batch (`blank` in `replica/watcher.go`). With seed 903512 the longest wait for a fill fell from 26.8 s to 7.8 s.

I did not call every book with no orders blank. Such a book may be waiting for a recent block whose batches only silent validators have, and giving up would lose the orders in that block.

## Tests

`TestABookIsBlankUntilABlockReadsABatch` in `internal/orders/replica` fails without the fix. Nobody else has tried to break it.
