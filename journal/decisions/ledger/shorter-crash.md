# A shorter crash

Status: current.

**A fall now leaves a pool due for 15 blocks and not 19, and a million keys expire in half the time. A crash's ordinary block is not clearly faster,** so `big-crash.toml` very likely still misses. It was not run again.

## The problem

[On 20 validators](../../runs/measurements/size-on-separate-machines.md#twenty-validators) the worst phase made 63% of its fills, and a pool was due for 17.5 s. `BenchmarkBigCrash` repeats those blocks, each with half a second of trading.
Its profile had 109 s of CPU in 120 blocks, of which 16 s were on the one goroutine that trades: 9.4 for placements, 3.2 for liquidating, and 2.5 for opening. No function had over 6%.

## Each change by itself

These are seconds of CPU in single profiles on three cores of a busy machine, whose speed drifted by up to a fifth.

| Change | Where | Before | After |
|---|---|---|---|
| Due pools, counterparties and the liquidations' makers are fetched by shard, and the queues ranked by market | Liquidating, on the goroutine that trades | 3.2 | 1.5 |
| A plan's parties are copied by shard too | Its fills, on that goroutine | 0.63 | 0.29 |
| An alarm that rang at the last block's marks is not listed again | The survey | 3.9 | 1.7 |
| A scan reads a page ahead | Scoring counterparties | 2.8 | 1.7 |
| Two pointers are compared, where comparing their array called `memequal` | Finding pages | 2.7 | 1.5 |
| A set of bits for markets beyond the 64th | Finding a position | 3.3 | 1.3 |
| A ladder's makers are read again when its next taker is near | The takers' walks | 4.5 | 2.8, in a run that was a fifth faster elsewhere |

The shadow also lists the due pools while the matcher does, a review reads each market's totals once, and sealing sorts, notes and hashes side by side. Those were not timed apart.
All 120 blocks had the same counts of fills after all but the last row, which came after the change of rule below.

## Together

Old and new ran in turn on eight cores of an idle machine, with the deadlines' benchmarks on another eight. Every run is shown.

| | Before | After |
|---|---|---|
| The mean block, ms | 262, 234, 236 | 215, 242, 234 |
| Its CPU | 946, 827, 832 | 762, 857, 822 |
| Its placements | 95, 84, 84 | 79, 91, 87 |
| Its liquidating, closing and sealing | 75, 67, 68 | 53, 60, 58 |
| The slowest block | 845, 684, 718 | 709, 755, 802 |
| Blocks with 4,096 forced fills or more | 39 | 35 |
| Their sum, s | 14.7, 13.1, 13.2 | 11.1, 12.6, 12.0 |
| A million keys expire, s | 0.93, 0.81, 0.83 | 0.47, 0.42, 0.45 |
| A million switches fire | 0.69, 0.50, 0.67 | 0.28, 0.31, 0.29 |
| A million switches for quotes fire | 0.56, 0.46, 0.81 | 0.26, 0.28, 0.37 |

**The mean block is within the noise there.** On three cores of the busy machine it fell from 372, 353 and 579 ms to 330, 313 and 336, and a block with 16,384 forced fills from 726, 643 and 831 to 500, 512 and 536.
Keys fell from 1.87, 1.84 and 1.60 s to 0.81, 1.11 and 0.78. I had expected the idle machine to gain more, since the serial part shrank. Perhaps reading ahead pays only where others contend for the cache. That was not tested.
The old code's keys were already under a second on this machine. The earlier 1.20 s came from another.

## One grace for all

The benchmark showed five more blocks at the end of the second fall. Once the list was no longer full, its count went back to 0, and the last 8,192 pools began a grace of their own, though they had been due as long as the first.
A listed account now takes over the list's count. The price is that those pools are deleveraged where the book would have taken most: about 14,000 more such fills, and 16,000 fewer with the book.
A pool that first falls due in the block after a full list loses its grace too, as it did in every block with a full list.

## Keys

Each lapsed deadline was a chain of about ten cache misses, and one goroutine then marked a million orders. The chains are now followed 32 at a time, and the shards do all of a marking but its ladder's part.

## The history index

Pebble's counters in a lone validator at the peak showed two segments of orders in each minute. They overlap, so compaction wrote both again. `BenchmarkPeak` gave these, for half an hour of trading, once each.

| | MB/s written |
|---|---|
| Before | 1.96 |
| Files end at tables and floors (9657ba62) | 1.99 |
| **Segments of 80 MiB, which hold a minute** | **1.03** |
| Both | 1.03 |

I had guessed that files which span two tables were the cause. The price of the larger segment is up to 48 MiB more in memory, twice that while it is stored, and up to a minute to index again after a crash. Well above the peak, a minute has two segments again.
Ending a file at each epoch would be a trap: a pruning's range covers millions of epochs, and Pebble would make a file for each.

The same counters gave the engine's database 1.4 MB/s in its first five minutes, of which 0.55 were its log, and the ledger's 0.6. [The cut log and the checkpoints](../../runs/measurements/an-hour-at-the-peak.md#a-terabyte-a-day) are larger, and nothing new was found for them.

## A restart

One home with a million accounts and 2.8 million orders was started on three busy cores, with no load. It took 1.8 s to read the genesis, 1.4 the ledger, 1.0 to start the engine, 5.0 to read the book, and 3.2 to replay 41 blocks.
The genesis is now marshalled for its hash side by side. **No gain could be shown:** 17.3, 13.0 and 24.7 s before, and 14.3, 13.2 and 26.6 after.
Reading the book beside the ledger could save 2.4 s where cores are spare. It was not built, since the book's folder must not be opened before the archive is locked and checked.

## Left

- An ordinary block of the crash takes about a third of the time that it covers, on an idle machine. Nearly half of that is placements, mostly on one goroutine, and most of the rest is cancels and pre-trade checks.
- A large plan still takes two blocks in which nobody trades, and its parties' orders are dropped. That alone leaves over 1% of the worst phase's crossing orders unfilled. [Protocol 4 ends that](crash-in-one-block.md).
