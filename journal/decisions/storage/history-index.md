# History: 70,000 entries a second for a twentieth of a core

Status: current.

## The problem

Traders want their fills and finished orders by account, and trades and candles by market. The archive has them only by height.
At the peak 60,000 orders end and 2,400 fills are made each second, from 20,000 accounts, and a validator had about 0.2 of a core
left under its target. The aim was under 0.1 core, with the index on by default.

## What the archive did not have

- **What was ordered.** An outcome has no market, price or size. The index could remember them from when the order came to rest,
  but that is a second copy of 3 million orders, and it would know nothing of a book fetched from peers. So the matcher hands over
  `Terms` beside each outcome. The book's record had all of them but time in force, reduce-only and the trigger, which now take one
  byte of its padding. Reading them from the order's evidence would have cost a decode for each cancel; only orders with a trigger do that.
- **What a fill did**: start position, closed profit and client ID; and transfers and funding. `Result.Notes` works these out after
  the commit from the block and the ledger before it, so matching and checking are unchanged. They are saved in the block's own
  write. Writing them in the background would have left a hole after every crash.

No header commits to either. So the fills of blocks that a validator jumped over, which it fetches with proof, come without notes.

## Options for the index

`BenchmarkPeak` feeds 600 s of made-up blocks with the peak's counts and skew to a real archive and index, about 30 times faster than
life, with unfilled orders kept for 5 minutes. Cores are the process's CPU time for each second of trading, less 0.033 for the archive
alone. Each row is one run at 8a4d226 with the edit named, on a shared 32-core machine with a load average of 26 to 38. An earlier
pair of runs of the chosen row gave 0.057, so differences under 0.01 mean little. The edits were a few lines each and were not committed.

| Layout | Compression | Cores | MB/s written to tables | MB/s kept for 30 days |
|---|---|---|---|---|
| A key for each entry, stored every block | none | 0.186 | 12.8 | 0.43 |
| A key for each account and block (`maxSegmentBytes = 0`) | none | 0.109 | 10.0 | 0.42 |
| Segments of 2 MiB | none | 0.071 | 8.0 | 0.34 |
| Segments of 8 MiB | none | 0.053 | 7.0 | 0.33 |
| The same with no epoch in the key, and no pruning | none | 0.058 | 8.1 | 0.32 |
| Segments of 32 MiB | none | 0.044 | 5.3 | 0.31 |
| **Segments of 8 MiB** | **Snappy** | **0.062** | **5.9** | **0.21** |
| No index of orders: search the archive when asked | | 0 | 0 | 0 |

- The last row fails on reading. One archived block of outcomes takes 5 to 10 ms to load, so an account's last hour would take over a minute.
- 32 MiB segments save 0.01 core, for four times the memory and a burst four times as long on the disk that consensus syncs to.
- I expected varints not to compress, and meant to turn Snappy off. It saves a third of what is kept longest, for 0.01 core.
- I expected epochs in the key to save much compaction. Over ten minutes they do not, measurably. They stay because pruning is then
  one range deletion and not one for each account. I did not run long enough to see what they save over days.
- A key for each entry was less bad than I feared, and still nearly twice the aim.

Orders that never filled are 95% of all, at about 1.2 MB/s, so they have a retention of their own: an hour.

Queries in the chosen run, each asked once with the files in the page cache: the busiest account's newest 2,000 fills 1.3 ms and 100
orders 0.5 ms; all orders of the quietest 0.8 ms; 100 trades 0.1 ms; the day of 40 markets 0.3 ms; a search of the busiest account for
an order that is not there 27 ms.

## In a real validator

One validator alone under `peak.toml` at full scale for 100 s (491e22b, `GOMAXPROCS=4`, the same busy machine) used 2.28 cores and
2,932 MiB. From a 15 s profile:

| | Cores | Live heap |
|---|---|---|
| The three streams | 0.029 | 19 MB, and Pebble's memtables off the heap |
| Pebble's flushes and compactions, of **all** stores | 0.039 | |
| Terms in the matcher: `termsAt`, all of `report`, and some of `statements` | 0.009 to 0.02 | under 29 MB |
| Terms in the archive; notes | 0.004; 0.002 | 1 MB |

So history costs under 0.1 core. But the third row **is on the witness's path**: 3 to 6% of the matcher's 0.33 core at most, or 2 to 5 ms of a block.
`BenchmarkFollow/300k`, before and after 099c8a7 side by side, gave 290 and 271, 249 and 258, 324 and 359 ms, which the noise does not let me read.
A block that pays funding lists every position: 25 ms for 200,000 (`BenchmarkFundingNotes`), for which that block's save may wait, once an hour.
I did not measure 60 validators, or a slow disk.

## Never a wrong answer

Fills, money and orders come from three sources that can each lack different blocks, so each is a stream with its own height and holes.
A segment and its stream's progress are one write, so a crash only moves a stream back, and it reads the archive again. Every page lists
the gaps that overlap it, and "the index is behind" is just one more gap.

"There is no such order" was the hard one. The first version read the book and then required the index to have reached the book's height.
That is wrong while the book trails the ledger: a trader who has seen a fill in block H would be told that its order does not exist. Now
the book must have reached the newest block too. The tests also found that a chain whose first block comes long after its genesis time
reported history as pruned that had never existed, and a race between a query and a rebuild.

## Known limits

- Orders are missed for as long as a validator has no book, so after every restart. They are not fetched from peers, although statements could be proved.
- An unknown client ID cannot be told from one in a gap, however old.
- Finding one order reads all of the account's open orders under the book's lock, as `GetOpenOrders` does.
- If an archive is restored from a backup and goes on to other blocks, the index notices only when the archive passes its height.
