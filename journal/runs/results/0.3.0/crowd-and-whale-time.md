# Where the time went in 0.3.0: crowd-and-whale

60 validators, scale 1, seed 8006. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 52 to 107 (median 80) ms
  round trips: 1 to 233 (median 101) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 60 s

### A crossing order

454591 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.8 | 0.0 | 3.2 | 0.0 |
| To the validator | it is admitted | 22 | 1.3 | 1681 | 34 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 719 | 0.0 |
| Gossip | the proposer has verified it | 112 | 56 | 187 | 71 |
| Waiting for a cut | the cut of its block | 323 | 116 | 422 | 116 |
| Match | the proposer has matched it | 292 | 2.2 | 386 | 2.6 |
| Waiting for the block before | it is proposed | 89 | 0.0 | 85 | 0.0 |
| Words and proposal | a quorum has prevoted | 194 | 79 | 192 | 78 |
| Prevotes | a quorum has precommitted | 104 | 81 | 110 | 81 |
| Precommits | the client's validator has a quorum's | 89 | 72 | 122 | 74 |
| Commit | that has stored the block | 12 | 0.0 | 16 | 0.0 |
| Delivery and proof | the client holds the fill | 39 | 1.3 | 2535 | 42 |
| **All** |  | 1306 | 410 | 6459 | 499 |

Typical is the mean of the middle tenth. The p99 is 5839. The slowest 1% lost most in: Delivery and proof (65%), To the validator (34%), Waiting for a batch (1%), Waiting for a cut (0%). They heard from validators 57 (30%), 22 (20%), 48 (14%), and were sent in seconds 59 (17%), 47 (15%), 58 (11%).

### A block

68 blocks, of which 8 needed more than one round. They came 423 apart (p99 3013), and were proposed 303 after their cuts (p99 731).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 118 | 163 | 294 | 836 | 370 |  |
| Has the cut | 60 | 65 | 83 | 116 | 303 | 115 | 75 |
| Has its book at the block before | 55 | 78 | 109 | 193 | 764 | 359 |  |
| Has the cut's batches | 55 | 106 | 148 | 348 | 995 | 534 |  |
| Has matched | 54 | 251 | 363 | 556 | 1180 | 853 |  |
| Has saved the match | 54 | 271 | 385 | 570 | 1168 | 871 | 77 |
| Has the block | 59 | 421 | 456 | 547 | 1442 | 1049 |  |
| Stops holding it | 56 | 420 | 465 | 535 | 686 | 1106 |  |
| Has checked it | 56 | 422 | 471 | 586 | 821 | 1115 |  |
| Has prevoted | 56 | 424 | 478 | 588 | 818 | 1117 | 78 |
| Has a quorum's prevotes | 57 | 560 | 572 | 630 | 831 | 1250 |  |
| Has precommitted | 57 | 564 | 573 | 644 | 851 | 1269 | 153 |
| Has a quorum's precommits | 60 | 656 | 672 | 709 | 1938 | 1369 |  |
| Has committed | 60 | 663 | 683 | 744 | 2107 | 1391 | 229 |

### What held a validator up

The first 90% to commit a block took a mean of 728 from its cut: 26% computing, 37% sending, 5% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 66 | 9% | 1.8 | 88 |
| waiting: for its book to reach the block before | 28 | 4% | 2.3 | 30 |
| waiting: for the cut's batches | 44 | 6% | 2.2 | 45 |
| computing: the match | 159 | 22% | 2.5 | 170 |
| on disk: batches and outcomes | 20 | 3% | 2.5 | 25 |
| waiting: for the proposer | 82 | 11% | 1.8 | 69 |
| sending: the block | 73 | 10% | 2.0 | 79 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 2% | 2.3 | 13 |
| computing: the check | 7.2 | 1% | 2.5 | 4.3 |
| on disk: before the prevote | 3.3 | 0% | 2.1 | 4.5 |
| waiting: for others to prevote | 47 | 6% | 1.6 | 4.7 |
| sending: prevotes | 61 | 8% | 1.8 | 47 |
| computing: prevotes, and their queues | 11 | 1% | 2.1 | 12 |
| on disk: before the precommit | 5.6 | 1% | 2.0 | 5.3 |
| waiting: for others to precommit | 22 | 3% | 1.8 | 37 |
| sending: precommits | 69 | 9% | 1.9 | 84 |
| computing: precommits, and their queues | 8.6 | 1% | 2.1 | 10 |
| on disk: the block | 10 | 1% | 2.2 | 12 |

That last prevoter was most often validator 11 (6%), 57 (6%), 8 (4%), 29 (4%), 31 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.67 | 1.98 | 2.16 | 2.43 |
| Cores that the host used in programs | 1.51 | 1.79 | 1.93 | 2.26 |
| Cores that it used in the kernel | 0.73 | 0.93 | 1.02 | 1.08 |
| Cores stolen by other guests | 0.04 | 0.19 | 0.81 | 1.45 |
| Idle cores | 0.23 | 1.03 | 1.26 | 1.57 |
| % of the time that some thread waited for a core | 27 | 36 | 43 | 48 |
| % of the time that some thread waited for a disk | 0.92 | 1.56 | 2.61 | 4.55 |
| % of the time that the disk was busy | 3.72 | 5.37 | 8.96 | 15 |
| Writes to the disk a second | 110 | 203 | 214 | 222 |
| MB/s to the disk | 26 | 36 | 42 | 44 |
| MB/s to validators | 2.61 | 22 | 37 | 45 |
| MB/s to clients | 0.42 | 1.33 | 2.15 | 3.82 |
| Fixed work, ms | 52 | 80 | 97 | 107 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (78%), distance (6%), its own computing (6%), waiting for others (5%), a slower host (3%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 13 | us-west | 85% | 634 | a robbed host (100%) | computing: precommits, and their queues (71%) | 85 | 1.98 | 1.34 | 0.42 |
| 3 | us-east | 66% | 1112 | a robbed host (98%) | computing: precommits, and their queues (73%) | 80 | 1.99 | 1.12 | 0.47 |
| 45 | tokyo | 51% | 307 | a robbed host (100%) | computing: precommits, and their queues (34%) | 94 | 2.20 | 0.81 | 1.06 |
| 47 | tokyo | 50% | 254 | a robbed host (100%) | computing: precommits, and their queues (41%) | 56 | 1.96 | 1.45 | 1.85 |
| 15 | us-west | 47% | 225 | a robbed host (100%) | computing: precommits, and their queues (28%) | 94 | 1.96 | 1.26 | 1.05 |
| 25 | europe | 44% | 261 | a robbed host (90%) | computing: precommits, and their queues (43%) | 82 | 2.08 | 0.72 | 0.61 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 173 | 41 | 1 | 36 | 3013 | 1726 | 639 | 647 | 117 | 776 | 821 | 1031 | 1154 | 1332 |
| 172 | 38 | 1 | 30 | 1474 | 510 | 478 | 481 | 128 | 492 | 534 | 762 | 866 | 990 |
| 184 | 49 | 1 | 29 | 1360 | 448 | 504 | 506 | 141 | 504 | 557 | 690 | 810 | 933 |
| 174 | 42 | 0 | 32 | 1233 | -147 | 546 | 707 | 168 | 798 | 833 | 1117 | 1269 | 1391 |
| 194 | 55 | 1 | 50 | 1187 | 381 | 390 | 392 | 128 | 364 | 384 | 595 | 696 | 815 |

## From 60 to 110 s

### A crossing order

558036 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.8 | 0.0 | 12 | 0.0 |
| To the validator | it is admitted | 39 | 5.6 | 2870 | 73 |
| Waiting for a batch | it is sealed | 27 | 0.0 | 399 | 0.0 |
| Gossip | the proposer has verified it | 142 | 60 | 118 | 54 |
| Waiting for a cut | the cut of its block | 347 | 115 | 433 | 116 |
| Match | the proposer has matched it | 332 | 2.1 | 221 | 1.9 |
| Waiting for the block before | it is proposed | 88 | 0.0 | 57 | 0.0 |
| Words and proposal | a quorum has prevoted | 189 | 79 | 218 | 80 |
| Prevotes | a quorum has precommitted | 105 | 80 | 102 | 81 |
| Precommits | the client's validator has a quorum's | 95 | 72 | 112 | 63 |
| Commit | that has stored the block | 13 | 0.0 | 90 | 0.0 |
| Delivery and proof | the client holds the fill | 47 | 5.8 | 9385 | 80 |
| **All** |  | 1428 | 420 | 14017 | 550 |

Typical is the mean of the middle tenth. The p99 is 13234. The slowest 1% lost most in: Delivery and proof (96%), To the validator (3%), Waiting for a cut (1%), Waiting for a batch (0%). They heard from validators 7 (22%), 23 (22%), 0 (19%), and were sent in seconds 81 (20%), 80 (19%), 79 (15%).

### A block

88 blocks, of which 6 needed more than one round. They came 440 apart (p99 2478), and were proposed 344 after their cuts (p99 1121).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 56 | 134 | 204 | 345 | 928 | 505 |  |
| Has the cut | 60 | 69 | 86 | 118 | 225 | 135 | 75 |
| Has its book at the block before | 52 | 81 | 121 | 251 | 753 | 804 |  |
| Has the cut's batches | 52 | 104 | 193 | 405 | 953 | 880 |  |
| Has matched | 51 | 262 | 438 | 617 | 1207 | 1301 |  |
| Has saved the match | 50 | 275 | 467 | 643 | 1251 | 1389 | 78 |
| Has the block | 59 | 448 | 482 | 584 | 1070 | 1298 |  |
| Stops holding it | 57 | 453 | 491 | 563 | 703 | 1321 |  |
| Has checked it | 57 | 454 | 514 | 614 | 851 | 1321 |  |
| Has prevoted | 57 | 456 | 516 | 624 | 861 | 1324 | 79 |
| Has a quorum's prevotes | 57 | 596 | 608 | 650 | 862 | 1421 |  |
| Has precommitted | 57 | 604 | 617 | 661 | 889 | 1427 | 154 |
| Has a quorum's precommits | 60 | 709 | 717 | 766 | 1536 | 1512 |  |
| Has committed | 60 | 719 | 724 | 797 | 1596 | 1530 | 229 |

### What held a validator up

The first 90% to commit a block took a mean of 787 from its cut: 24% computing, 35% sending, 5% on disk and 37% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 70 | 9% | 2.0 | 96 |
| waiting: for its book to reach the block before | 44 | 6% | 2.4 | 44 |
| waiting: for the cut's batches | 44 | 6% | 2.3 | 51 |
| computing: the match | 157 | 20% | 2.5 | 173 |
| on disk: batches and outcomes | 17 | 2% | 2.5 | 18 |
| waiting: for the proposer | 112 | 14% | 1.9 | 88 |
| sending: the block | 77 | 10% | 2.1 | 87 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 2% | 2.4 | 17 |
| computing: the check | 10.0 | 1% | 2.5 | 7.4 |
| on disk: before the prevote | 3.3 | 0% | 2.1 | 4.0 |
| waiting: for others to prevote | 54 | 7% | 1.9 | 6.6 |
| sending: prevotes | 59 | 7% | 2.0 | 40 |
| computing: prevotes, and their queues | 13 | 2% | 2.2 | 17 |
| on disk: before the precommit | 6.3 | 1% | 2.1 | 7.5 |
| waiting: for others to precommit | 22 | 3% | 2.0 | 41 |
| sending: precommits | 68 | 9% | 2.1 | 78 |
| computing: precommits, and their queues | 9.8 | 1% | 2.3 | 12 |
| on disk: the block | 10 | 1% | 2.3 | 11 |

That last prevoter was most often validator 8 (7%), 52 (7%), 30 (5%), 4 (3%), 17 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.70 | 2.13 | 2.30 | 2.55 |
| Cores that the host used in programs | 1.58 | 1.92 | 2.13 | 2.42 |
| Cores that it used in the kernel | 0.81 | 0.98 | 1.06 | 1.13 |
| Cores stolen by other guests | 0.04 | 0.21 | 0.57 | 1.04 |
| Idle cores | 0.32 | 0.80 | 1.13 | 1.56 |
| % of the time that some thread waited for a core | 26 | 39 | 44 | 48 |
| % of the time that some thread waited for a disk | 1.29 | 1.84 | 2.39 | 2.92 |
| % of the time that the disk was busy | 4.18 | 6.22 | 8.15 | 10 |
| Writes to the disk a second | 146 | 214 | 226 | 231 |
| MB/s to the disk | 38 | 45 | 50 | 53 |
| MB/s to validators | 7.91 | 24 | 37 | 51 |
| MB/s to clients | 0.27 | 1.48 | 2.17 | 2.74 |
| Fixed work, ms | 52 | 80 | 97 | 107 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (62%), waiting for others (15%), its own computing (12%), a slower host (6%), distance (5%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 13 | us-west | 68% | 422 | a robbed host (100%) | computing: precommits, and their queues (62%) | 85 | 2.12 | 1.00 | 0.55 |
| 25 | europe | 65% | 289 | a robbed host (98%) | computing: precommits, and their queues (44%) | 82 | 2.05 | 1.04 | 0.81 |
| 23 | us-west | 57% | 493 | a robbed host (100%) | computing: precommits, and their queues (66%) | 60 | 2.19 | 0.91 | 0.63 |
| 53 | singapore | 39% | 211 | a robbed host (91%) | computing: precommits, and their queues (26%) | 87 | 2.25 | 0.72 | 1.61 |
| 6 | us-east | 36% | 238 | a slower host (97%) | computing: the check (25%) | 107 | 2.47 | 0.22 | 1.52 |
| 46 | tokyo | 35% | 207 | a robbed host (87%) | sending: the block (29%) | 63 | 2.37 | 0.44 | 0.27 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 276 | 99 | 1 | 26 | 2478 | 1288 | 415 | 419 | 151 | 757 | 842 | 929 | 1064 | 1206 |
| 236 | 77 | 1 | 2 | 1952 | 1111 | 349 | 356 | 121 | 519 | 572 | 598 | 721 | 857 |
| 205 | 61 | 1 | 28 | 1456 | 499 | 591 | 593 | 133 | 502 | 531 | 747 | 846 | 969 |
| 280 | 102 | 0 | 18 | 1454 | 375 | 563 | 628 | 147 | 694 | 732 | 845 | 975 | 1095 |
| 283 | 105 | 0 | 54 | 1401 | -114 | 1119 | 1121 | 402 | 850 | 904 | 1324 | 1427 | 1530 |

