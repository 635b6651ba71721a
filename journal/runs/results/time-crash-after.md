# Where the time went: crash, after

60 validators, scale 1, seed 32. Times are in ms.

  commit 7b7b7a04
  settings: all default
  machines: 70; cores 8; fixed work 61 to 100 (median 77) ms
  round trips: 1 to 249 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

38462 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.5 | 0.0 | 4.5 | 0.0 |
| To the validator | it is admitted | 13 | 1.4 | 189 | 12 |
| Waiting for a batch | it is sealed | 20 | 0.0 | 69 | 0.0 |
| Gossip | the proposer has verified it | 85 | 53 | 119 | 59 |
| Waiting for a cut | the cut of its block | 162 | 114 | 324 | 115 |
| Match | the proposer has matched it | 103 | 0.8 | 164 | 0.9 |
| Waiting for the block before | it is proposed | 20 | 0.0 | 11 | 0.0 |
| Words and proposal | a quorum has prevoted | 119 | 77 | 128 | 77 |
| Prevotes | a quorum has precommitted | 81 | 79 | 86 | 80 |
| Precommits | the client's validator has a quorum's | 73 | 69 | 173 | 78 |
| Commit | that has stored the block | 6.3 | 0.0 | 50 | 0.0 |
| Delivery and proof | the client holds the fill | 16 | 1.5 | 112 | 18 |
| **All** |  | 701 | 395 | 1430 | 440 |

Typical is the mean of the middle tenth. The p99 is 1112. The slowest 1% lost most in: Waiting for a cut (28%), To the validator (22%), Precommits (19%), Delivery and proof (10%). They heard from validators 28 (46%), 15 (10%), 14 (9%), and were sent in seconds 38 (17%), 35 (13%), 31 (10%).

### A block

66 blocks, of which 0 needed more than one round. They came 296 apart (p99 434), and were proposed 115 after their cuts (p99 271).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 105 | 135 | 190 | 387 | 188 |  |
| Has the cut | 60 | 51 | 76 | 109 | 125 | 88 | 75 |
| Has its book at the block before | 58 | 52 | 77 | 113 | 347 | 93 |  |
| Has the cut's batches | 58 | 82 | 110 | 152 | 410 | 153 |  |
| Has matched | 58 | 164 | 197 | 280 | 605 | 255 |  |
| Has saved the match | 58 | 178 | 213 | 299 | 657 | 276 | 76 |
| Has the block | 59 | 197 | 222 | 270 | 369 | 405 |  |
| Stops holding it | 59 | 203 | 232 | 267 | 362 | 409 |  |
| Has checked it | 59 | 203 | 233 | 274 | 414 | 409 |  |
| Has prevoted | 59 | 206 | 236 | 276 | 420 | 410 | 76 |
| Has a quorum's prevotes | 60 | 306 | 314 | 328 | 447 | 487 |  |
| Has precommitted | 60 | 310 | 320 | 337 | 466 | 491 | 152 |
| Has a quorum's precommits | 60 | 390 | 400 | 415 | 513 | 566 |  |
| Has committed | 60 | 394 | 405 | 423 | 557 | 572 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 404 from its cut: 22% computing, 49% sending, 6% on disk and 23% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 14% | 2.6 | 83 |
| waiting: for its book to reach the block before | 5.2 | 1% | 4.1 | 6.1 |
| waiting: for the cut's batches | 20 | 5% | 3.3 | 25 |
| computing: the match | 81 | 20% | 4.6 | 83 |
| on disk: batches and outcomes | 14 | 3% | 5.0 | 14 |
| waiting: for the proposer | 10 | 3% | 2.9 | 4.3 |
| sending: the block | 23 | 6% | 3.1 | 23 |
| waiting: for the block before to commit | 0.0 | 0% | 5.5 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.1 | 1% | 4.1 | 3.6 |
| computing: the check | 1.6 | 0% | 5.0 | 0.8 |
| on disk: before the prevote | 2.0 | 1% | 3.9 | 2.2 |
| waiting: for others to prevote | 37 | 9% | 2.1 | 7.7 |
| sending: prevotes | 57 | 14% | 2.5 | 48 |
| computing: prevotes, and their queues | 4.2 | 1% | 3.4 | 3.9 |
| on disk: before the precommit | 3.6 | 1% | 3.3 | 3.9 |
| waiting: for others to precommit | 14 | 4% | 2.6 | 22 |
| sending: precommits | 62 | 15% | 3.2 | 72 |
| computing: precommits, and their queues | 3.4 | 1% | 3.8 | 3.3 |
| on disk: the block | 5.2 | 1% | 4.0 | 5.3 |

That last prevoter was most often validator 3 (6%), 11 (6%), 36 (6%), 53 (6%), 30 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.63 | 3.25 | 3.82 | 4.77 |
| Cores that the host used in programs | 2.28 | 2.75 | 3.02 | 4.19 |
| Cores that it used in the kernel | 1.05 | 1.30 | 1.47 | 1.71 |
| Cores stolen by other guests | 0.01 | 0.22 | 1.95 | 2.83 |
| Idle cores | 0.91 | 3.52 | 4.12 | 4.50 |
| % of the time that some thread waited for a core | 10 | 16 | 28 | 33 |
| % of the time that some thread waited for a disk | 0.47 | 0.90 | 2.09 | 3.27 |
| % of the time that the disk was busy | 3.49 | 6.10 | 12 | 19 |
| Writes to the disk a second | 211 | 244 | 271 | 276 |
| MB/s to the disk | 21 | 35 | 45 | 47 |
| MB/s to validators | 5.02 | 11 | 24 | 54 |
| MB/s to clients | 1.23 | 2.08 | 3.14 | 3.95 |
| Fixed work, ms | 61 | 76 | 94 | 100 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (44%), distance (38%), its own computing (8%), a slower host (5%), waiting for others (5%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 28 | europe | 74% | 72 | a robbed host (84%) | waiting: for its book to reach the block before (37%) | 63 | 3.89 | 2.83 | 3.14 |
| 52 | singapore | 52% | 37 | a robbed host (68%) | sending: the cut (26%) | 87 | 3.82 | 2.31 | 2.26 |
| 59 | singapore | 36% | 35 | a slower host (54%) | waiting: for the cut's batches (29%) | 96 | 4.77 | 0.17 | 3.95 |
| 20 | us-west | 35% | 88 | a robbed host (100%) | sending: the block (35%) | 82 | 3.69 | 1.98 | 2.02 |
| 6 | us-east | 32% | 51 | a robbed host (81%) | sending: the block (33%) | 82 | 3.67 | 2.59 | 1.61 |
| 34 | europe | 32% | 47 | distance (57%) | sending: the cut (38%) | 70 | 3.39 | 1.95 | 2.02 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 241 | 35 | 0 | 26 | 434 | -111 | 270 | 271 | 125 | 234 | 270 | 369 | 464 | 558 |
| 219 | 28 | 0 | 46 | 426 | 50 | 121 | 123 | 84 | 190 | 203 | 222 | 300 | 381 |
| 239 | 34 | 0 | 56 | 417 | -102 | 248 | 254 | 111 | 183 | 196 | 359 | 450 | 537 |
| 244 | 36 | 0 | 27 | 393 | -30 | 132 | 132 | 121 | 250 | 269 | 269 | 345 | 428 |
| 190 | 20 | 0 | 33 | 382 | -72 | 107 | 108 | 153 | 255 | 270 | 265 | 368 | 466 |

## From 40 to 70 s

### A crossing order

101200 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 108 | 0.0 | 349 | 0.0 |
| To the validator | it is admitted | 119 | 46 | 282 | 59 |
| Waiting for a batch | it is sealed | 27 | 0.0 | 253 | 0.0 |
| Gossip | the proposer has verified it | 68 | 55 | 56 | 56 |
| Waiting for a cut | the cut of its block | 2073 | 118 | 11450 | 139 |
| Match | the proposer has matched it | 1224 | 6.1 | 1204 | 6.4 |
| Waiting for the block before | it is proposed | 24 | 0.0 | 10 | 0.0 |
| Words and proposal | a quorum has prevoted | 722 | 79 | 372 | 76 |
| Prevotes | a quorum has precommitted | 137 | 81 | 341 | 116 |
| Precommits | the client's validator has a quorum's | 146 | 70 | 119 | 74 |
| Commit | that has stored the block | 38 | 0.0 | 22 | 0.0 |
| Delivery and proof | the client holds the fill | 118 | 55 | 354 | 67 |
| **All** |  | 4804 | 511 | 14811 | 593 |

Typical is the mean of the middle tenth. The p99 is 14132. The slowest 1% lost most in: Waiting for a cut (100%). They heard from validators 34 (6%), 7 (5%), 57 (5%), and were sent in seconds 63 (68%), 62 (14%), 61 (11%).

### A block

22 blocks, of which 1 needed more than one round. They came 1029 apart (p99 3547), and were proposed 745 after their cuts (p99 1845).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 56 | 158 | 282 | 809 | 4620 | 665 |  |
| Has the cut | 60 | 57 | 79 | 115 | 180 | 110 | 75 |
| Has its book at the block before | 52 | 108 | 346 | 1003 | 2465 | 1136 |  |
| Has the cut's batches | 51 | 238 | 653 | 1183 | 2776 | 1589 |  |
| Has matched | 51 | 946 | 1520 | 1873 | 3285 | 2463 |  |
| Has saved the match | 49 | 1039 | 1611 | 2070 | 3457 | 2637 | 79 |
| Has the block | 59 | 1044 | 1147 | 1398 | 2936 | 2222 |  |
| Stops holding it | 57 | 1143 | 1243 | 1337 | 1642 | 2348 |  |
| Has checked it | 57 | 1179 | 1459 | 1810 | 2073 | 2606 |  |
| Has prevoted | 57 | 1166 | 1464 | 1815 | 2074 | 2607 | 80 |
| Has a quorum's prevotes | 56 | 1535 | 1564 | 1817 | 2076 | 2728 |  |
| Has precommitted | 56 | 1542 | 1594 | 1843 | 2113 | 2744 | 155 |
| Has a quorum's precommits | 60 | 1674 | 1686 | 1923 | 4022 | 2855 |  |
| Has committed | 60 | 1695 | 1719 | 1938 | 4242 | 2958 | 231 |

### What held a validator up

The first 90% to commit a block took a mean of 1711 from its cut: 36% computing, 17% sending, 6% on disk and 42% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 67 | 4% | 4.9 | 74 |
| waiting: for its book to reach the block before | 177 | 10% | 5.6 | 261 |
| waiting: for the cut's batches | 124 | 7% | 5.6 | 167 |
| computing: the match | 494 | 29% | 5.6 | 455 |
| on disk: batches and outcomes | 51 | 3% | 5.8 | 34 |
| waiting: for the proposer | 132 | 8% | 4.7 | 160 |
| sending: the block | 98 | 6% | 5.1 | 87 |
| waiting: for the block before to commit | 1.8 | 0% | 5.5 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 41 | 2% | 5.5 | 29 |
| computing: the check | 90 | 5% | 5.8 | 163 |
| on disk: before the prevote | 3.9 | 0% | 5.1 | 5.1 |
| waiting: for others to prevote | 210 | 12% | 4.5 | 10 |
| sending: prevotes | 49 | 3% | 4.8 | 34 |
| computing: prevotes, and their queues | 14 | 1% | 5.2 | 11 |
| on disk: before the precommit | 10 | 1% | 5.3 | 7.8 |
| waiting: for others to precommit | 26 | 2% | 4.8 | 64 |
| sending: precommits | 70 | 4% | 4.8 | 87 |
| computing: precommits, and their queues | 17 | 1% | 5.1 | 14 |
| on disk: the block | 33 | 2% | 5.4 | 27 |

That last prevoter was most often validator 33 (14%), 35 (14%), 17 (9%), 34 (9%), 44 (9%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 4.25 | 5.14 | 5.58 | 5.78 |
| Cores that the host used in programs | 2.92 | 4.15 | 4.47 | 4.76 |
| Cores that it used in the kernel | 1.73 | 2.03 | 2.16 | 2.30 |
| Cores stolen by other guests | 0.02 | 0.17 | 0.84 | 2.52 |
| Idle cores | 0.68 | 1.47 | 2.09 | 2.74 |
| % of the time that some thread waited for a core | 17 | 26 | 32 | 37 |
| % of the time that some thread waited for a disk | 0.84 | 1.06 | 1.42 | 2.16 |
| % of the time that the disk was busy | 3.83 | 5.76 | 7.94 | 13 |
| Writes to the disk a second | 108 | 165 | 179 | 194 |
| MB/s to the disk | 34 | 54 | 62 | 66 |
| MB/s to validators | 9.47 | 39 | 48 | 54 |
| MB/s to clients | 0.33 | 2.52 | 3.10 | 3.60 |
| Fixed work, ms | 61 | 76 | 94 | 100 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (52%), its own computing (16%), a slower host (15%), waiting for others (15%), distance (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 20 | us-west | 86% | 3555 | a robbed host (100%) | computing: precommits, and their queues (79%) | 82 | 4.38 | 2.52 | 0.33 |
| 6 | us-east | 64% | 579 | a robbed host (93%) | computing: the check (29%) | 82 | 4.92 | 1.31 | 1.78 |
| 15 | us-west | 50% | 648 | a robbed host (100%) | waiting: for its book to reach the block before (36%) | 76 | 4.98 | 1.35 | 1.96 |
| 28 | europe | 50% | 1107 | a robbed host (91%) | computing: the check (36%) | 63 | 5.00 | 1.29 | 1.59 |
| 59 | singapore | 50% | 864 | a slower host (100%) | computing: the check (27%) | 96 | 5.78 | 0.16 | 2.01 |
| 44 | tokyo | 45% | 753 | its own computing (60%) | computing: precommits, and their queues (30%) | 76 | 5.49 | 0.24 | 1.52 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 271 | 58 | 2 | 42 | 3547 | 2368 | 529 | 533 | 287 | 1139 | 1233 | 1008 | 1075 | 1189 |
| 265 | 47 | 0 | 16 | 2236 | -626 | 1841 | 1845 | 768 | 2267 | 2468 | 2607 | 2744 | 2883 |
| 263 | 44 | 0 | 4 | 1742 | -732 | 1133 | 1136 | 345 | 1833 | 2079 | 2182 | 2297 | 2504 |
| 262 | 43 | 0 | 51 | 1489 | -309 | 1079 | 1080 | 239 | 1310 | 1363 | 1515 | 1654 | 1831 |
| 274 | 60 | 0 | 8 | 1472 | -785 | 936 | 942 | 1132 | 2463 | 2637 | 2039 | 2138 | 2267 |

## From 70 to 100 s

### A crossing order

89612 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 67 | 0.0 | 3580 | 0.0 |
| To the validator | it is admitted | 103 | 54 | 511 | 43 |
| Waiting for a batch | it is sealed | 23 | 0.0 | 33 | 0.0 |
| Gossip | the proposer has verified it | 128 | 55 | 109 | 58 |
| Waiting for a cut | the cut of its block | 735 | 140 | 934 | 145 |
| Match | the proposer has matched it | 542 | 3.8 | 652 | 3.3 |
| Waiting for the block before | it is proposed | 79 | 0.0 | 222 | 0.0 |
| Words and proposal | a quorum has prevoted | 392 | 97 | 735 | 97 |
| Prevotes | a quorum has precommitted | 100 | 109 | 126 | 109 |
| Precommits | the client's validator has a quorum's | 100 | 70 | 112 | 81 |
| Commit | that has stored the block | 16 | 0.0 | 18 | 0.0 |
| Delivery and proof | the client holds the fill | 111 | 58 | 887 | 51 |
| **All** |  | 2397 | 587 | 7917 | 589 |

Typical is the mean of the middle tenth. The p99 is 7378. The slowest 1% lost most in: The lab is late (89%), Delivery and proof (9%), To the validator (2%), Waiting for a cut (1%). They heard from validators 42 (7%), 58 (7%), 3 (6%), and were sent in seconds 80 (47%), 81 (35%), 82 (11%).

### A block

29 blocks, of which 5 needed more than one round. They came 888 apart (p99 7401), and were proposed 572 after their cuts (p99 1295).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 49 | 122 | 259 | 371 | 2457 | 702 |  |
| Has the cut | 51 | 72 | 115 | 117 | 1423 | 123 | 108 |
| Has its book at the block before | 45 | 78 | 422 | 387 | 1220 | 1261 |  |
| Has the cut's batches | 45 | 150 | 517 | 653 | 1440 | 1270 |  |
| Has matched | 44 | 540 | 1284 | 1268 | 2134 | 2096 |  |
| Has saved the match | 44 | 582 | 1353 | 1134 | 2234 | 2168 | 117 |
| Has the block | 50 | 692 | 818 | 884 | 3545 | 1472 |  |
| Stops holding it | 47 | 719 | 827 | 870 | 1149 | 1488 |  |
| Has checked it | 47 | 719 | 1057 | 1094 | 1515 | 1887 |  |
| Has prevoted | 47 | 721 | 1063 | 1097 | 1516 | 1888 | 118 |
| Has a quorum's prevotes | 47 | 1119 | 1161 | 1162 | 1520 | 1985 |  |
| Has precommitted | 47 | 1125 | 1164 | 1164 | 1530 | 1988 | 233 |
| Has a quorum's precommits | 51 | 1255 | 1275 | 1314 | 4799 | 2112 |  |
| Has committed | 51 | 1264 | 1289 | 1333 | 5488 | 2157 | 348 |

### What held a validator up

The first 90% to commit a block took a mean of 1328 from its cut: 34% computing, 20% sending, 4% on disk and 43% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 63 | 5% | 3.9 | 70 |
| waiting: for its book to reach the block before | 75 | 6% | 5.0 | 372 |
| waiting: for the cut's batches | 84 | 6% | 4.7 | 86 |
| computing: the match | 376 | 28% | 4.9 | 288 |
| on disk: batches and outcomes | 31 | 2% | 5.4 | 14 |
| waiting: for the proposer | 121 | 9% | 3.4 | 24 |
| sending: the block | 62 | 5% | 4.2 | 25 |
| waiting: for the block before to commit | 0.0 | 0% | 30.4 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 1% | 4.7 | 21 |
| computing: the check | 53 | 4% | 5.6 | 199 |
| on disk: before the prevote | 4.0 | 0% | 4.1 | 6.2 |
| waiting: for others to prevote | 242 | 18% | 3.8 | 4.6 |
| sending: prevotes | 51 | 4% | 3.9 | 28 |
| computing: prevotes, and their queues | 11 | 1% | 4.3 | 17 |
| on disk: before the precommit | 5.2 | 0% | 4.6 | 7.8 |
| waiting: for others to precommit | 35 | 3% | 3.5 | 51 |
| sending: precommits | 83 | 6% | 4.0 | 97 |
| computing: precommits, and their queues | 10 | 1% | 3.9 | 18 |
| on disk: the block | 12 | 1% | 4.7 | 16 |

That last prevoter was most often validator 24 (14%), 44 (14%), 6 (10%), 15 (10%), 3 (7%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.09 | 4.22 | 4.94 | 5.47 |
| Cores that the host used in programs | 2.70 | 3.82 | 4.25 | 4.78 |
| Cores that it used in the kernel | 1.15 | 1.39 | 1.53 | 1.76 |
| Cores stolen by other guests | 0.01 | 0.24 | 0.88 | 2.56 |
| Idle cores | 0.77 | 2.53 | 3.08 | 4.00 |
| % of the time that some thread waited for a core | 13 | 22 | 29 | 32 |
| % of the time that some thread waited for a disk | 0.29 | 1.06 | 1.64 | 2.02 |
| % of the time that the disk was busy | 2.33 | 6.15 | 8.69 | 11 |
| Writes to the disk a second | 80 | 181 | 196 | 219 |
| MB/s to the disk | 21 | 47 | 56 | 66 |
| MB/s to validators | 8.47 | 27 | 30 | 32 |
| MB/s to clients | 0.62 | 4.38 | 5.02 | 5.42 |
| Fixed work, ms | 62 | 76 | 94 | 100 |

### Why the last were last

The last tenth to commit a block were late for: a fault (59%), a robbed host (16%), waiting for others (11%), its own computing (8%), distance (3%), more work (2%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 52 | singapore | 86% | 5169 | a fault (92%) | computing: precommits, and their queues (92%) | 87 | 3.63 | 0.40 | 0.79 |
| 28 | europe | 83% | 5967 | a fault (79%) | computing: precommits, and their queues (88%) | 63 | 3.40 | 1.03 | 0.62 |
| 41 | tokyo | 72% | 4750 | a fault (90%) | computing: precommits, and their queues (81%) | 62 | 3.09 | 0.18 | 0.96 |
| 47 | tokyo | 72% | 4810 | a fault (90%) | computing: precommits, and their queues (86%) | 98 | 3.11 | 0.09 | 0.93 |
| 12 | us-west | 45% | 495 | a robbed host (100%) | waiting: for the proposer (38%) | 71 | 4.19 | 2.56 | 2.53 |
| 35 | europe | 24% | 296 | waiting for others (86%) | waiting: for the proposer (43%) | 63 | 4.33 | 0.78 | 4.70 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 278 | 72 | 4 | 58 | 7401 | 5743 | 1208 | 1210 | 458 | 2096 | 2168 | 1487 | 1547 | 1669 |
| 280 | 75 | 1 | 4 | 2925 | 870 | 1210 | 1220 | 396 | 1379 | 1437 | 1592 | 1935 | 2157 |
| 285 | 80 | 0 | 26 | 1605 | -489 | 784 | 786 | 517 | 1749 | 1829 | 1888 | 1988 | 2109 |
| 303 | 97 | 0 | 14 | 1472 | 148 | 843 | 844 | 278 | 809 | 881 | 1094 | 1212 | 1344 |
| 287 | 83 | 2 | 11 | 1472 | 107 | 626 | 627 | 212 | 936 | 1093 | 1135 | 1243 | 1434 |

## From 100 to 120 s

### A crossing order

45852 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 38 | 0.0 | 67 | 0.0 |
| To the validator | it is admitted | 75 | 53 | 620 | 54 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 115 | 0.0 |
| Gossip | the proposer has verified it | 106 | 55 | 152 | 53 |
| Waiting for a cut | the cut of its block | 288 | 141 | 540 | 139 |
| Match | the proposer has matched it | 271 | 1.7 | 518 | 2.2 |
| Waiting for the block before | it is proposed | 46 | 0.0 | 81 | 0.0 |
| Words and proposal | a quorum has prevoted | 189 | 98 | 162 | 85 |
| Prevotes | a quorum has precommitted | 107 | 111 | 107 | 114 |
| Precommits | the client's validator has a quorum's | 79 | 70 | 80 | 74 |
| Commit | that has stored the block | 6.1 | 0.0 | 6.5 | 0.0 |
| Delivery and proof | the client holds the fill | 74 | 52 | 1723 | 56 |
| **All** |  | 1300 | 581 | 4170 | 578 |

Typical is the mean of the middle tenth. The p99 is 3287. The slowest 1% lost most in: Delivery and proof (64%), To the validator (26%), Waiting for a cut (5%), Waiting for a batch (4%). They heard from validators 2 (15%), 37 (11%), 31 (5%), and were sent in seconds 108 (49%), 109 (13%), 100 (8%).

### A block

36 blocks, of which 0 needed more than one round. They came 449 apart (p99 1259), and were proposed 290 after their cuts (p99 797).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 48 | 117 | 201 | 283 | 809 | 492 |  |
| Has the cut | 51 | 54 | 88 | 110 | 214 | 119 | 108 |
| Has its book at the block before | 47 | 73 | 116 | 118 | 329 | 618 |  |
| Has the cut's batches | 47 | 91 | 152 | 188 | 407 | 741 |  |
| Has matched | 47 | 281 | 447 | 470 | 703 | 1259 |  |
| Has saved the match | 47 | 313 | 512 | 519 | 817 | 1373 | 109 |
| Has the block | 50 | 397 | 460 | 472 | 636 | 947 |  |
| Stops holding it | 50 | 419 | 464 | 477 | 588 | 955 |  |
| Has checked it | 50 | 421 | 475 | 537 | 713 | 959 |  |
| Has prevoted | 50 | 422 | 478 | 543 | 717 | 963 | 109 |
| Has a quorum's prevotes | 51 | 559 | 584 | 597 | 728 | 1065 |  |
| Has precommitted | 51 | 564 | 587 | 602 | 752 | 1068 | 197 |
| Has a quorum's precommits | 51 | 668 | 701 | 702 | 843 | 1179 |  |
| Has committed | 51 | 675 | 711 | 723 | 911 | 1185 | 312 |

### What held a validator up

The first 90% to commit a block took a mean of 696 from its cut: 26% computing, 36% sending, 5% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 8% | 3.4 | 96 |
| waiting: for its book to reach the block before | 17 | 2% | 4.6 | 37 |
| waiting: for the cut's batches | 43 | 6% | 3.8 | 63 |
| computing: the match | 167 | 24% | 4.7 | 148 |
| on disk: batches and outcomes | 26 | 4% | 5.7 | 20 |
| waiting: for the proposer | 68 | 10% | 3.6 | 52 |
| sending: the block | 49 | 7% | 3.9 | 61 |
| waiting: for the block before to commit | 0.0 | 0% | 5.7 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 6.8 | 1% | 4.6 | 9.9 |
| computing: the check | 7.6 | 1% | 5.5 | 18 |
| on disk: before the prevote | 2.2 | 0% | 4.3 | 2.1 |
| waiting: for others to prevote | 65 | 9% | 3.1 | 4.1 |
| sending: prevotes | 69 | 10% | 3.4 | 37 |
| computing: prevotes, and their queues | 4.8 | 1% | 4.1 | 4.7 |
| on disk: before the precommit | 4.1 | 1% | 4.1 | 3.5 |
| waiting: for others to precommit | 22 | 3% | 3.6 | 53 |
| sending: precommits | 78 | 11% | 3.8 | 107 |
| computing: precommits, and their queues | 3.5 | 1% | 4.3 | 2.7 |
| on disk: the block | 5.6 | 1% | 4.5 | 5.3 |

That last prevoter was most often validator 32 (8%), 1 (6%), 5 (6%), 25 (6%), 34 (6%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.43 | 3.91 | 4.71 | 5.13 |
| Cores that the host used in programs | 3.01 | 3.57 | 4.26 | 4.60 |
| Cores that it used in the kernel | 1.01 | 1.28 | 1.34 | 1.44 |
| Cores stolen by other guests | 0.01 | 0.15 | 1.06 | 3.33 |
| Idle cores | 0.62 | 2.83 | 3.36 | 3.56 |
| % of the time that some thread waited for a core | 14 | 20 | 29 | 36 |
| % of the time that some thread waited for a disk | 0.52 | 0.75 | 1.90 | 3.25 |
| % of the time that the disk was busy | 3.37 | 5.08 | 11 | 19 |
| Writes to the disk a second | 144 | 207 | 235 | 265 |
| MB/s to the disk | 28 | 38 | 50 | 78 |
| MB/s to validators | 9.40 | 25 | 29 | 34 |
| MB/s to clients | 1.30 | 3.82 | 4.41 | 4.74 |
| Fixed work, ms | 62 | 76 | 94 | 100 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (34%), distance (29%), a fault (22%), waiting for others (7%), its own computing (4%), more work (2%), a slower host (2%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 35 | europe | 89% | 252 | a robbed host (91%) | waiting: for the proposer (31%) | 63 | 3.87 | 3.33 | 4.31 |
| 12 | us-west | 50% | 146 | a robbed host (100%) | waiting: for the proposer (56%) | 71 | 4.04 | 2.79 | 2.89 |
| 44 | tokyo | 31% | 37 | distance (73%) | computing: the match (36%) | 76 | 4.43 | 0.23 | 3.36 |
| 28 | europe | 28% | 49 | a fault (90%) | waiting: for the proposer (60%) | 63 | 5.13 | 0.56 | 1.30 |
| 34 | europe | 22% | 52 | distance (100%) | computing: the match (38%) | 70 | 4.04 | 0.95 | 4.17 |
| 27 | europe | 19% | 43 | a fault (100%) | sending: the cut (43%) | 65 | 3.96 | 0.06 | 4.41 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 320 | 109 | 0 | 6 | 1259 | 103 | 796 | 797 | 125 | 461 | 514 | 963 | 1068 | 1185 |
| 310 | 103 | 0 | 55 | 1193 | 344 | 495 | 496 | 196 | 513 | 551 | 633 | 747 | 861 |
| 313 | 105 | 0 | 15 | 1078 | 357 | 385 | 387 | 114 | 447 | 523 | 510 | 619 | 734 |
| 337 | 117 | 0 | 15 | 972 | 301 | 328 | 329 | 102 | 289 | 324 | 467 | 577 | 689 |
| 327 | 112 | 0 | 1 | 699 | -61 | 242 | 243 | 334 | 543 | 624 | 568 | 665 | 777 |

