# Where the time went: one city

30 validators, scale 1, seed 22. Times are in ms.

  commit 150d5331
  settings: all default
  machines: 35; cores 4 to 8 (median 4); fixed work 43 to 84 (median 58) ms
  round trips: 1 to 10 (median 2) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 70 s

### A crossing order

46401 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.4 | 0.0 | 8.2 | 0.0 |
| To the validator | it is admitted | 7.4 | 1.0 | 17 | 1.0 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 15 | 0.0 |
| Gossip | the proposer has verified it | 16 | 1.0 | 23 | 0.9 |
| Waiting for a cut | the cut of its block | 26 | 2.1 | 255 | 2.1 |
| Match | the proposer has matched it | 23 | 0.2 | 84 | 0.3 |
| Waiting for the block before | it is proposed | 0.7 | 0.0 | 0.6 | 0.0 |
| Words and proposal | a quorum has prevoted | 16 | 1.5 | 24 | 1.5 |
| Prevotes | a quorum has precommitted | 8.1 | 1.5 | 11 | 1.5 |
| Precommits | the client's validator has a quorum's | 4.7 | 1.0 | 34 | 1.0 |
| Commit | that has stored the block | 2.5 | 0.0 | 7.1 | 0.0 |
| Delivery and proof | the client holds the fill | 5.4 | 1.0 | 33 | 1.0 |
| **All** |  | 125 | 9.2 | 514 | 9.3 |

Typical is the mean of the middle tenth. The p99 is 398. The slowest 1% lost most in: Waiting for a cut (76%), Precommits (12%), Delivery and proof (7%), The lab is late (3%). They heard from validators 23 (20%), 4 (8%), 27 (8%), and were sent in seconds 52 (45%), 31 (17%), 53 (16%).

### A block

863 blocks, of which 2 needed more than one round. They came 51 apart (p99 197), and were proposed 22 after their cuts (p99 81).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 29 | 18 | 24 | 36 | 76 | 50 |  |
| Has the cut | 30 | 2.2 | 2.9 | 5.5 | 20 | 8.5 | 1.0 |
| Has its book at the block before | 27 | 2.2 | 3.4 | 6.6 | 46 | 20 |  |
| Has the cut's batches | 27 | 5.5 | 7.7 | 15 | 60 | 35 |  |
| Has matched | 27 | 21 | 27 | 44 | 99 | 72 |  |
| Has saved the match | 27 | 26 | 33 | 53 | 108 | 85 | 1.2 |
| Has the block | 27 | 30 | 33 | 48 | 94 | 94 |  |
| Stops holding it | 26 | 32 | 36 | 39 | 46 | 97 |  |
| Has checked it | 26 | 32 | 36 | 40 | 48 | 97 |  |
| Has prevoted | 26 | 33 | 38 | 42 | 51 | 100 | 1.7 |
| Has a quorum's prevotes | 26 | 41 | 43 | 46 | 55 | 105 |  |
| Has precommitted | 26 | 43 | 46 | 51 | 63 | 108 | 3.2 |
| Has a quorum's precommits | 30 | 49 | 51 | 71 | 3515 | 114 |  |
| Has committed | 30 | 51 | 53 | 77 | 3560 | 119 | 4.2 |

### What held a validator up

The first 90% to commit a block took a mean of 58 from its cut: 37% computing, 15% sending, 19% on disk and 29% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 3.0 | 5% | 1.7 | 3.2 |
| waiting: for its book to reach the block before | 1.2 | 2% | 2.3 | 1.1 |
| waiting: for the cut's batches | 3.4 | 6% | 2.0 | 4.2 |
| computing: the match | 16 | 27% | 2.3 | 19 |
| on disk: batches and outcomes | 4.0 | 7% | 2.1 | 4.7 |
| waiting: for the proposer | 3.6 | 6% | 1.0 | 2.6 |
| sending: the block | 4.0 | 7% | 1.2 | 3.1 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.5 | 3% | 1.8 | 1.8 |
| computing: the check | 0.2 | 0% |  | 0.3 |
| on disk: before the prevote | 1.6 | 3% | 1.7 | 2.1 |
| waiting: for others to prevote | 4.2 | 7% | 1.2 | 0.0 |
| sending: prevotes | 0.8 | 1% |  | 0.4 |
| computing: prevotes, and their queues | 2.0 | 4% | 1.6 | 2.9 |
| on disk: before the precommit | 2.7 | 5% | 1.7 | 3.5 |
| waiting: for others to precommit | 2.8 | 5% | 1.6 | 2.2 |
| sending: precommits | 0.8 | 1% |  | 0.8 |
| computing: precommits, and their queues | 3.6 | 6% | 2.0 | 2.7 |
| on disk: the block | 2.6 | 4% | 2.0 | 2.8 |

That last prevoter was most often validator 4 (7%), 23 (6%), 28 (6%), 24 (5%), 8 (5%).

### The machines of the 30 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.53 | 1.73 | 1.97 | 2.04 |
| Cores that the host used in programs | 1.02 | 1.40 | 1.51 | 1.72 |
| Cores that it used in the kernel | 0.79 | 0.97 | 1.13 | 1.18 |
| Cores stolen by other guests | 0.02 | 0.15 | 0.64 | 1.78 |
| Idle cores | 0.39 | 1.37 | 1.61 | 1.80 |
| % of the time that some thread waited for a core | 34 | 42 | 51 | 60 |
| % of the time that some thread waited for a disk | 1.84 | 2.68 | 4.01 | 7.95 |
| % of the time that the disk was busy | 9.54 | 11 | 15 | 25 |
| Writes to the disk a second | 448 | 746 | 758 | 765 |
| MB/s to the disk | 12 | 19 | 21 | 21 |
| MB/s to validators | 0.57 | 7.09 | 15 | 32 |
| MB/s to clients | 0.46 | 1.67 | 2.21 | 3.51 |
| Fixed work, ms | 44 | 58 | 68 | 84 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (72%), its own computing (20%), waiting for others (3%), a slower host (3%), its disk (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 9 | tokyo | 78% | 5749 | a robbed host (100%) | computing: precommits, and their queues (90%) | 56 | 1.67 | 1.78 | 0.46 |
| 20 | tokyo | 73% | 1951 | a robbed host (100%) | computing: precommits, and their queues (90%) | 62 | 2.01 | 1.05 | 0.68 |
| 13 | tokyo | 34% | 260 | a robbed host (100%) | computing: precommits, and their queues (83%) | 52 | 1.77 | 0.71 | 1.32 |
| 21 | tokyo | 23% | 95 | a robbed host (100%) | computing: precommits, and their queues (71%) | 46 | 1.87 | 0.64 | 1.35 |
| 25 | tokyo | 22% | 192 | its own computing (94%) | computing: precommits, and their queues (93%) | 59 | 1.79 | 0.34 | 1.36 |
| 5 | tokyo | 13% | 64 | its own computing (73%) | computing: precommits, and their queues (70%) | 68 | 2.01 | 0.15 | 2.21 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1348 | 53 | 1 | 29 | 435 | 397 | 12 | 12 | 5.7 | 11 | 13 | 25 | 33 | 40 |
| 980 | 32 | 0 | 8 | 349 | 211 | 93 | 94 | 11 | 57 | 66 | 115 | 127 | 141 |
| 1246 | 47 | 0 | 7 | 271 | 163 | 78 | 78 | 9.5 | 45 | 54 | 91 | 101 | 110 |
| 1377 | 55 | 0 | 25 | 252 | 151 | 66 | 67 | 10 | 49 | 60 | 83 | 93 | 103 |
| 871 | 25 | 0 | 9 | 248 | 156 | 54 | 54 | 12 | 48 | 55 | 74 | 84 | 95 |

