# Where the time went in 0.3.0: stalling-liars

60 validators, scale 1, seed 8004. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 56 to 138 (median 81) ms
  round trips: 1 to 234 (median 101) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 180 s

### A crossing order

149963 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.5 | 0.0 | 1.4 | 0.0 |
| To the validator | it is admitted | 18 | 6.2 | 59 | 10 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 37 | 0.0 |
| Gossip | the proposer has verified it | 96 | 55 | 48 | 44 |
| Waiting for a cut | the cut of its block | 454 | 115 | 2057 | 116 |
| Match | the proposer has matched it | 198 | 2.9 | 658 | 7.4 |
| Waiting for the block before | it is proposed | 246 | 0.0 | 210 | 0.0 |
| Words and proposal | a quorum has prevoted | 128 | 78 | 152 | 75 |
| Prevotes | a quorum has precommitted | 476 | 79 | 996 | 75 |
| Precommits | the client's validator has a quorum's | 168 | 69 | 170 | 70 |
| Commit | that has stored the block | 7.6 | 0.0 | 14 | 0.0 |
| Delivery and proof | the client holds the fill | 19 | 6.4 | 36 | 11 |
| **All** |  | 1834 | 413 | 4437 | 409 |

Typical is the mean of the middle tenth. The p99 is 3976. The slowest 1% lost most in: Waiting for a cut (89%), Waiting for the block before (9%), To the validator (1%), Prevotes (1%). They heard from validators 6 (5%), 8 (4%), 12 (4%), and were sent in seconds 132 (56%), 131 (20%), 71 (15%).

### A block

179 blocks, of which 23 needed more than one round. They came 799 apart (p99 2587), and were proposed 408 after their cuts (p99 1409).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 102 | 124 | 162 | 680 | 284 |  |
| Has the cut | 60 | 60 | 81 | 112 | 141 | 101 | 75 |
| Has its book at the block before | 59 | 62 | 82 | 116 | 576 | 116 |  |
| Has the cut's batches | 59 | 89 | 108 | 147 | 867 | 138 |  |
| Has matched | 59 | 221 | 254 | 375 | 980 | 490 |  |
| Has saved the match | 59 | 245 | 278 | 413 | 1072 | 521 | 79 |
| Has the block | 60 | 498 | 511 | 551 | 659 | 1517 |  |
| Stops holding it | 60 | 504 | 519 | 560 | 818 | 1525 |  |
| Has checked it | 60 | 505 | 521 | 575 | 871 | 1525 |  |
| Has prevoted | 60 | 509 | 527 | 583 | 884 | 1527 | 79 |
| Has a quorum's prevotes | 60 | 961 | 993 | 1036 | 1063 | 2956 |  |
| Has precommitted | 60 | 964 | 1000 | 1042 | 1105 | 2964 | 154 |
| Has a quorum's precommits | 60 | 1189 | 1208 | 1240 | 1290 | 3095 |  |
| Has committed | 60 | 1194 | 1210 | 1243 | 1340 | 3099 | 230 |

### What held a validator up

The first 90% to commit a block took a mean of 1233 from its cut: 46% computing, 19% sending, 3% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 61 | 5% | 1.3 | 82 |
| waiting: for its book to reach the block before | 13 | 1% | 1.5 | 15 |
| waiting: for the cut's batches | 24 | 2% | 1.9 | 26 |
| computing: the match | 146 | 12% | 2.4 | 156 |
| on disk: batches and outcomes | 21 | 2% | 2.4 | 20 |
| waiting: for the proposer | 227 | 18% | 1.2 | 199 |
| sending: the block | 65 | 5% | 1.6 | 80 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 7.0 | 1% | 2.1 | 7.3 |
| computing: the check | 3.3 | 0% | 2.4 | 1.5 |
| on disk: before the prevote | 3.5 | 0% | 1.8 | 3.3 |
| waiting: for others to prevote | 32 | 3% | 1.2 | 9.8 |
| sending: prevotes | 57 | 5% | 1.2 | 52 |
| computing: prevotes, and their queues | 314 | 25% | 1.3 | 289 |
| on disk: before the precommit | 5.5 | 0% | 1.6 | 6.2 |
| waiting: for others to precommit | 97 | 8% | 1.4 | 129 |
| sending: precommits | 46 | 4% | 1.4 | 49 |
| computing: precommits, and their queues | 105 | 9% | 1.4 | 112 |
| on disk: the block | 6.6 | 1% | 1.8 | 8.6 |

That last prevoter was most often validator 27 (4%), 11 (3%), 29 (3%), 39 (3%), 55 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.20 | 1.46 | 1.61 | 2.01 |
| Cores that the host used in programs | 1.03 | 1.26 | 1.45 | 1.79 |
| Cores that it used in the kernel | 0.73 | 0.83 | 0.90 | 1.00 |
| Cores stolen by other guests | 0.03 | 0.38 | 0.93 | 1.49 |
| Idle cores | 0.28 | 1.45 | 1.72 | 2.05 |
| % of the time that some thread waited for a core | 22 | 32 | 39 | 48 |
| % of the time that some thread waited for a disk | 0.72 | 1.50 | 2.50 | 3.00 |
| % of the time that the disk was busy | 2.89 | 4.94 | 8.36 | 11 |
| Writes to the disk a second | 103 | 163 | 165 | 167 |
| MB/s to the disk | 20 | 22 | 24 | 25 |
| MB/s to validators | 3.69 | 12 | 18 | 32 |
| MB/s to clients | 0.14 | 0.27 | 0.35 | 0.99 |
| Fixed work, ms | 56 | 80 | 104 | 127 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (57%), its own computing (13%), a fault (12%), distance (12%), waiting for others (6%), its disk (0%), a slower host (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 33 | europe | 78% | 107 | a robbed host (89%) | waiting: for the others' word, its floors, or the engine's queue (34%) | 57 | 1.86 | 1.49 | 0.14 |
| 26 | europe | 38% | 59 | a robbed host (85%) | computing: prevotes, and their queues (31%) | 117 | 1.50 | 0.78 | 0.31 |
| 29 | europe | 36% | 66 | a robbed host (88%) | computing: prevotes, and their queues (29%) | 80 | 1.39 | 0.93 | 0.27 |
| 25 | europe | 33% | 59 | a robbed host (78%) | computing: prevotes, and their queues (34%) | 75 | 1.66 | 0.42 | 0.26 |
| 39 | tokyo | 32% | 65 | a robbed host (91%) | computing: the match (34%) | 111 | 1.66 | 1.16 | 0.17 |
| 34 | europe | 29% | 63 | its own computing (48%) | computing: prevotes, and their queues (37%) | 79 | 1.51 | 0.18 | 0.44 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 278 | 131 | 0 | 16 | 2635 | -447 | 109 | 444 | 97 | 217 | 232 | 552 | 2964 | 3099 |
| 183 | 49 | 1 | 50 | 2587 | 1097 | 220 | 701 | 110 | 328 | 351 | 815 | 1295 | 1563 |
| 212 | 73 | 2 | 20 | 2449 | 695 | 421 | 428 | 110 | 490 | 521 | 564 | 1571 | 1764 |
| 166 | 34 | 5 | 41 | 2344 | 1016 | 252 | 344 | 104 | 427 | 482 | 531 | 1168 | 1340 |
| 280 | 134 | 0 | 1 | 1810 | -401 | 801 | 814 | 113 | 592 | 670 | 975 | 2032 | 2235 |

