# An hour at the peak

**The question for separate machines.** Are a validator's disk and memory level through an hour at the whole peak, with a cold store, and what does it write once its book and databases have stopped growing?
Four validators and their load need about 12 cores and 60 GB of disk for that hour. The one machine had neither to spare, and there a soak of seven minutes with one validator fell behind its load.
The smallest set that answers it is the soak's own four validators, on 4 cores each, and one machine for the load.

## Why no soak had been level

Listing each folder every 30 s showed bounds that take long to reach, and no leak.

| | Level after | Done |
|---|---|---|
| The consensus log | 24 minutes, at 1 GB | Its files now go 16 heights after their last use, and it has 6 to 13 MB. A lower limit of size was rejected: a height of many rounds could lose its own beginning |
| The cut log | About 50 minutes, at 2.2 GB for 1.5 of cuts | Each reused file kept the size of its largest cut. The best fit is now taken. That came after the hour had begun, so only a test with drawn sizes shows it |
| The book | 25 minutes. A checkpoint grows from 230 MB after the preload to 610 | Nothing. Preloaded orders share signatures, and long survivors do not |
| Volumes and history | 22 and 35 minutes, by `store.local_blocks` | Nothing |

## The hour

[The figures](disk-and-restarts.md) are of a build with the deltas and the trimmed log. It sustained 435 million messages and 8.4 million fills, with a fill p99 of 908 ms and none shed.
The machine of one validator was taken away at 2,310 s, so **the lab's checker never judged the run**. The soak's own checks passed on the other three.
Their disks went from 5,054, 4,970 and 5,036 MB in the third quarter to 5,288, 5,279 and 5,335 in the last, much of it in the cut log. Memory rose by 70 to 120 MB in that time, which is not explained.

## A terabyte a day

**The earlier figure of 16.6 MB/s was too low.** It came from 90 s just after the preload, when a checkpoint is small and no database compacts. The unchanged code wrote 24.7 MB/s in minutes 3.5 to 7 on a lone validator, and was still growing.
The hour's 25.4 is of a later state, so the two do not compare. By arithmetic, the deltas save 3.5 MB/s there. They would save 6 if checkpoints were not now [twice as frequent](../../decisions/recovery/restarts-at-the-peak.md).

| Option | Gain, MB/s | Verdict |
|---|---|---|
| Zstandard on the cut log | 0.9 to 1.3 (1.17 to 1.28 times, on real files) | No: 5 to 12 ms a block on the path of a vote |
| Zstandard on checkpoints, or on the consensus log | 0.4 and 0.1 (1.06 and 1.11 times) | No |
| **Checkpoints as deltas from the anchor** | 6, at the same period | Built. They have 60 to 260 MB, by the anchor's age |
| Each a delta from the last | About 2 more | Not built. A start would read up to seven files side by side |
| Pebble's separation of values for the engine | 1.2, which its compactions wrote | Not built. It is experimental, and needs a layout of tables that the tests of damage have never met |
| Unfilled orders in a database of their own | Perhaps 2. History takes in 1.3 and writes 4.1 | Not built, and the next thing to try |

With no checkpoint and no compaction at all, the cut log, archive, history and engine would still write about 13 MB/s, and a terabyte a day is 11.6.
So the target needs a design in which not every validator saves every signature. Since it could not be met, about two fifths of the deltas' gain was spent on quicker restarts, where a promise was broken.
