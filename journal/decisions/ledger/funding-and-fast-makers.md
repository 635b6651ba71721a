# Funding and fast makers

Status: current.

## The problem

An order counted for funding only if it had rested through a whole block. Our review of market making quoted $35,000 a side 1% above the index, and moved it every 200 ms.
The premium was 0. A market with only such makers had nothing to tie it to its index.

## Options

| Rule | Result |
|---|---|
| Count every resting order | A quote that comes at the end of one block, and is cancelled in the next, sets the rate at no risk. That is why the old rule was made |
| Let a replacement inherit its predecessor's age | It misses makers that cancel a market and place again, and a far order could be replaced by any price |
| Count what was on the book before the block's takers | Possible now that [makers go first](../matching/makers-before-takers.md), and our first choice. But a quote could be flashed for one block. Whoever saw it in the depth would always be too late |
| That, and take the worse of two blocks' measures | Chosen |

The last keeps what the old rule gave: a price is shown after one block, and is open to every taker of the next. It asks that of the price, and no longer of the order.

## What it costs

The book keeps the last block's measures, at most one for each market. They are in its digest and in checkpoint 10. The first block of protocol 2 samples 0.
An order that rests still counts as soon as it did, unless it came to rest among the takers. Then it counts one block later.
A maker that sends a taker before its quotes in the same market, in every block, is still not counted.

As before, somebody who watches the gossip can cancel a quote whenever a taker is on its way. That loses the sample, so each sample still takes a block in which nobody tried.

## Tests

The thief has a new member, which requotes up to 4% beyond the index in every way, and sometimes only cancels. Its referee holds a trial of each block with one more taker at the front.
Every impact price must have been shown before that block, and that taker must get it. Eight games fail under the third option, and also if orders count however late they came.
`TestARequotedPriceCountsForFundingOnlyIfTakersCouldSeeAndReachIt` has the review's case and three cheats, on a book that is restored before every block.

## Attempts to break the fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. A quote must be on the book at the end of two blocks in a row, as before, and is now open to the takers of both. So steering the rate is no safer than it was.
