# From one heavy block's cut to the next

Status: current. It follows [around the match](around-the-match.md).

**The matcher itself is no quicker by any amount that its benchmark shows.** What made heavy blocks slow on real machines was memory: [its first touch](warm-before-a-crash.md), and leaks. The rest is a few milliseconds in each of three places.

## The problem

In `crash-with-liars.toml`, "the match, and the block before" took 557 ms of a fill's 1,465, with 3.5 of 8 cores idle. A block's time sets the next block's size, so a gain there compounds.

An execution trace of the rig, on 8 cores, divides a block of 250 ms of the crash's flow like this.

| Step | ms |
|---|---|
| Reading the cut | 3 |
| Opening the block | 9 |
| Preparing the orders | 22 |
| The makers' passes | 9 |
| Fetching the takers' accounts, and their makers' | 12 |
| The takers, on one core | 21 |
| Liquidations | 10 |
| Closing | 5 |
| Roots, outcomes and the body | 18 |
| Saving the outcomes, of which half is compression | 11 |
| All, with what lies between the steps | 127 |

The profile is flat, as earlier entries found. Its largest symbol is the wait for prefetched lines, at about 11%.
**The limit of matching takers in parallel** is the serial takers' share, which was a sixth of this block and up to a third of others. That is small beside the factor of 4 to 10 that growing memory cost, so it was not built.

## Each change by itself

| Change | Gain | Method |
|---|---|---|
| The desks remove the post-only orders that crossed, after the makers' passes (`match/crossing.go`) | The post-only pass: 7.8 ms a block became 3.4. The limit orders' pass: 1.6 became 0.9. The work moves to the desks, and does not vanish | One pair of runs on 8 cores, with the same headers |
| A block's lots are drawn with one look-up for each envelope | 6.7, 7.6 and 8.3 ms became 4.9, 6.3 and 5.7 | `BenchmarkMerge` on 2 cores, in turn |
| Outcomes are written while later ones are still being compressed | 20.5, 17.8, 19.1 and 21.1 ms became 16.2, 15.3, 16.4 and 15.4 | `BenchmarkUrgentValues`, in turn |
| [A block's walks go with the block](../../bugs/fixed/matching/bug-4362-a-walk-kept-old-ledgers.md) | The live heap after a crash: 2.37 GB became 1.85, where it was 1.5 before the crash. A collection: about 190 ms became 110 | One run each on the rig |

After them the block above took 115 to 122 ms, in single runs on a busy machine.

`BenchmarkBigCrash` has only the core, with level memory. It ran in turn on 5b20359d and with these changes, on 8 cores of a machine whose other load fell meanwhile.

| ms a block, in each pair | Before | After |
|---|---|---|
| All blocks | 150, 126, 75 | 127, 120, 77 |
| Blocks that force positions shut | 232, 194, 123 | 197, 191, 120 |
| The worst block | 596, 436, 306 | 433, 415, 284 |

The quietest pair shows no gain in the mean. No result changed: `make differ` agreed with both older releases over 8,030 blocks each.

## Memory in an overload

| Change | What it held in `five-times-the-peak.toml` | What it costs |
|---|---|---|
| All that is kept decoded for a trailing book has one bound | 2.4 GB on one validator | Batches beyond the bound are decoded twice |
| [A checkpoint holds only the orders that it has](../../bugs/fixed/matching/bug-4360-no-order-is-freed-between-checkpoints.md) | About 2 GB after a minute, and growing | |
| A trailing history keeps no book that only it has read | 0.2 to 0.3 GB | |
| [News for admission is bounded by outcomes](../../bugs/fixed/ordering/bug-4363-news-for-admission-counted-in-blocks.md) | Over 1.7 GB on a trailing validator, by inference | A replay waits for admission sooner |

The second and third took 13 of 16 validators from between 9.1 and 11.8 GiB to between 7.1 and 7.7. The three whose books trailed still held about 10, which the fourth is meant to cure, and it has not been run on separate machines.
Between the same two runs the match's leg went from 261 ms to 138, but the hosts and much other code differed.

## What lost

- **Trimming the forced phases** ([the patch](from-cut-to-cut-forced-trims.patch), which applies to a44c7d9a). It takes up eight counterparties at once, and prefetches the pools that are due. Over 66 blocks, 187 ms became 178 and 286 became 272, which is within the noise.
- These were judged on paper, and not built:
  - Hints to the shadow ledger about liquidations. It lags by only 1 ms.
  - Saving outcomes while the ledger is sealed, or off the proposer's path. The whole save is 11 to 16 ms.
  - Sharing the review of accounts with the shadow.
  - Bounding the recent books by their size. It is about 0.12 GB, and the API would read the same books again and hold them.

## What is left

- The few blocks that deleverage, or follow a gap in prices, take 300 to 550 ms on real machines.
- A host that loses cores to its neighbours matches slowly whatever the code does.
- With the disk at its cap, as under checkpoints that follow each other, saving the outcomes has tails of 100 to 300 ms before a vote.
