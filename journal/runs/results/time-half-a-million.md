# Where the time went: half a million

60 validators, scale 1, seed 37. Times are in ms.

  commit 895c2e9d
  settings: all default
  machines: 71; cores 8; fixed work 41 to 117 (median 65) ms
  round trips: 1 to 231 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 45 s

### A crossing order

290750 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.8 | 0.0 | 5.1 | 0.0 |
| To the validator | it is admitted | 15 | 1.6 | 233 | 1.1 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 46 | 0.0 |
| Gossip | the proposer has verified it | 87 | 53 | 60 | 52 |
| Waiting for a cut | the cut of its block | 238 | 115 | 1385 | 112 |
| Match | the proposer has matched it | 246 | 2.9 | 849 | 2.8 |
| Waiting for the block before | it is proposed | 89 | 0.0 | 13 | 0.0 |
| Words and proposal | a quorum has prevoted | 163 | 78 | 402 | 74 |
| Prevotes | a quorum has precommitted | 93 | 79 | 211 | 74 |
| Precommits | the client's validator has a quorum's | 78 | 70 | 90 | 70 |
| Commit | that has stored the block | 13 | 0.0 | 40 | 0.0 |
| Delivery and proof | the client holds the fill | 18 | 1.6 | 46 | 1.2 |
| **All** |  | 1062 | 401 | 3381 | 387 |

Typical is the mean of the middle tenth. The p99 is 3063. The slowest 1% lost most in: Waiting for a cut (90%), To the validator (9%), Waiting for a batch (1%), Match (0%). They heard from validators 34 (8%), 7 (6%), 24 (5%), and were sent in seconds 23 (44%), 24 (43%), 29 (3%).

### A block

64 blocks, of which 3 needed more than one round. They came 368 apart (p99 1451), and were proposed 287 after their cuts (p99 927).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 100 | 140 | 220 | 492 | 324 |  |
| Has the cut | 60 | 53 | 79 | 110 | 139 | 93 | 75 |
| Has its book at the block before | 55 | 73 | 98 | 118 | 466 | 178 |  |
| Has the cut's batches | 55 | 89 | 124 | 195 | 498 | 402 |  |
| Has matched | 55 | 241 | 287 | 383 | 746 | 1040 |  |
| Has saved the match | 54 | 267 | 320 | 414 | 817 | 1117 | 79 |
| Has the block | 59 | 389 | 413 | 467 | 784 | 1254 |  |
| Stops holding it | 58 | 400 | 427 | 465 | 552 | 1347 |  |
| Has checked it | 58 | 400 | 427 | 478 | 662 | 1358 |  |
| Has prevoted | 58 | 407 | 429 | 480 | 665 | 1366 | 79 |
| Has a quorum's prevotes | 59 | 496 | 505 | 548 | 667 | 1489 |  |
| Has precommitted | 59 | 504 | 512 | 553 | 682 | 1599 | 155 |
| Has a quorum's precommits | 60 | 585 | 587 | 610 | 1067 | 1668 |  |
| Has committed | 60 | 591 | 596 | 646 | 1166 | 1707 | 230 |

### What held a validator up

The first 90% to commit a block took a mean of 671 from its cut: 27% computing, 37% sending, 7% on disk and 28% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 9% | 3.4 | 85 |
| waiting: for its book to reach the block before | 21 | 3% | 4.3 | 15 |
| waiting: for the cut's batches | 29 | 4% | 4.2 | 35 |
| computing: the match | 168 | 25% | 4.9 | 177 |
| on disk: batches and outcomes | 27 | 4% | 5.1 | 32 |
| waiting: for the proposer | 67 | 10% | 3.1 | 48 |
| sending: the block | 69 | 10% | 3.8 | 76 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 13 | 2% | 4.6 | 19 |
| computing: the check | 4.6 | 1% | 5.3 | 0.9 |
| on disk: before the prevote | 3.6 | 1% | 3.8 | 4.7 |
| waiting: for others to prevote | 42 | 6% | 3.2 | 11 |
| sending: prevotes | 60 | 9% | 3.4 | 45 |
| computing: prevotes, and their queues | 5.2 | 1% | 4.3 | 5.9 |
| on disk: before the precommit | 6.6 | 1% | 3.8 | 8.5 |
| waiting: for others to precommit | 18 | 3% | 3.4 | 30 |
| sending: precommits | 63 | 9% | 3.5 | 71 |
| computing: precommits, and their queues | 3.8 | 1% | 4.2 | 4.3 |
| on disk: the block | 11 | 2% | 4.0 | 14 |

That last prevoter was most often validator 52 (8%), 37 (6%), 21 (5%), 25 (5%), 59 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.13 | 3.89 | 4.47 | 4.99 |
| Cores that the host used in programs | 2.59 | 3.25 | 3.67 | 4.38 |
| Cores that it used in the kernel | 1.21 | 1.45 | 1.65 | 1.76 |
| Cores stolen by other guests | 0.02 | 0.21 | 1.16 | 2.26 |
| Idle cores | 1.26 | 2.81 | 3.71 | 3.95 |
| % of the time that some thread waited for a core | 14 | 22 | 29 | 34 |
| % of the time that some thread waited for a disk | 1.97 | 3.47 | 4.04 | 5.29 |
| % of the time that the disk was busy | 5.52 | 8.63 | 12 | 15 |
| Writes to the disk a second | 220 | 320 | 332 | 340 |
| MB/s to the disk | 71 | 100 | 106 | 115 |
| MB/s to validators | 10 | 43 | 57 | 71 |
| MB/s to clients | 0.55 | 1.51 | 3.02 | 3.63 |
| Fixed work, ms | 41 | 63 | 77 | 101 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (49%), distance (24%), waiting for others (10%), a slower host (6%), more work (4%), its own computing (4%), its disk (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 3 | us-east | 64% | 663 | a robbed host (98%) | computing: precommits, and their queues (61%) | 78 | 3.83 | 2.26 | 0.55 |
| 17 | us-west | 53% | 158 | a robbed host (100%) | sending: the block (35%) | 68 | 4.58 | 1.19 | 0.66 |
| 30 | europe | 50% | 120 | a robbed host (81%) | waiting: for its book to reach the block before (22%) | 62 | 4.28 | 1.71 | 1.94 |
| 20 | us-west | 48% | 176 | a robbed host (97%) | waiting: for the proposer (29%) | 54 | 4.49 | 1.45 | 1.08 |
| 46 | tokyo | 39% | 191 | a robbed host (100%) | waiting: for the proposer (32%) | 51 | 4.20 | 1.23 | 1.27 |
| 41 | tokyo | 30% | 66 | more work (79%) | sending: the block (42%) | 71 | 4.99 | 0.32 | 0.98 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 142 | 25 | 0 | 14 | 1451 | -235 | 925 | 927 | 133 | 1040 | 1117 | 1366 | 1599 | 1707 |
| 141 | 25 | 1 | 51 | 1398 | 748 | 262 | 265 | 103 | 343 | 386 | 441 | 544 | 657 |
| 137 | 22 | 1 | 6 | 1277 | 595 | 364 | 365 | 88 | 305 | 341 | 515 | 594 | 697 |
| 147 | 29 | 0 | 53 | 1118 | 107 | 528 | 530 | 301 | 708 | 756 | 790 | 899 | 1024 |
| 144 | 27 | 0 | 10 | 1082 | 166 | 562 | 565 | 168 | 418 | 472 | 737 | 827 | 926 |

