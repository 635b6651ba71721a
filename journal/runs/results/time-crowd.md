# Where the time went: the crowd and the whale

60 validators, scale 1, seed 41. Times are in ms.

  commit bf6cd7c8
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 53 to 124 (median 73) ms
  round trips: 1 to 237 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 60 s

### A crossing order

449140 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.5 | 0.0 | 59 | 0.0 |
| To the validator | it is admitted | 24 | 3.9 | 2255 | 49 |
| Waiting for a batch | it is sealed | 23 | 0.0 | 62 | 0.0 |
| Gossip | the proposer has verified it | 106 | 59 | 63 | 39 |
| Waiting for a cut | the cut of its block | 228 | 115 | 1874 | 115 |
| Match | the proposer has matched it | 178 | 1.4 | 1331 | 9.1 |
| Waiting for the block before | it is proposed | 64 | 0.0 | 43 | 0.0 |
| Words and proposal | a quorum has prevoted | 162 | 79 | 632 | 77 |
| Prevotes | a quorum has precommitted | 98 | 80 | 124 | 77 |
| Precommits | the client's validator has a quorum's | 84 | 70 | 316 | 64 |
| Commit | that has stored the block | 9.5 | 0.0 | 64 | 0.0 |
| Delivery and proof | the client holds the fill | 32 | 3.9 | 2992 | 60 |
| **All** |  | 1011 | 412 | 9815 | 490 |

Typical is the mean of the middle tenth. The p99 is 8870. The slowest 1% lost most in: Delivery and proof (37%), To the validator (35%), Waiting for a cut (27%), Waiting for a batch (0%). They heard from validators 41 (29%), 33 (29%), 46 (14%), and were sent in seconds 55 (34%), 56 (20%), 52 (14%).

### A block

89 blocks, of which 0 needed more than one round. They came 356 apart (p99 1190), and were proposed 210 after their cuts (p99 644).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 56 | 117 | 162 | 252 | 537 | 332 |  |
| Has the cut | 60 | 59 | 82 | 112 | 166 | 121 | 75 |
| Has its book at the block before | 56 | 74 | 97 | 127 | 487 | 244 |  |
| Has the cut's batches | 56 | 93 | 127 | 220 | 645 | 368 |  |
| Has matched | 55 | 212 | 271 | 403 | 763 | 535 |  |
| Has saved the match | 55 | 226 | 293 | 439 | 807 | 580 | 77 |
| Has the block | 59 | 314 | 340 | 440 | 730 | 766 |  |
| Stops holding it | 57 | 325 | 359 | 422 | 555 | 788 |  |
| Has checked it | 57 | 326 | 367 | 439 | 691 | 791 |  |
| Has prevoted | 57 | 327 | 370 | 441 | 694 | 792 | 77 |
| Has a quorum's prevotes | 58 | 447 | 457 | 486 | 698 | 877 |  |
| Has precommitted | 58 | 448 | 463 | 498 | 730 | 887 | 153 |
| Has a quorum's precommits | 60 | 548 | 554 | 572 | 982 | 971 |  |
| Has committed | 60 | 556 | 569 | 582 | 1054 | 984 | 228 |

### What held a validator up

The first 90% to commit a block took a mean of 570 from its cut: 24% computing, 42% sending, 6% on disk and 27% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 62 | 11% | 1.7 | 91 |
| waiting: for its book to reach the block before | 16 | 3% | 2.4 | 8.5 |
| waiting: for the cut's batches | 29 | 5% | 2.2 | 34 |
| computing: the match | 118 | 21% | 2.5 | 122 |
| on disk: batches and outcomes | 16 | 3% | 2.6 | 17 |
| waiting: for the proposer | 43 | 8% | 1.7 | 29 |
| sending: the block | 58 | 10% | 1.9 | 71 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 7.9 | 1% | 2.3 | 9.2 |
| computing: the check | 4.9 | 1% | 2.6 | 2.7 |
| on disk: before the prevote | 2.4 | 0% | 2.1 | 2.7 |
| waiting: for others to prevote | 43 | 8% | 1.6 | 6.9 |
| sending: prevotes | 57 | 10% | 1.8 | 44 |
| computing: prevotes, and their queues | 9.2 | 2% | 2.1 | 11 |
| on disk: before the precommit | 5.3 | 1% | 2.1 | 4.3 |
| waiting: for others to precommit | 18 | 3% | 1.9 | 33 |
| sending: precommits | 65 | 11% | 2.0 | 78 |
| computing: precommits, and their queues | 7.7 | 1% | 2.2 | 9.2 |
| on disk: the block | 8.2 | 1% | 2.2 | 8.1 |

That last prevoter was most often validator 10 (7%), 34 (6%), 58 (6%), 29 (4%), 54 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.52 | 1.99 | 2.32 | 2.52 |
| Cores that the host used in programs | 1.34 | 1.79 | 2.18 | 2.35 |
| Cores that it used in the kernel | 0.79 | 0.93 | 1.01 | 1.10 |
| Cores stolen by other guests | 0.01 | 0.20 | 0.54 | 1.23 |
| Idle cores | 0.30 | 0.92 | 1.35 | 1.84 |
| % of the time that some thread waited for a core | 24 | 37 | 43 | 49 |
| % of the time that some thread waited for a disk | 0.96 | 1.64 | 2.15 | 2.95 |
| % of the time that the disk was busy | 3.29 | 5.84 | 7.39 | 10 |
| Writes to the disk a second | 154 | 218 | 227 | 233 |
| MB/s to the disk | 26 | 35 | 40 | 41 |
| MB/s to validators | 1.69 | 18 | 39 | 61 |
| MB/s to clients | 0.44 | 1.43 | 2.31 | 2.85 |
| Fixed work, ms | 53 | 73 | 91 | 124 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (48%), distance (15%), waiting for others (14%), its own computing (11%), more work (10%), a slower host (1%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 25 | europe | 81% | 248 | a robbed host (96%) | computing: precommits, and their queues (42%) | 87 | 2.39 | 0.50 | 0.83 |
| 55 | singapore | 64% | 269 | a robbed host (98%) | computing: precommits, and their queues (40%) | 75 | 1.99 | 1.23 | 0.44 |
| 17 | us-west | 61% | 253 | more work (100%) | computing: precommits, and their queues (48%) | 56 | 2.52 | 0.38 | 0.74 |
| 26 | europe | 52% | 149 | waiting for others (59%) | sending: the block (28%) | 83 | 2.41 | 0.26 | 2.46 |
| 1 | us-east | 48% | 715 | a robbed host (100%) | computing: precommits, and their queues (63%) | 58 | 1.91 | 0.97 | 1.43 |
| 35 | europe | 29% | 62 | a robbed host (73%) | computing: precommits, and their queues (19%) | 88 | 2.10 | 0.68 | 1.64 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 193 | 44 | 0 | 42 | 1190 | 392 | 401 | 402 | 126 | 490 | 511 | 584 | 696 | 817 |
| 211 | 52 | 0 | 32 | 998 | 21 | 640 | 644 | 162 | 466 | 506 | 792 | 887 | 984 |
| 215 | 54 | 0 | 46 | 960 | 247 | 333 | 338 | 125 | 370 | 402 | 520 | 621 | 736 |
| 184 | 40 | 0 | 19 | 906 | 330 | 260 | 261 | 87 | 303 | 331 | 390 | 485 | 588 |
| 175 | 36 | 0 | 27 | 782 | -102 | 512 | 579 | 130 | 286 | 314 | 706 | 797 | 898 |

## From 60 to 110 s

### A crossing order

310052 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 7.7 | 0.0 | 77 | 0.0 |
| To the validator | it is admitted | 157 | 37 | 1547 | 58 |
| Waiting for a batch | it is sealed | 38 | 0.0 | 94 | 0.0 |
| Gossip | the proposer has verified it | 240 | 56 | 142 | 47 |
| Waiting for a cut | the cut of its block | 634 | 115 | 1430 | 114 |
| Match | the proposer has matched it | 495 | 3.1 | 638 | 4.6 |
| Waiting for the block before | it is proposed | 42 | 0.0 | 24 | 0.0 |
| Words and proposal | a quorum has prevoted | 312 | 79 | 424 | 76 |
| Prevotes | a quorum has precommitted | 125 | 79 | 132 | 76 |
| Precommits | the client's validator has a quorum's | 121 | 71 | 136 | 74 |
| Commit | that has stored the block | 22 | 0.0 | 49 | 0.0 |
| Delivery and proof | the client holds the fill | 127 | 39 | 3180 | 71 |
| **All** |  | 2322 | 479 | 7872 | 520 |

Typical is the mean of the middle tenth. The p99 is 5882. The slowest 1% lost most in: Delivery and proof (47%), To the validator (37%), Waiting for a cut (14%), Waiting for a batch (2%). They heard from validators 49 (24%), 6 (20%), 25 (5%), and were sent in seconds 78 (24%), 84 (16%), 95 (7%).

### A block

57 blocks, of which 7 needed more than one round. They came 619 apart (p99 6363), and were proposed 398 after their cuts (p99 1925).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 52 | 142 | 298 | 538 | 1469 | 1288 |  |
| Has the cut | 60 | 76 | 93 | 126 | 381 | 133 | 75 |
| Has its book at the block before | 47 | 85 | 289 | 491 | 1002 | 1198 |  |
| Has the cut's batches | 47 | 142 | 586 | 865 | 1548 | 1300 |  |
| Has matched | 45 | 408 | 1061 | 1052 | 1626 | 1900 |  |
| Has saved the match | 44 | 439 | 1110 | 1069 | 1604 | 2125 | 79 |
| Has the block | 59 | 593 | 654 | 799 | 1443 | 2501 |  |
| Stops holding it | 56 | 651 | 713 | 789 | 951 | 2614 |  |
| Has checked it | 56 | 656 | 734 | 871 | 1178 | 2638 |  |
| Has prevoted | 56 | 664 | 735 | 892 | 1165 | 2640 | 79 |
| Has a quorum's prevotes | 57 | 830 | 857 | 927 | 1218 | 2781 |  |
| Has precommitted | 57 | 836 | 866 | 950 | 1234 | 2797 | 155 |
| Has a quorum's precommits | 60 | 959 | 975 | 1061 | 1960 | 2921 |  |
| Has committed | 60 | 966 | 992 | 1125 | 2094 | 3003 | 232 |

### What held a validator up

The first 90% to commit a block took a mean of 1032 from its cut: 27% computing, 28% sending, 5% on disk and 40% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 74 | 7% | 2.1 | 85 |
| waiting: for its book to reach the block before | 66 | 6% | 2.4 | 141 |
| waiting: for the cut's batches | 75 | 7% | 2.2 | 115 |
| computing: the match | 222 | 21% | 2.5 | 214 |
| on disk: batches and outcomes | 22 | 2% | 2.5 | 18 |
| waiting: for the proposer | 118 | 11% | 2.0 | 70 |
| sending: the block | 91 | 9% | 2.1 | 70 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 29 | 3% | 2.2 | 44 |
| computing: the check | 22 | 2% | 2.5 | 30 |
| on disk: before the prevote | 5.6 | 1% | 2.1 | 8.3 |
| waiting: for others to prevote | 97 | 9% | 1.9 | 4.5 |
| sending: prevotes | 56 | 5% | 2.0 | 42 |
| computing: prevotes, and their queues | 21 | 2% | 2.2 | 32 |
| on disk: before the precommit | 9.5 | 1% | 2.1 | 12 |
| waiting: for others to precommit | 24 | 2% | 2.0 | 34 |
| sending: precommits | 68 | 7% | 2.0 | 80 |
| computing: precommits, and their queues | 19 | 2% | 2.2 | 24 |
| on disk: the block | 15 | 1% | 2.2 | 21 |

That last prevoter was most often validator 38 (9%), 58 (7%), 3 (5%), 4 (5%), 36 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.73 | 2.16 | 2.34 | 2.50 |
| Cores that the host used in programs | 1.34 | 1.88 | 2.08 | 2.29 |
| Cores that it used in the kernel | 0.84 | 1.06 | 1.18 | 1.25 |
| Cores stolen by other guests | 0.06 | 0.35 | 0.72 | 1.60 |
| Idle cores | 0.21 | 0.57 | 1.06 | 1.43 |
| % of the time that some thread waited for a core | 30 | 42 | 46 | 51 |
| % of the time that some thread waited for a disk | 1.23 | 1.89 | 2.32 | 2.79 |
| % of the time that the disk was busy | 3.60 | 5.59 | 7.04 | 8.82 |
| Writes to the disk a second | 67 | 168 | 188 | 195 |
| MB/s to the disk | 20 | 38 | 43 | 47 |
| MB/s to validators | 9.56 | 32 | 39 | 42 |
| MB/s to clients | 0.83 | 2.00 | 2.81 | 3.32 |
| Fixed work, ms | 53 | 73 | 91 | 124 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (76%), waiting for others (14%), its own computing (9%), its disk (1%), distance (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 1 | us-east | 86% | 862 | a robbed host (100%) | computing: precommits, and their queues (63%) | 58 | 1.78 | 1.60 | 0.97 |
| 25 | europe | 79% | 675 | a robbed host (100%) | computing: precommits, and their queues (58%) | 87 | 2.10 | 0.80 | 1.29 |
| 17 | us-west | 72% | 711 | a robbed host (100%) | computing: precommits, and their queues (59%) | 56 | 2.25 | 0.68 | 0.98 |
| 55 | singapore | 65% | 553 | a robbed host (97%) | computing: precommits, and their queues (51%) | 75 | 1.91 | 1.32 | 0.83 |
| 26 | europe | 32% | 298 | waiting for others (61%) | sending: the block (33%) | 83 | 2.29 | 0.36 | 1.88 |
| 28 | europe | 28% | 196 | a robbed host (100%) | sending: the block (31%) | 58 | 2.12 | 0.60 | 2.53 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 219 | 60 | 3 | 45 | 6363 | 3502 | 1670 | 1686 | 209 | 1900 | 2125 | 2475 | 2600 | 3003 |
| 269 | 102 | 1 | 54 | 2869 | 1419 | 558 | 564 | 150 | 711 | 803 | 1186 | 1326 | 1473 |
| 221 | 67 | 3 | 6 | 2864 | 1699 | 810 | 815 | 276 | 1292 | 1457 | 972 | 1056 | 1175 |
| 241 | 80 | 1 | 16 | 2661 | 1013 | 660 | 663 | 257 | 1753 | 1865 | 1408 | 1529 | 1668 |
| 220 | 62 | 0 | 38 | 2360 | -582 | 1847 | 1925 | 208 | 1699 | 1847 | 2640 | 2797 | 2967 |

