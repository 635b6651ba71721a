# Where the time went in 0.3.0: one-city

30 validators, scale 1, seed 8013. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 33; cores 4 to 8 (median 4); fixed work 56 to 154 (median 79) ms
  round trips: 1 to 12 (median 2) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 30 to 150 s

### A crossing order

112447 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.8 | 0.0 | 1.4 | 0.0 |
| To the validator | it is admitted | 8.4 | 1.0 | 15 | 1.0 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 20 | 1.0 | 48 | 1.0 |
| Waiting for a cut | the cut of its block | 34 | 2.1 | 350 | 2.3 |
| Match | the proposer has matched it | 33 | 0.2 | 99 | 0.6 |
| Waiting for the block before | it is proposed | 1.5 | 0.0 | 1.2 | 0.0 |
| Words and proposal | a quorum has prevoted | 20 | 1.5 | 31 | 1.5 |
| Prevotes | a quorum has precommitted | 11 | 1.5 | 14 | 1.5 |
| Precommits | the client's validator has a quorum's | 5.5 | 1.0 | 18 | 1.0 |
| Commit | that has stored the block | 2.6 | 0.0 | 7.1 | 0.0 |
| Delivery and proof | the client holds the fill | 5.7 | 1.0 | 12 | 1.0 |
| **All** |  | 156 | 9.3 | 611 | 9.9 |

Typical is the mean of the middle tenth. The p99 is 497. The slowest 1% lost most in: Waiting for a cut (87%), Gossip (8%), Precommits (3%), Match (1%). They heard from validators 28 (14%), 27 (7%), 19 (6%), and were sent in seconds 68 (29%), 36 (28%), 67 (11%).

### A block

1725 blocks, of which 7 needed more than one round. They came 57 apart (p99 289), and were proposed 30 after their cuts (p99 112).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 29 | 23 | 30 | 55 | 108 | 77 |  |
| Has the cut | 30 | 2.5 | 3.4 | 6.5 | 19 | 12 | 1.0 |
| Has its book at the block before | 28 | 2.6 | 4.5 | 16 | 79 | 34 |  |
| Has the cut's batches | 28 | 6.8 | 11 | 33 | 93 | 49 |  |
| Has matched | 28 | 28 | 40 | 74 | 144 | 99 |  |
| Has saved the match | 27 | 34 | 48 | 82 | 152 | 113 | 1.2 |
| Has the block | 28 | 38 | 43 | 67 | 129 | 130 |  |
| Stops holding it | 26 | 41 | 47 | 51 | 62 | 136 |  |
| Has checked it | 26 | 41 | 47 | 52 | 63 | 136 |  |
| Has prevoted | 26 | 43 | 50 | 55 | 68 | 140 | 1.7 |
| Has a quorum's prevotes | 26 | 54 | 56 | 60 | 72 | 147 |  |
| Has precommitted | 26 | 57 | 60 | 67 | 82 | 153 | 3.2 |
| Has a quorum's precommits | 30 | 64 | 66 | 90 | 739 | 160 |  |
| Has committed | 30 | 67 | 70 | 97 | 778 | 167 | 4.2 |

### What held a validator up

The first 90% to commit a block took a mean of 74 from its cut: 38% computing, 14% sending, 16% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 3.6 | 5% | 1.7 | 4.0 |
| waiting: for its book to reach the block before | 2.4 | 3% | 2.3 | 3.3 |
| waiting: for the cut's batches | 4.5 | 6% | 2.1 | 6.0 |
| computing: the match | 21 | 28% | 2.4 | 23 |
| on disk: batches and outcomes | 4.2 | 6% | 2.2 | 4.6 |
| waiting: for the proposer | 5.9 | 8% | 1.3 | 4.1 |
| sending: the block | 5.0 | 7% | 1.5 | 3.8 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.8 | 2% | 2.0 | 2.1 |
| computing: the check | 0.3 | 0% |  | 0.6 |
| on disk: before the prevote | 1.8 | 2% | 1.9 | 2.4 |
| waiting: for others to prevote | 5.4 | 7% | 1.4 | 0.0 |
| sending: prevotes | 0.8 | 1% |  | 0.3 |
| computing: prevotes, and their queues | 2.8 | 4% | 1.9 | 3.9 |
| on disk: before the precommit | 3.3 | 4% | 1.9 | 4.4 |
| waiting: for others to precommit | 3.6 | 5% | 1.9 | 2.7 |
| sending: precommits | 0.8 | 1% |  | 0.8 |
| computing: precommits, and their queues | 4.3 | 6% | 2.1 | 3.7 |
| on disk: the block | 2.8 | 4% | 2.1 | 3.3 |

That last prevoter was most often validator 15 (7%), 21 (7%), 17 (6%), 13 (6%), 16 (6%).

### The machines of the 30 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.62 | 1.82 | 2.07 | 2.18 |
| Cores that the host used in programs | 1.29 | 1.52 | 1.77 | 1.89 |
| Cores that it used in the kernel | 0.79 | 0.92 | 0.99 | 1.10 |
| Cores stolen by other guests | 0.01 | 0.19 | 0.59 | 1.19 |
| Idle cores | 0.49 | 1.30 | 1.59 | 1.63 |
| % of the time that some thread waited for a core | 34 | 42 | 49 | 58 |
| % of the time that some thread waited for a disk | 1.58 | 2.55 | 4.17 | 5.52 |
| % of the time that the disk was busy | 7.65 | 10 | 14 | 17 |
| Writes to the disk a second | 465 | 636 | 651 | 655 |
| MB/s to the disk | 18 | 19 | 20 | 20 |
| MB/s to validators | 0.27 | 5.54 | 15 | 43 |
| MB/s to clients | 0.15 | 0.78 | 1.38 | 2.95 |
| Fixed work, ms | 56 | 75 | 96 | 154 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (68%), its own computing (16%), a slower host (11%), waiting for others (4%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 4 | tokyo | 68% | 5902 | a robbed host (100%) | computing: precommits, and their queues (92%) | 79 | 1.96 | 1.19 | 0.15 |
| 0 | tokyo | 34% | 150 | a robbed host (100%) | computing: precommits, and their queues (82%) | 71 | 1.73 | 1.06 | 0.30 |
| 2 | tokyo | 31% | 157 | a robbed host (100%) | computing: precommits, and their queues (80%) | 88 | 1.74 | 0.98 | 0.36 |
| 19 | tokyo | 28% | 98 | a robbed host (100%) | computing: precommits, and their queues (74%) | 60 | 1.83 | 0.59 | 0.74 |
| 12 | tokyo | 17% | 173 | a robbed host (100%) | computing: precommits, and their queues (80%) | 75 | 1.75 | 0.43 | 0.46 |
| 23 | tokyo | 16% | 205 | a robbed host (100%) | computing: precommits, and their queues (82%) | 91 | 1.73 | 0.45 | 0.39 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1388 | 68 | 1 | 9 | 581 | 503 | 37 | 37 | 5.1 | 41 | 48 | 59 | 69 | 83 |
| 1014 | 41 | 1 | 17 | 554 | 389 | 103 | 104 | 11 | 113 | 128 | 135 | 154 | 171 |
| 955 | 37 | 1 | 14 | 544 | 467 | 37 | 37 | 4.6 | 40 | 46 | 56 | 67 | 80 |
| 2349 | 134 | 0 | 15 | 464 | 285 | 141 | 141 | 5.8 | 70 | 81 | 158 | 168 | 180 |
| 1980 | 107 | 0 | 17 | 393 | 213 | 132 | 132 | 17 | 72 | 85 | 157 | 169 | 184 |

