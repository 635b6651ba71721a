# A quick start after a loss of power

Status: current. It replaces the period of [writing less](../storage/write-less.md#the-period-against-the-time-to-come-back).

**After a power cut of 60 validators at the peak, the first block came after 5 s and the first fill after 19.4 s.** They had taken 17 s and 29 s on 76b2f28f. The targets are 10 s and 20 s.
After a second cut 24 s later they took 8 s and 25.4 s. The last change below is for that, and was made after the run.

## The problem, and its limit

`power-twice.toml` runs on 60 machines of 4 cores, with cold disks of 3,000 operations and 125 MiB a second. Each column is one run, on different hosts. Times are seconds from the power.

| First cut of power | 6696300b | 2577aa7d | Limit |
|---|---|---|---|
| The median validator has started | 4.5 | 3.9 | |
| It has read its book | 10.4 | 5.3 | 4.4, for 550 MB |
| Blocks that the 21st book replayed | 68 | About 32 | |
| The 21st book is current | 16.4 | 7.7 | |
| The first block, which needs no book | 7.3 | 5.0 | |
| The first cut | 17.2 | 8.4 | |
| Work in the lanes by then, millions | 3.3 | 1.1 | |
| The first fill | None in 24 s | 19.4 | The first cut, and a quarter of the halt: 13.2 |
| **Second cut of power:** the 21st book; the first cut; the first fill | 16.8; 19.6; 34 | 12.4; 13.6; 25.4 | |

A start now logs `the steps of the start`, each with its time and the bytes read so far.

## What each change gains

One validator of 4 cores started alone, from the home of a rig at the peak: 3.1 million orders in 479 MB, 60 lanes, and 40 blocks to replay. Its reads went through a model of such a volume, with one queue, 0.5 ms of latency, and the kernel's reading ahead of up to 8 MiB.
The builds took turns, three times. The machine was busy, so differences under a second are not shown.

| Each row adds to the last | Until the book is current, s | Reads of the disk |
|---|---|---|
| Before | 12.6, 13.4, 12.2 | 14,500 |
| The book is read from the first moment, in chunks of 512 KiB | 10.5, 10.0, 10.0 | 14,200 |
| A full segment of the cut log has a summary | 9.6, 9.8, 9.0 | 10,400 |
| A cut's batches share reads ([bug 4341](../../bugs/fixed/storage/bug-4341-a-cold-replay-read-batch-by-batch.md)) | 8.5, 7.8, 6.9 | 3,700 |
| The floors' batches are verified on all cores | 7.9, 8.4, 6.3 | 3,700 |

The last row's gain is lost in the noise. Its own step fell from 1.2 to 0.6 s in one pair of runs. The disk alone needs 5.1 s for the 640 MB.

- **A period of 16 s, from 38 s or more.** The old build took 17.4 s from a home that it had written itself, with 92 blocks to replay and no summaries, against 12.5 s from this one. That is one run each, and a start's age is a matter of luck.
- **Doubtful cancels wait** ([bug 4340](../../bugs/fixed/ordering/bug-4340-every-cancel-from-an-outage-was-urgent.md)). That is the row of work in the first table. It was not timed by itself.

Of four validators that were restarted at the peak among 13, the slowest was current after 12.5 s, and the others after 4.1, 5.8 and 9.8 s.

## The period

A checkpoint is due once the matches since the last have taken 2 s. But a period has at least a second of trading for every 200,000 orders, and is twice as long as the last checkpoint took to write.

| Option | |
|---|---|
| Halve the old period everywhere | At five times the peak checkpoints already followed each other without a break, on a full disk. The book would also have waited for its disk twice as soon |
| A shorter period only for deltas | Landed first. Going by the time of the last write covers that, the overload and slow hosts in one rule |
| **Few checkpoints in the pause after a halt** | **Landed, and undone.** The pause lasts as long whatever the books do. Its blocks are few and heavy, so at the second cut of power the 21st book had 56 blocks to replay at 120 ms, where it had had 32 at 74. For the same reason the least period is now a time, and not a number of blocks |
| Make every checkpoint a base of the next, as before | A start reads each base whole. Some 70 MB of each are of no use to the next, so at 16 s a start could read 1.1 GB more. One becomes a base once as many orders have arrived as rest, which is about each minute |
| Bases that hold only the orders which have lasted | Not built. By arithmetic it saves 80 MB in this workload and up to 350 MB late in a snapshot's life, for a second pass over the book |

**It costs about 4 MB/s at the peak,** by arithmetic: 110 MB each 16 s, against 3 MB/s before. A checkpoint typically took 2 s to write on the 60.

## Other options

| Option | |
|---|---|
| Only warm the page cache while the stores open | The decoding would still wait for them, and they wait behind the book's reads |
| Leave reading ahead to the kernel | It may queue 16 MiB for each file, and the stores make about a thousand small reads in turn. Not measured by itself |
| Write a segment's summary afterwards, with no sync | The hosts keep pages dirty for long, so a power cut would take it. A sync of its own would race with the file's reuse. It adds 0.2 MB to one sync in forty |
| Give up a proposer at once if its advert shows a book far behind | Not built. It would save one crossing of two for each declined round, and three came before the first cut: about 0.4 s. Those in the pause do not lengthen it |
| Trust the floors' batches on the own disk | Not built. Nothing else in the cut log is trusted, and it may come from a backup |

## What stands in the way

1. **The pause runs to its bound of 10 s,** although the backlog had drained after 7.5. It waits for any one lane, and a dozen validators still reported that they were backed up. The first fill comes about a second after it, since takers are refused until then.
2. **The book's bytes.** Nearly all are signatures and hashes. A book that has turned over takes 600 MB, where this one's preloaded orders take 370. With its deltas that is 6 to 10 s of such a disk, by arithmetic, so **an older network will be up to 5 s slower than this run.**
3. **A replay takes 75 to 130 ms a block** beside the returning cancels, and 45 ms alone.
4. The ledger on disk trails by up to 32 blocks, whose batches are verified again as floors. That took 2 s after heavy blocks.
5. In the 30 s after each return, 1 to 2.5% of fills were stale. Nearly all their cancels had had no answer from their validator. That was as common before, and was not traced.
