# From a cut to a vote

Status: current.

**A match on four cores takes an eighth less time at the peak, and a fifth less in a fall.** In a whole validator, a block is checked an eighth sooner. We had hoped for a third or more.
**The targets of 7 µs a message and 25 µs a fill are still missed,** at 11.6 and 38. What remains is waiting for memory, spread over all the code.

## The problem

[On separate machines](../../runs/measurements/final-runs-on-separate-machines.md) a block waited for its match while cores stood idle. We timed the start and the length of every step in the rig's validator,
on four cores of a busy machine, for blocks of 250 ms. These are medians in ms, before this work.

| Step | Peak | Fall, 4,900 fills | On how many cores |
|---|---|---|---|
| Ordering the envelopes, opening the block | 6 | 5 | Mostly one |
| Cancels and pre-trade checks | 21 | 20 | All, shared with the survey of due accounts |
| Fetching makers | 2 | 7 | All |
| The makers' passes and the trades | 8 | 30 | One, and one for the shadow |
| Liquidations and reviews | 3 | 6 | One, and then all |
| Sealing | 8 | 15 | All, with a serial chain of 9 for the records |
| Saving the outcomes | 8 | 9 | One. It was encoding and compressing, and hardly the disk |
| The last check | 2 | 6 | One, and then four |

In the loop of trades, about two thirds of the samples were cache misses.

## Each change by itself

`BenchmarkPhases` on four cores of an idle AMD EPYC without AVX-512, 80 blocks a run, five builds side by side. Times are ms from the input to the sealed block, and every run is shown.
Each row includes those above it. Runs of one build differ by up to a tenth, so only the last column tells the small changes apart.

| Change | Peak | Fall | The phase that it was for, at the median |
|---|---|---|---|
| Before (72715de8) | 45, 43, 43 | 89, 79, 81 | |
| Expiries are filed after the vote, and the survey begins later (b8f10191) | 40, 44, 40 | 83, 80, 82 | Sealing at the peak: 7.5 to 5.9 |
| The forecast follows the makers' passes, and plans each trade's memory (8af95356) | 38, 40, 41 | 78, 75, 73 | Placing in a fall: 39 to 33 |
| Positions are valued in registers, and a trader's standing says whether it is due (816ebe1b) | 40, 39, 41 | 77, 75, 71 | Closing in a fall: 6.2 to 4.4. Placing gained nothing |
| Records are stored in 16 parts (bb6d2d10) | 40, 40, 37 | 70, 67, 72 | Sealing in a fall: 14.4 to 12.4 |
| Prefetch instructions replace loads (38241c5c) | 37, 36, 39 | 59, 67, 65 | Cancels in a fall: 17.9 to 15.6 |
| Other work (cbea532c) | 35, 39, 39 | 65, 70, 62 | |
| The survey passes over cushioned accounts (97cbe9e9) | 39, 40, 37 | 69, 68, 61 | None here. On the busy machine the survey went from 4.1 to 2.5 ms in a fall |
| The shadow notes and hashes fills as they come (c5adfe16) | 37, 38, 39 | 68, 63, 67 | Sealing in a fall: 12.0 to 10.9, and placing may have lost as much |
| The desks find the owners of expiries, and impacts read ahead (8e0b570f) | 38, 37, 35 | 66, 66, 66 | Opening and cancels at the peak: 18.7 to 17.1 |

A block's CPU fell from 120 to 109 ms at the peak, and from 218 to 196 in a fall.

The benchmark neither saves outcomes nor checks signatures, so only the rig shows three more changes, which were not timed apart.
The statements are encoded once, and compressed in pieces side by side. The last check runs while they are written. And the orders' signatures are checked during the trades.

The rig ran both builds in turn on the idle machine. These are mean ms from the cut until the block was checked. The host was busier in the first old run, which did not carry half a million, and in the last new one.
Other work lies between the two commits, on the collector too. The validator's memory in the fall rose from 3.3 to 5.9 GB with the same garbage, probably by that work.

| | 72715de8 | 75429ddb |
|---|---|---|
| The peak, 4 cores | 87, 68, 69 | 58, 60, 67 |
| A fall, 4 cores | 151, 110, 110 | 96, 98, 107 |
| Half a million, 8 cores | 755, 187, 183 | 148, 153, 162 |
| The peak, side by side on the busy machine | 96, 66, 78 | 78, 59, 65 |
| A fall, likewise | 206, 145, 135 | 119, 114, 105 |

Two changes are off the path. These figures are from the busy machine, with one or two runs each.

| Change | Gain |
|---|---|
| Points are moved in AVX2 assembly (f957040d) | A signature among 512, without AVX-512: from 6.6 and 6.3 µs to 6.5 and 5.8 |
| A sweep passes over the markets that it cannot reach (353eb712) | A mass quote, when a maker moves a tenth of its ladders: from 185 to 93 µs. Cancels and placements take about 90, so it is no longer dearer, and still no cheaper |

## What a message and a fill cost

db3998e8 and 75429ddb ran in turn, by [the earlier method](../ordering/cheaper-messages.md), on a machine of 32 cores without AVX-512. All runs were sustained, with no violation.

| | db3998e8 | 75429ddb |
|---|---|---|
| µs a message | 14.2, 13.6, 14.7 | 12.6, 11.0, 11.6 |
| The same without checkpoints, which fell only in the old profiles | 13.0, 12.4, 13.4 | 12.6, 11.0, 11.6 |
| µs a fill | 47, 40, 42 | 48, 26, 38 |
| Fill p99 in the fall, ms | 1,067, 891, 1,194 | 762, 674, **2,916** |
| Seconds for which the host kept the machine's processors waiting | 1, 1, 48 | 1, 33, 124 |

**These runs are noisy.** The host was short of processors in the last three. In the first new run, 16 µs of the fill's 48 were in no stage, and we do not know what that was.
The stages below add up to 33 µs a fill, where db3998e8's add up to 45.

| Medians | A message: old, new | Times its floor | A fill: old, new | Times its floor |
|---|---|---|---|---|
| Verify | 4.6, 3.9 | 5 | | |
| Match | 3.2, 3.2 | 6 | 14.2, 17.3 | 5, for these three together |
| The voter's check | 0.1, 0.0 | | 9.7, 4.4 | |
| Trie and sealing | 0.2, 0.2 | | 9.1, 4.0 | |
| Decode | 0.6, 0.5 | 3 | | |
| Admit, serve, and the summary of open orders | 1.7, 1.7 | | | |
| Archive, history, compaction | 0.8, 0.5 | | 6.8, 6.2 | |
| Collector | 0.8, 0.2 | | 5.3, 0.9 | |

Fetching the shadow's accounts and checking signatures early now count as matching. So most of the check's fall is the match's rise.

## Why matching slows as a run goes on

Over five minutes of the peak on the rig, the book's work grew little. What grew, from 6% of the match and sealing to 16%, was the work that depends on how many positions an account has,
and on how many records there are. The workload's accounts trade in markets drawn at random, so the busy ones come to hold all 40. Each block values all positions of every sender, and
copies and hashes all those of every party to a fill. The fills also rose by a sixth. That is about the tenth by which the median host slowed. It was one run on a busy machine.
In profiles from separate machines, the larger swings of slow hosts follow the time that their hypervisors take away.

## What failed, and wrong guesses

- **The same shards for each processor in every step** (db1931e5). One core needs up to a third less CPU for a block than four, so we blamed the moves between caches.
  At the peak a block took 38 to 46 ms without it and 39 to 46 with, and a fall was no different.
- **64 shards,** so that each would fit a core's own cache. Nothing changed on four cores, in a fall or at half a million.
- **Prefetching for writing, reading five orders ahead, and waking the shadow a third as often.** A fall took 66, 65 and 65 ms at the median, against 66.
- **Keeping the shadow's accounts off the matcher's cache lines** (e74acb94), and **reading ahead in post-only orders that cross** (d5384373). The profile blamed both, and they are kept.
  But together they gave 35.2 against 35.6 ms at the peak, and 66 against 64 in a fall, which is noise.
- **That real prefetching would remove the misses.** The loop of trades went from about 5 to between 3 and 4.7 µs a fill, by the host. The hints themselves now take a tenth to a fifth of the samples.
- **That ten limbs would halve verifying with AVX2,** as the earlier entry says. Counting the instructions of a squaring gives about 150 against 185, so it was not built.

## What was not built

**Trades on several cores.** In a fall the match needs 196 ms of CPU, so four cores could not take under 49 ms where they take 66. At half a million on eight cores the loop is 27 ms of 128.
That gain would need a new rule for cross margin.

Hashing an account's positions apart would end the slowing, but changes the ledger's root. Larger batches would take about a quarter off verifying, by calculation, and add up to 25 ms to a fill.
