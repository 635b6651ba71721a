# Where the time went: peak, before

60 validators, scale 1, seed 6401. Times are in ms.

  commit b733ba25
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 54 to 114 (median 86) ms
  round trips: 1 to 237 (median 101) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 60 s

### A crossing order

42037 filled and were traced, and 6 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.5 | 0.0 | 2.1 | 0.0 |
| To the validator | it is admitted | 35 | 15 | 219 | 29 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 43 | 0.0 |
| Gossip | the proposer has verified it | 83 | 55 | 64 | 61 |
| Waiting for a cut | the cut of its block | 244 | 116 | 2026 | 153 |
| Match | the proposer has matched it | 152 | 1.3 | 366 | 7.0 |
| Waiting for the block before | it is proposed | 43 | 0.0 | 22 | 0.0 |
| Words and proposal | a quorum has prevoted | 175 | 79 | 778 | 107 |
| Prevotes | a quorum has precommitted | 104 | 82 | 241 | 107 |
| Precommits | the client's validator has a quorum's | 89 | 69 | 97 | 75 |
| Commit | that has stored the block | 8.2 | 0.0 | 24 | 0.0 |
| Delivery and proof | the client holds the fill | 32 | 15 | 304 | 55 |
| **All** |  | 993 | 432 | 4185 | 594 |

Typical is the mean of the middle tenth. The p99 is 3866. The slowest 1% lost most in: Waiting for a cut (95%), To the validator (5%). They heard from validators 34 (5%), 1 (4%), 42 (4%), and were sent in seconds 59 (96%), 40 (1%), 58 (1%).

### A block

99 blocks, of which 3 needed more than one round. They came 399 apart (p99 1469), and were proposed 190 after their cuts (p99 485).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 53 | 102 | 167 | 261 | 648 | 344 |  |
| Has the cut | 60 | 61 | 84 | 118 | 184 | 118 | 75 |
| Has its book at the block before | 51 | 74 | 113 | 127 | 486 | 145 |  |
| Has the cut's batches | 51 | 89 | 137 | 223 | 615 | 290 |  |
| Has matched | 50 | 203 | 294 | 430 | 821 | 437 |  |
| Has saved the match | 50 | 223 | 322 | 486 | 892 | 479 | 76 |
| Has the block | 59 | 293 | 319 | 420 | 785 | 613 |  |
| Stops holding it | 54 | 298 | 345 | 395 | 491 | 627 |  |
| Has checked it | 54 | 299 | 350 | 446 | 605 | 627 |  |
| Has prevoted | 54 | 301 | 354 | 451 | 617 | 631 | 77 |
| Has a quorum's prevotes | 57 | 433 | 458 | 518 | 649 | 738 |  |
| Has precommitted | 57 | 438 | 462 | 541 | 704 | 746 | 152 |
| Has a quorum's precommits | 60 | 553 | 569 | 595 | 1068 | 852 |  |
| Has committed | 60 | 560 | 580 | 642 | 1219 | 861 | 228 |

### What held a validator up

The first 90% to commit a block took a mean of 576 from its cut: 25% computing, 42% sending, 6% on disk and 27% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 11% | 1.6 | 92 |
| waiting: for its book to reach the block before | 16 | 3% | 2.1 | 17 |
| waiting: for the cut's batches | 26 | 5% | 1.9 | 37 |
| computing: the match | 110 | 19% | 2.3 | 130 |
| on disk: batches and outcomes | 17 | 3% | 2.3 | 24 |
| waiting: for the proposer | 30 | 5% | 1.7 | 12 |
| sending: the block | 49 | 9% | 1.9 | 42 |
| waiting: for the block before to commit | 0.4 | 0% | 2.1 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 2% | 2.2 | 14 |
| computing: the check | 9.2 | 2% | 2.2 | 3.6 |
| on disk: before the prevote | 3.2 | 1% | 2.0 | 3.8 |
| waiting: for others to prevote | 52 | 9% | 1.4 | 7.3 |
| sending: prevotes | 57 | 10% | 1.5 | 38 |
| computing: prevotes, and their queues | 14 | 2% | 1.9 | 13 |
| on disk: before the precommit | 7.4 | 1% | 1.8 | 8.5 |
| waiting: for others to precommit | 22 | 4% | 1.7 | 44 |
| sending: precommits | 70 | 12% | 1.8 | 83 |
| computing: precommits, and their queues | 9.6 | 2% | 2.0 | 13 |
| on disk: the block | 8.7 | 2% | 2.0 | 8.3 |

That last prevoter was most often validator 2 (6%), 5 (6%), 10 (6%), 43 (5%), 48 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.45 | 1.81 | 2.13 | 2.29 |
| Cores that the host used in programs | 1.24 | 1.50 | 1.86 | 2.01 |
| Cores that it used in the kernel | 0.76 | 1.04 | 1.17 | 1.24 |
| Cores stolen by other guests | 0.02 | 0.28 | 1.20 | 1.63 |
| Idle cores | 0.26 | 1.02 | 1.49 | 1.71 |
| % of the time that some thread waited for a core | 30 | 43 | 50 | 53 |
| % of the time that some thread waited for a disk | 0.84 | 1.51 | 3.03 | 5.10 |
| % of the time that the disk was busy | 3.04 | 5.64 | 11 | 17 |
| Writes to the disk a second | 94 | 205 | 214 | 219 |
| MB/s to the disk | 12 | 21 | 26 | 29 |
| MB/s to validators | 0.69 | 10 | 16 | 42 |
| MB/s to clients | 0.06 | 0.42 | 0.61 | 1.47 |
| Fixed work, ms | 54 | 86 | 108 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (99%), distance (1%), waiting for others (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 50 | singapore | 84% | 247 | a robbed host (100%) | computing: precommits, and their queues (46%) | 79 | 2.13 | 0.89 | 0.15 |
| 54 | singapore | 84% | 265 | a robbed host (100%) | computing: precommits, and their queues (42%) | 80 | 2.14 | 0.86 | 0.12 |
| 17 | us-west | 67% | 437 | a robbed host (100%) | computing: precommits, and their queues (58%) | 110 | 1.81 | 1.63 | 0.06 |
| 3 | us-east | 62% | 399 | a robbed host (100%) | computing: precommits, and their queues (57%) | 107 | 1.96 | 1.38 | 0.09 |
| 44 | tokyo | 58% | 191 | a robbed host (98%) | sending: the block (30%) | 98 | 1.89 | 1.38 | 0.53 |
| 29 | europe | 52% | 166 | a robbed host (98%) | sending: the block (22%) | 108 | 1.78 | 1.56 | 0.60 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 152 | 31 | 1 | 27 | 1469 | 715 | 323 | 353 | 124 | 341 | 374 | 535 | 664 | 772 |
| 208 | 56 | 1 | 32 | 1410 | 668 | 373 | 375 | 124 | 409 | 434 | 515 | 639 | 765 |
| 178 | 44 | 1 | 4 | 1315 | 682 | 220 | 232 | 118 | 346 | 404 | 403 | 520 | 641 |
| 173 | 41 | 0 | 6 | 866 | 232 | 256 | 290 | 153 | 358 | 379 | 438 | 534 | 650 |
| 120 | 17 | 0 | 48 | 715 | 104 | 273 | 274 | 110 | 258 | 273 | 404 | 515 | 632 |

## From 60 to 100 s

### A crossing order

36070 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 8.2 | 0.0 | 768 | 0.0 |
| To the validator | it is admitted | 97 | 54 | 989 | 51 |
| Waiting for a batch | it is sealed | 29 | 0.0 | 146 | 0.0 |
| Gossip | the proposer has verified it | 87 | 53 | 113 | 53 |
| Waiting for a cut | the cut of its block | 666 | 144 | 1108 | 145 |
| Match | the proposer has matched it | 403 | 3.9 | 837 | 4.5 |
| Waiting for the block before | it is proposed | 332 | 0.0 | 183 | 0.0 |
| Words and proposal | a quorum has prevoted | 705 | 106 | 761 | 111 |
| Prevotes | a quorum has precommitted | 230 | 111 | 221 | 112 |
| Precommits | the client's validator has a quorum's | 103 | 67 | 111 | 70 |
| Commit | that has stored the block | 16 | 0.0 | 17 | 0.0 |
| Delivery and proof | the client holds the fill | 102 | 55 | 374 | 56 |
| **All** |  | 2779 | 596 | 5628 | 603 |

Typical is the mean of the middle tenth. The p99 is 5152. The slowest 1% lost most in: To the validator (43%), The lab is late (26%), Delivery and proof (19%), Waiting for a cut (9%). They heard from validators 54 (7%), 42 (5%), 2 (5%), and were sent in seconds 79 (26%), 76 (20%), 70 (9%).

### A block

33 blocks, of which 3 needed more than one round. They came 1164 apart (p99 3360), and were proposed 660 after their cuts (p99 1638).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 37 | 96 |  | 239 | 1346 |  |  |
| Has the cut | 41 | 59 | 149 | 115 | 149 | 673 | 108 |
| Has its book at the block before | 36 | 76 |  | 262 | 1084 |  |  |
| Has the cut's batches | 36 | 109 |  | 396 | 1537 |  |  |
| Has matched | 36 | 381 |  | 983 | 1989 |  |  |
| Has saved the match | 36 | 417 |  | 1077 | 2162 |  | 112 |
| Has the block | 41 | 766 | 1091 | 936 | 1091 | 2004 |  |
| Stops holding it | 41 | 780 | 1096 | 972 | 1096 | 2211 |  |
| Has checked it | 41 | 781 | 1368 | 1093 | 1368 | 2320 |  |
| Has prevoted | 41 | 782 | 1372 | 1096 | 1372 | 2334 | 113 |
| Has a quorum's prevotes | 41 | 1472 | 1519 | 1506 | 1519 | 2480 |  |
| Has precommitted | 41 | 1481 | 1571 | 1519 | 1571 | 2495 | 221 |
| Has a quorum's precommits | 41 | 1690 | 1750 | 1725 | 1750 | 2832 |  |
| Has committed | 41 | 1695 | 1824 | 1731 | 1824 | 2864 | 328 |

### What held a validator up

The first 90% to commit a block took a mean of 1777 from its cut: 20% computing, 16% sending, 4% on disk and 59% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 67 | 4% | 1.8 | 105 |
| waiting: for its book to reach the block before | 85 | 5% | 2.0 | 64 |
| waiting: for the cut's batches | 44 | 3% | 2.1 | 60 |
| computing: the match | 275 | 15% | 2.5 | 139 |
| on disk: batches and outcomes | 45 | 3% | 2.3 | 0.8 |
| waiting: for the proposer | 303 | 17% | 1.7 | 493 |
| sending: the block | 76 | 4% | 2.0 | 239 |
| waiting: for the block before to commit | 0.0 | 0% | 1.7 | 0.2 |
| waiting: for the others' word, its floors, or the engine's queue | 16 | 1% | 2.2 | 76 |
| computing: the check | 25 | 1% | 2.3 | 256 |
| on disk: before the prevote | 4.4 | 0% | 2.0 | 12 |
| waiting: for others to prevote | 498 | 28% | 1.7 | 0.0 |
| sending: prevotes | 71 | 4% | 1.8 | 21 |
| computing: prevotes, and their queues | 32 | 2% | 1.8 | 28 |
| on disk: before the precommit | 9.0 | 1% | 1.9 | 33 |
| waiting: for others to precommit | 108 | 6% | 1.6 | 140 |
| sending: precommits | 78 | 4% | 1.8 | 104 |
| computing: precommits, and their queues | 28 | 2% | 1.8 | 48 |
| on disk: the block | 12 | 1% | 2.0 | 32 |

That last prevoter was most often validator 44 (18%), 50 (15%), 54 (15%), 11 (12%), 29 (12%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.43 | 1.87 | 2.26 | 2.32 |
| Cores that the host used in programs | 1.28 | 1.67 | 2.02 | 2.09 |
| Cores that it used in the kernel | 0.83 | 0.95 | 1.08 | 1.13 |
| Cores stolen by other guests | 0.01 | 0.28 | 1.09 | 1.55 |
| Idle cores | 0.26 | 0.89 | 1.59 | 1.80 |
| % of the time that some thread waited for a core | 28 | 39 | 48 | 54 |
| % of the time that some thread waited for a disk | 0.76 | 1.24 | 1.61 | 2.23 |
| % of the time that the disk was busy | 2.07 | 4.80 | 5.86 | 7.37 |
| Writes to the disk a second | 64 | 86 | 96 | 105 |
| MB/s to the disk | 18 | 32 | 37 | 42 |
| MB/s to validators | 7.05 | 14 | 15 | 17 |
| MB/s to clients | 0.78 | 1.04 | 1.10 | 1.14 |
| Fixed work, ms | 54 | 87 | 107 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (62%), distance (19%), waiting for others (10%), its own computing (7%), a slower host (2%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 44 | tokyo | 48% | 64 | a robbed host (81%) | waiting: for the proposer (81%) | 98 | 1.77 | 1.49 | 0.93 |
| 54 | singapore | 45% | 92 | a robbed host (80%) | waiting: for the proposer (67%) | 80 | 2.21 | 0.65 | 0.91 |
| 50 | singapore | 33% | 117 | a robbed host (91%) | waiting: for the proposer (73%) | 79 | 2.29 | 0.60 | 0.78 |
| 11 | us-east | 30% | 76 | a robbed host (100%) | waiting: for the proposer (80%) | 103 | 1.81 | 1.55 | 1.08 |
| 56 | singapore | 30% | 61 | a robbed host (80%) | computing: the match (60%) | 88 | 1.85 | 1.30 | 1.03 |
| 29 | europe | 24% | 78 | a robbed host (88%) | waiting: for its book to reach the block before (50%) | 108 | 1.88 | 1.43 | 1.04 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 214 | 61 | 3 | 49 | 3360 | 1820 | 371 | 387 |  |  |  | 1182 | 1426 | 1668 |
| 227 | 77 | 0 | 5 | 2104 | -231 | 1344 | 1360 |  |  |  | 1983 | 2250 | 2430 |
| 222 | 70 | 0 | 51 | 1766 | -853 | 1615 | 1638 |  |  |  | 2334 | 2495 | 2864 |
| 218 | 67 | 1 | 35 | 1580 | 110 | 495 | 502 |  |  |  | 1179 | 1354 | 1889 |
| 231 | 83 | 0 | 43 | 1569 | -249 | 635 | 646 |  |  |  | 1480 | 1707 | 1876 |

## From 100 to 130 s

### A crossing order

20296 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 10 | 0.0 | 27 | 0.0 |
| To the validator | it is admitted | 104 | 56 | 328 | 52 |
| Waiting for a batch | it is sealed | 28 | 0.0 | 54 | 0.0 |
| Gossip | the proposer has verified it | 136 | 54 | 139 | 73 |
| Waiting for a cut | the cut of its block | 846 | 144 | 3614 | 150 |
| Match | the proposer has matched it | 540 | 4.3 | 585 | 3.4 |
| Waiting for the block before | it is proposed | 329 | 0.0 | 90 | 0.0 |
| Words and proposal | a quorum has prevoted | 878 | 104 | 833 | 107 |
| Prevotes | a quorum has precommitted | 231 | 110 | 280 | 113 |
| Precommits | the client's validator has a quorum's | 105 | 71 | 110 | 65 |
| Commit | that has stored the block | 19 | 0.0 | 20 | 0.0 |
| Delivery and proof | the client holds the fill | 101 | 55 | 991 | 49 |
| **All** |  | 3326 | 597 | 7070 | 611 |

Typical is the mean of the middle tenth. The p99 is 6598. The slowest 1% lost most in: Waiting for a cut (68%), Delivery and proof (26%), To the validator (6%), Waiting for a batch (0%). They heard from validators 8 (7%), 38 (7%), 34 (4%), and were sent in seconds 101 (33%), 102 (33%), 127 (16%).

### A block

20 blocks, of which 1 needed more than one round. They came 1270 apart (p99 4999), and were proposed 673 after their cuts (p99 1208).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 37 | 101 |  | 314 | 1975 |  |  |
| Has the cut | 41 | 60 | 159 | 111 | 159 | 312 | 108 |
| Has its book at the block before | 37 | 76 |  | 120 | 1121 |  |  |
| Has the cut's batches | 37 | 110 |  | 290 | 1631 |  |  |
| Has matched | 37 | 458 |  | 1151 | 2105 |  |  |
| Has saved the match | 37 | 499 |  | 1196 | 2102 |  | 112 |
| Has the block | 41 | 829 | 1168 | 958 | 1168 | 1817 |  |
| Stops holding it | 41 | 938 | 1230 | 1057 | 1230 | 1687 |  |
| Has checked it | 41 | 938 | 1447 | 1159 | 1447 | 2490 |  |
| Has prevoted | 41 | 939 | 1491 | 1164 | 1491 | 2495 | 113 |
| Has a quorum's prevotes | 41 | 1566 | 1634 | 1618 | 1634 | 2697 |  |
| Has precommitted | 41 | 1576 | 1760 | 1630 | 1760 | 2720 | 221 |
| Has a quorum's precommits | 41 | 1845 | 1930 | 1901 | 1930 | 2860 |  |
| Has committed | 41 | 1865 | 1963 | 1934 | 1963 | 2922 | 328 |

### What held a validator up

The first 90% to commit a block took a mean of 1882 from its cut: 21% computing, 16% sending, 3% on disk and 61% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 3% | 1.8 | 96 |
| waiting: for its book to reach the block before | 60 | 3% | 1.9 | 83 |
| waiting: for the cut's batches | 72 | 4% | 2.1 | 52 |
| computing: the match | 309 | 16% | 2.5 | 154 |
| on disk: batches and outcomes | 32 | 2% | 2.4 | 6.6 |
| waiting: for the proposer | 296 | 16% | 1.7 | 478 |
| sending: the block | 79 | 4% | 2.0 | 218 |
| waiting: for the block before to commit | 0.0 | 0% | 1.9 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 21 | 1% | 2.2 | 137 |
| computing: the check | 24 | 1% | 2.3 | 285 |
| on disk: before the prevote | 3.8 | 0% | 2.0 | 51 |
| waiting: for others to prevote | 594 | 32% | 1.8 | 0.0 |
| sending: prevotes | 66 | 3% | 1.9 | 19 |
| computing: prevotes, and their queues | 34 | 2% | 1.9 | 22 |
| on disk: before the precommit | 9.6 | 1% | 1.9 | 39 |
| waiting: for others to precommit | 99 | 5% | 1.8 | 125 |
| sending: precommits | 84 | 4% | 1.8 | 101 |
| computing: precommits, and their queues | 24 | 1% | 1.8 | 33 |
| on disk: the block | 11 | 1% | 2.0 | 38 |

That last prevoter was most often validator 11 (25%), 44 (20%), 54 (15%), 14 (10%), 29 (10%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.47 | 1.87 | 2.12 | 2.20 |
| Cores that the host used in programs | 1.23 | 1.63 | 1.87 | 1.99 |
| Cores that it used in the kernel | 0.68 | 0.96 | 1.07 | 1.20 |
| Cores stolen by other guests | 0.02 | 0.33 | 1.40 | 1.67 |
| Idle cores | 0.26 | 0.94 | 1.47 | 1.75 |
| % of the time that some thread waited for a core | 27 | 40 | 48 | 52 |
| % of the time that some thread waited for a disk | 0.81 | 1.35 | 1.89 | 2.53 |
| % of the time that the disk was busy | 2.94 | 4.68 | 5.89 | 8.35 |
| Writes to the disk a second | 59 | 92 | 102 | 104 |
| MB/s to the disk | 20 | 36 | 41 | 42 |
| MB/s to validators | 8.48 | 16 | 18 | 21 |
| MB/s to clients | 0.86 | 0.97 | 1.05 | 1.13 |
| Fixed work, ms | 54 | 87 | 107 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (55%), a fault (35%), distance (10%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 44 | tokyo | 65% | 79 | a robbed host (100%) | waiting: for the proposer (69%) | 98 | 1.94 | 1.40 | 0.86 |
| 11 | us-east | 45% | 62 | a robbed host (100%) | waiting: for the proposer (78%) | 103 | 1.80 | 1.59 | 0.92 |
| 29 | europe | 45% | 94 | a fault (100%) | waiting: for its book to reach the block before (44%) | 108 | 1.86 | 1.51 | 0.91 |
| 14 | us-west | 30% | 69 | a robbed host (100%) | computing: the match (50%) | 108 | 1.73 | 1.63 | 0.93 |
| 50 | singapore | 30% | 84 | a robbed host (67%) | waiting: for the proposer (100%) | 79 | 2.16 | 0.45 | 0.88 |
| 56 | singapore | 30% | 62 | a robbed host (67%) | computing: the match (67%) | 88 | 1.65 | 1.67 | 1.02 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 247 | 105 | 2 | 25 | 4999 | 3781 | 288 | 293 |  |  |  | 922 | 1133 | 1474 |
| 257 | 117 | 0 | 0 | 1779 | 81 | 439 | 442 |  |  |  | 1414 | 1593 | 1960 |
| 259 | 119 | 0 | 19 | 1731 | -272 | 1204 | 1208 |  |  |  | 1691 | 1908 | 2185 |
| 260 | 120 | 0 | 2 | 1690 | -1096 | 389 | 1156 |  |  |  | 2495 | 2720 | 2922 |
| 266 | 129 | 0 | 14 | 1671 | -88 | 806 | 807 |  |  |  | 1416 | 1639 | 1902 |

## From 130 to 160 s

### A crossing order

21953 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 10.0 | 0.0 | 4.0 | 0.0 |
| To the validator | it is admitted | 152 | 56 | 435 | 61 |
| Waiting for a batch | it is sealed | 34 | 0.0 | 144 | 0.0 |
| Gossip | the proposer has verified it | 111 | 55 | 109 | 57 |
| Waiting for a cut | the cut of its block | 1457 | 134 | 3367 | 119 |
| Match | the proposer has matched it | 643 | 4.0 | 595 | 2.2 |
| Waiting for the block before | it is proposed | 110 | 0.0 | 27 | 0.0 |
| Words and proposal | a quorum has prevoted | 622 | 100 | 433 | 85 |
| Prevotes | a quorum has precommitted | 195 | 97 | 149 | 85 |
| Precommits | the client's validator has a quorum's | 118 | 67 | 167 | 73 |
| Commit | that has stored the block | 19 | 0.0 | 30 | 0.0 |
| Delivery and proof | the client holds the fill | 187 | 58 | 2761 | 57 |
| **All** |  | 3659 | 570 | 8222 | 540 |

Typical is the mean of the middle tenth. The p99 is 7045. The slowest 1% lost most in: Delivery and proof (69%), Waiting for a cut (27%), To the validator (2%), Waiting for a batch (1%). They heard from validators 31 (11%), 17 (7%), 19 (6%), and were sent in seconds 159 (30%), 158 (14%), 150 (10%).

### A block

17 blocks, of which 3 needed more than one round. They came 1102 apart (p99 4037), and were proposed 668 after their cuts (p99 1111).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 37 | 103 | 1351 | 363 | 1522 | 3257 |  |
| Has the cut | 60 | 76 | 101 | 132 | 527 | 158 | 85 |
| Has its book at the block before | 37 | 76 |  | 445 | 1293 |  |  |
| Has the cut's batches | 37 | 136 |  | 706 | 1841 |  |  |
| Has matched | 36 | 602 |  | 1473 | 2402 |  |  |
| Has saved the match | 35 | 640 |  | 1519 | 2261 |  | 89 |
| Has the block | 58 | 793 | 1049 | 2313 | 24217 | 1366 |  |
| Stops holding it | 51 | 850 | 1143 | 1018 | 1221 | 1545 |  |
| Has checked it | 51 | 858 | 1308 | 1140 | 1434 | 1629 |  |
| Has prevoted | 51 | 860 | 1325 | 1149 | 1439 | 1631 | 89 |
| Has a quorum's prevotes | 52 | 1391 | 1475 | 1450 | 1619 | 1848 |  |
| Has precommitted | 52 | 1404 | 1517 | 1458 | 1725 | 2050 | 192 |
| Has a quorum's precommits | 60 | 1637 | 1673 | 2211 | 25370 | 2289 |  |
| Has committed | 60 | 1668 | 1707 | 2343 | 25544 | 2341 | 306 |

### What held a validator up

The first 90% to commit a block took a mean of 1900 from its cut: 38% computing, 20% sending, 3% on disk and 40% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 83 | 4% | 1.9 | 103 |
| waiting: for its book to reach the block before | 36 | 2% | 2.0 | 38 |
| waiting: for the cut's batches | 68 | 4% | 2.0 | 22 |
| computing: the match | 259 | 14% | 2.5 | 127 |
| on disk: batches and outcomes | 23 | 1% | 2.3 | 0.0 |
| waiting: for the proposer | 246 | 13% | 2.0 | 417 |
| sending: the block | 157 | 8% | 2.3 | 245 |
| waiting: for the block before to commit | 6.7 | 0% | 2.8 | 1.2 |
| waiting: for the others' word, its floors, or the engine's queue | 58 | 3% | 2.2 | 121 |
| computing: the check | 35 | 2% | 2.3 | 147 |
| on disk: before the prevote | 5.2 | 0% | 2.0 | 9.6 |
| waiting: for others to prevote | 262 | 14% | 1.7 | 3.2 |
| sending: prevotes | 58 | 3% | 2.0 | 44 |
| computing: prevotes, and their queues | 26 | 1% | 2.1 | 32 |
| on disk: before the precommit | 11 | 1% | 2.0 | 32 |
| waiting: for others to precommit | 75 | 4% | 2.0 | 73 |
| sending: precommits | 76 | 4% | 2.0 | 84 |
| computing: precommits, and their queues | 396 | 21% | 2.7 | 49 |
| on disk: the block | 20 | 1% | 2.3 | 24 |

That last prevoter was most often validator 54 (18%), 29 (12%), 44 (12%), 11 (6%), 14 (6%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.65 | 2.08 | 2.41 | 2.75 |
| Cores that the host used in programs | 1.10 | 1.86 | 2.24 | 2.37 |
| Cores that it used in the kernel | 0.73 | 1.00 | 1.25 | 1.44 |
| Cores stolen by other guests | 0.09 | 0.28 | 1.37 | 1.82 |
| Idle cores | 0.15 | 0.56 | 1.09 | 1.40 |
| % of the time that some thread waited for a core | 31 | 40 | 49 | 54 |
| % of the time that some thread waited for a disk | 0.59 | 1.41 | 2.35 | 3.10 |
| % of the time that the disk was busy | 2.05 | 3.95 | 6.66 | 9.32 |
| Writes to the disk a second | 35 | 80 | 140 | 167 |
| MB/s to the disk | 4.32 | 28 | 43 | 52 |
| MB/s to validators | 1.73 | 22 | 32 | 49 |
| MB/s to clients | 0.02 | 1.13 | 1.21 | 1.31 |
| Fixed work, ms | 54 | 86 | 108 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a fault (91%), a robbed host (9%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 17 | us-west | 82% | 6516 | a fault (100%) | computing: precommits, and their queues (86%) | 110 | 2.07 | 1.21 | 0.15 |
| 32 | europe | 82% | 17995 | a fault (100%) | computing: precommits, and their queues (100%) | 91 | 1.74 | 1.82 | 0.05 |
| 6 | us-east | 76% | 8306 | a fault (100%) | computing: precommits, and their queues (100%) | 112 | 2.04 | 1.44 | 0.12 |
| 7 | us-east | 76% | 26625 | a fault (100%) | computing: precommits, and their queues (100%) | 103 | 1.92 | 1.37 | 0.02 |
| 23 | us-west | 76% | 10491 | a fault (100%) | computing: precommits, and their queues (100%) | 101 | 2.52 | 0.47 | 0.11 |
| 10 | us-east | 59% | 6779 | a fault (100%) | computing: precommits, and their queues (100%) | 96 | 2.19 | 1.13 | 0.27 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 281 | 153 | 1 | 31 | 4037 | 3153 | 364 | 366 |  |  |  | 685 | 783 | 893 |
| 271 | 137 | 1 | 40 | 2566 | 595 | 580 | 585 |  |  |  | 1421 | 1806 | 2004 |
| 274 | 141 | 0 | 29 | 2517 | 691 | 1103 | 1111 |  |  |  | 1576 | 1700 | 1845 |
| 279 | 147 | 1 | 42 | 2442 | 655 | 706 | 713 |  |  |  | 1543 | 1673 | 1804 |
| 269 | 133 | 0 | 4 | 1644 | -173 | 552 | 555 |  |  |  | 1381 | 1656 | 2004 |

