# Where the time went in 0.3.0: big-crash

60 validators, scale 1, seed 8010. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 8; fixed work 52 to 103 (median 80) ms
  round trips: 1 to 293 (median 116) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

38226 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.8 | 0.0 | 1.6 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 85 | 1.0 |
| Waiting for a batch | it is sealed | 20 | 0.0 | 38 | 0.0 |
| Gossip | the proposer has verified it | 77 | 57 | 102 | 58 |
| Waiting for a cut | the cut of its block | 142 | 114 | 224 | 116 |
| Match | the proposer has matched it | 74 | 0.7 | 121 | 0.9 |
| Waiting for the block before | it is proposed | 24 | 0.0 | 16 | 0.0 |
| Words and proposal | a quorum has prevoted | 118 | 78 | 158 | 80 |
| Prevotes | a quorum has precommitted | 85 | 80 | 85 | 82 |
| Precommits | the client's validator has a quorum's | 75 | 70 | 174 | 71 |
| Commit | that has stored the block | 6.6 | 0.0 | 46 | 0.0 |
| Delivery and proof | the client holds the fill | 11 | 1.0 | 83 | 1.0 |
| **All** |  | 646 | 401 | 1134 | 411 |

Typical is the mean of the middle tenth. The p99 is 1019. The slowest 1% lost most in: Precommits (27%), Waiting for a cut (25%), To the validator (16%), Match (15%). They heard from validators 40 (36%), 4 (12%), 18 (10%), and were sent in seconds 39 (32%), 27 (8%), 22 (7%).

### A block

70 blocks, of which 0 needed more than one round. They came 284 apart (p99 447), and were proposed 93 after their cuts (p99 190).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 59 | 95 | 117 | 155 | 309 | 176 |  |
| Has the cut | 60 | 56 | 78 | 115 | 129 | 90 | 75 |
| Has its book at the block before | 59 | 56 | 81 | 116 | 265 | 90 |  |
| Has the cut's batches | 59 | 81 | 97 | 134 | 350 | 121 |  |
| Has matched | 59 | 147 | 176 | 238 | 513 | 211 |  |
| Has saved the match | 59 | 161 | 190 | 264 | 572 | 231 | 76 |
| Has the block | 59 | 178 | 205 | 245 | 385 | 305 |  |
| Stops holding it | 58 | 183 | 211 | 242 | 328 | 309 |  |
| Has checked it | 58 | 184 | 211 | 247 | 364 | 309 |  |
| Has prevoted | 58 | 186 | 215 | 251 | 380 | 313 | 76 |
| Has a quorum's prevotes | 59 | 281 | 295 | 307 | 410 | 396 |  |
| Has precommitted | 59 | 288 | 300 | 319 | 431 | 405 | 152 |
| Has a quorum's precommits | 60 | 374 | 382 | 397 | 498 | 490 |  |
| Has committed | 60 | 379 | 390 | 405 | 538 | 496 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 381 from its cut: 21% computing, 51% sending, 7% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 15% | 1.9 | 84 |
| waiting: for its book to reach the block before | 2.4 | 1% | 3.0 | 0.9 |
| waiting: for the cut's batches | 15 | 4% | 2.7 | 15 |
| computing: the match | 70 | 18% | 3.9 | 74 |
| on disk: batches and outcomes | 13 | 3% | 4.2 | 14 |
| waiting: for the proposer | 4.8 | 1% | 2.1 | 0.7 |
| sending: the block | 19 | 5% | 2.3 | 21 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.6 | 1% | 3.3 | 6.0 |
| computing: the check | 0.8 | 0% |  | 0.3 |
| on disk: before the prevote | 2.5 | 1% | 3.0 | 2.5 |
| waiting: for others to prevote | 37 | 10% | 1.6 | 6.6 |
| sending: prevotes | 58 | 15% | 1.9 | 50 |
| computing: prevotes, and their queues | 4.4 | 1% | 2.5 | 3.5 |
| on disk: before the precommit | 4.5 | 1% | 2.5 | 4.6 |
| waiting: for others to precommit | 17 | 4% | 1.9 | 26 |
| sending: precommits | 61 | 16% | 2.5 | 70 |
| computing: precommits, and their queues | 4.8 | 1% | 2.9 | 5.3 |
| on disk: the block | 5.8 | 2% | 3.3 | 6.5 |

That last prevoter was most often validator 33 (6%), 11 (4%), 25 (4%), 29 (4%), 49 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.14 | 2.53 | 2.81 | 3.04 |
| Cores that the host used in programs | 1.70 | 1.93 | 2.18 | 2.41 |
| Cores that it used in the kernel | 1.08 | 1.25 | 1.39 | 1.57 |
| Cores stolen by other guests | 0.05 | 1.12 | 2.71 | 4.06 |
| Idle cores | 0.95 | 3.40 | 4.45 | 4.97 |
| % of the time that some thread waited for a core | 9.43 | 18 | 28 | 41 |
| % of the time that some thread waited for a disk | 0.66 | 1.58 | 2.65 | 4.52 |
| % of the time that the disk was busy | 4.67 | 9.17 | 14 | 24 |
| Writes to the disk a second | 206 | 273 | 303 | 310 |
| MB/s to the disk | 23 | 41 | 55 | 58 |
| MB/s to validators | 4.65 | 12 | 26 | 55 |
| MB/s to clients | 1.15 | 1.45 | 1.96 | 3.52 |
| Fixed work, ms | 52 | 81 | 93 | 103 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (70%), distance (29%), its own computing (1%), its disk (0%), waiting for others (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 18 | us-west | 61% | 91 | a robbed host (100%) | sending: the block (37%) | 85 | 2.94 | 4.06 | 1.40 |
| 4 | us-east | 56% | 73 | a robbed host (90%) | waiting: for its book to reach the block before (31%) | 52 | 2.80 | 3.86 | 1.74 |
| 40 | tokyo | 47% | 71 | a robbed host (76%) | sending: the block (36%) | 84 | 2.81 | 3.86 | 1.86 |
| 11 | us-east | 26% | 58 | a robbed host (94%) | computing: the match (39%) | 83 | 2.50 | 1.95 | 1.43 |
| 24 | europe | 26% | 42 | a robbed host (67%) | sending: the cut (44%) | 68 | 2.34 | 2.24 | 1.15 |
| 8 | us-east | 24% | 45 | a robbed host (76%) | computing: prevotes, and their queues (47%) | 77 | 2.64 | 2.73 | 1.82 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 257 | 36 | 0 | 36 | 447 | 36 | 93 | 93 | 90 | 207 | 230 | 242 | 330 | 425 |
| 209 | 22 | 0 | 52 | 407 | 27 | 101 | 102 | 97 | 174 | 190 | 211 | 296 | 384 |
| 223 | 26 | 0 | 48 | 345 | -56 | 78 | 79 | 106 | 202 | 217 | 225 | 311 | 410 |
| 237 | 30 | 0 | 53 | 342 | -134 | 121 | 190 | 96 | 174 | 185 | 313 | 405 | 496 |
| 200 | 20 | 0 | 28 | 342 | -24 | 84 | 85 | 95 | 172 | 187 | 211 | 288 | 373 |

## From 40 to 70 s

### A crossing order

191650 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 4.7 | 0.0 | 5.7 | 0.0 |
| To the validator | it is admitted | 18 | 1.0 | 1214 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 51 | 0.0 |
| Gossip | the proposer has verified it | 87 | 57 | 84 | 60 |
| Waiting for a cut | the cut of its block | 291 | 118 | 1230 | 119 |
| Match | the proposer has matched it | 409 | 2.4 | 401 | 3.3 |
| Waiting for the block before | it is proposed | 148 | 0.0 | 111 | 0.0 |
| Words and proposal | a quorum has prevoted | 247 | 80 | 321 | 82 |
| Prevotes | a quorum has precommitted | 104 | 83 | 109 | 82 |
| Precommits | the client's validator has a quorum's | 92 | 70 | 159 | 73 |
| Commit | that has stored the block | 21 | 0.0 | 39 | 0.0 |
| Delivery and proof | the client holds the fill | 24 | 1.0 | 113 | 1.0 |
| **All** |  | 1465 | 413 | 3837 | 420 |

Typical is the mean of the middle tenth. The p99 is 3096. The slowest 1% lost most in: To the validator (52%), Waiting for a cut (42%), Delivery and proof (4%), Precommits (2%). They heard from validators 0 (9%), 14 (8%), 13 (5%), and were sent in seconds 63 (21%), 46 (11%), 47 (9%).

### A block

48 blocks, of which 5 needed more than one round. They came 478 apart (p99 1821), and were proposed 466 after their cuts (p99 944).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 59 | 116 | 155 | 295 | 888 | 347 |  |
| Has the cut | 60 | 68 | 81 | 113 | 159 | 93 | 80 |
| Has its book at the block before | 57 | 80 | 115 | 340 | 1591 | 488 |  |
| Has the cut's batches | 57 | 95 | 128 | 410 | 1719 | 515 |  |
| Has matched | 56 | 350 | 514 | 833 | 2128 | 904 |  |
| Has saved the match | 56 | 380 | 542 | 868 | 2081 | 966 | 81 |
| Has the block | 59 | 646 | 672 | 830 | 1525 | 1155 |  |
| Stops holding it | 55 | 659 | 704 | 790 | 914 | 1255 |  |
| Has checked it | 55 | 660 | 704 | 862 | 1166 | 1256 |  |
| Has prevoted | 55 | 669 | 707 | 864 | 1172 | 1285 | 82 |
| Has a quorum's prevotes | 56 | 799 | 822 | 903 | 1172 | 1396 |  |
| Has precommitted | 56 | 802 | 827 | 926 | 1212 | 1397 | 167 |
| Has a quorum's precommits | 60 | 921 | 930 | 1036 | 2107 | 1497 |  |
| Has committed | 60 | 932 | 958 | 1094 | 2296 | 1539 | 252 |

### What held a validator up

The first 90% to commit a block took a mean of 938 from its cut: 32% computing, 31% sending, 6% on disk and 31% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 63 | 7% | 3.7 | 96 |
| waiting: for its book to reach the block before | 53 | 6% | 4.6 | 55 |
| waiting: for the cut's batches | 24 | 3% | 4.4 | 29 |
| computing: the match | 274 | 29% | 4.8 | 279 |
| on disk: batches and outcomes | 27 | 3% | 5.2 | 29 |
| waiting: for the proposer | 115 | 12% | 3.2 | 90 |
| sending: the block | 94 | 10% | 4.0 | 113 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 21 | 2% | 4.6 | 25 |
| computing: the check | 9.0 | 1% | 5.3 | 4.7 |
| on disk: before the prevote | 5.2 | 1% | 4.0 | 6.8 |
| waiting: for others to prevote | 55 | 6% | 3.5 | 6.4 |
| sending: prevotes | 61 | 7% | 3.7 | 43 |
| computing: prevotes, and their queues | 9.5 | 1% | 4.4 | 15 |
| on disk: before the precommit | 6.5 | 1% | 4.4 | 4.3 |
| waiting: for others to precommit | 23 | 2% | 3.5 | 39 |
| sending: precommits | 71 | 8% | 3.5 | 86 |
| computing: precommits, and their queues | 6.0 | 1% | 4.2 | 5.5 |
| on disk: the block | 19 | 2% | 4.3 | 19 |

That last prevoter was most often validator 7 (6%), 24 (6%), 30 (6%), 32 (6%), 2 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.15 | 4.07 | 4.52 | 4.89 |
| Cores that the host used in programs | 2.67 | 3.27 | 3.61 | 3.87 |
| Cores that it used in the kernel | 1.27 | 1.58 | 1.73 | 2.00 |
| Cores stolen by other guests | 0.02 | 0.40 | 1.60 | 1.93 |
| Idle cores | 0.84 | 2.49 | 3.50 | 3.91 |
| % of the time that some thread waited for a core | 13 | 23 | 33 | 37 |
| % of the time that some thread waited for a disk | 1.14 | 1.98 | 2.96 | 3.38 |
| % of the time that the disk was busy | 5.13 | 9.34 | 13 | 15 |
| Writes to the disk a second | 209 | 290 | 312 | 316 |
| MB/s to the disk | 58 | 75 | 88 | 92 |
| MB/s to validators | 11 | 32 | 43 | 58 |
| MB/s to clients | 0.30 | 1.79 | 2.87 | 5.71 |
| Fixed work, ms | 52 | 81 | 93 | 103 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (83%), waiting for others (9%), its own computing (6%), distance (1%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 0 | us-east | 73% | 405 | a robbed host (97%) | waiting: for the proposer (31%) | 80 | 4.64 | 1.86 | 2.44 |
| 45 | tokyo | 60% | 314 | a robbed host (100%) | waiting: for its book to reach the block before (31%) | 103 | 4.83 | 1.60 | 1.81 |
| 18 | us-west | 50% | 726 | a robbed host (100%) | computing: precommits, and their queues (58%) | 85 | 4.44 | 1.93 | 0.30 |
| 19 | us-west | 48% | 537 | a robbed host (100%) | computing: precommits, and their queues (74%) | 73 | 4.50 | 1.81 | 0.95 |
| 4 | us-east | 46% | 1317 | a robbed host (100%) | computing: precommits, and their queues (68%) | 52 | 4.24 | 1.91 | 0.81 |
| 7 | us-east | 44% | 618 | a robbed host (100%) | computing: precommits, and their queues (33%) | 86 | 4.47 | 1.65 | 1.22 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 310 | 65 | 1 | 49 | 1821 | 653 | 379 | 381 | 114 | 725 | 810 | 941 | 1059 | 1187 |
| 280 | 45 | 1 | 48 | 1700 | 170 | 697 | 703 | 122 | 886 | 962 | 1285 | 1397 | 1539 |
| 289 | 51 | 1 | 14 | 1429 | 417 | 336 | 337 | 108 | 711 | 783 | 807 | 889 | 1018 |
| 306 | 61 | 1 | 40 | 1341 | 379 | 491 | 495 | 121 | 609 | 650 | 749 | 852 | 985 |
| 290 | 52 | 0 | 19 | 1341 | 298 | 617 | 618 | 112 | 413 | 442 | 853 | 947 | 1050 |

## From 70 to 100 s

### A crossing order

206064 filled and were traced, and 23 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 10 | 0.0 | 34 | 0.0 |
| To the validator | it is admitted | 22 | 1.4 | 1724 | 4.6 |
| Waiting for a batch | it is sealed | 20 | 0.0 | 130 | 0.0 |
| Gossip | the proposer has verified it | 89 | 56 | 77 | 56 |
| Waiting for a cut | the cut of its block | 383 | 144 | 1318 | 149 |
| Match | the proposer has matched it | 363 | 2.9 | 464 | 3.5 |
| Waiting for the block before | it is proposed | 157 | 0.0 | 276 | 0.0 |
| Words and proposal | a quorum has prevoted | 340 | 106 | 547 | 109 |
| Prevotes | a quorum has precommitted | 138 | 111 | 162 | 111 |
| Precommits | the client's validator has a quorum's | 89 | 68 | 112 | 64 |
| Commit | that has stored the block | 17 | 0.0 | 25 | 0.0 |
| Delivery and proof | the client holds the fill | 29 | 1.5 | 895 | 3.2 |
| **All** |  | 1656 | 491 | 5762 | 501 |

Typical is the mean of the middle tenth. The p99 is 4727. The slowest 1% lost most in: To the validator (48%), Delivery and proof (28%), Waiting for a cut (22%), Waiting for a batch (2%). They heard from validators 6 (15%), 54 (9%), 19 (8%), and were sent in seconds 84 (19%), 83 (13%), 86 (12%).

### A block

43 blocks, of which 5 needed more than one round. They came 584 apart (p99 1622), and were proposed 510 after their cuts (p99 1389).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 44 | 110 | 411 | 308 | 1355 | 9957 |  |
| Has the cut | 51 | 59 | 109 | 115 | 218 | 125 | 108 |
| Has its book at the block before | 41 | 76 | 131 | 209 | 813 | 9716 |  |
| Has the cut's batches | 40 | 92 | 229 | 280 | 858 | 3456 |  |
| Has matched | 39 | 350 | 517 | 701 | 1186 | 10520 |  |
| Has saved the match | 39 | 375 | 545 | 747 | 1230 | 10560 | 110 |
| Has the block | 49 | 624 | 736 | 789 | 2386 | 1632 |  |
| Stops holding it | 47 | 634 | 744 | 754 | 951 | 1631 |  |
| Has checked it | 47 | 635 | 795 | 819 | 1112 | 1647 |  |
| Has prevoted | 47 | 639 | 797 | 826 | 1121 | 1675 | 111 |
| Has a quorum's prevotes | 47 | 885 | 909 | 911 | 1125 | 2039 |  |
| Has precommitted | 47 | 889 | 918 | 922 | 1155 | 2044 | 218 |
| Has a quorum's precommits | 51 | 1005 | 1020 | 1069 | 4088 | 2173 |  |
| Has committed | 51 | 1021 | 1042 | 1080 | 4429 | 2190 | 326 |

### What held a validator up

The first 90% to commit a block took a mean of 1131 from its cut: 26% computing, 27% sending, 5% on disk and 42% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 6% | 3.5 | 89 |
| waiting: for its book to reach the block before | 54 | 5% | 4.2 | 124 |
| waiting: for the cut's batches | 26 | 2% | 3.8 | 30 |
| computing: the match | 251 | 22% | 4.8 | 240 |
| on disk: batches and outcomes | 25 | 2% | 5.1 | 21 |
| waiting: for the proposer | 192 | 17% | 3.0 | 180 |
| sending: the block | 101 | 9% | 3.8 | 119 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 18 | 2% | 4.5 | 20 |
| computing: the check | 21 | 2% | 5.3 | 60 |
| on disk: before the prevote | 4.1 | 0% | 3.8 | 8.7 |
| waiting: for others to prevote | 144 | 13% | 3.3 | 1.9 |
| sending: prevotes | 61 | 5% | 3.5 | 34 |
| computing: prevotes, and their queues | 14 | 1% | 3.8 | 16 |
| on disk: before the precommit | 6.0 | 1% | 3.9 | 10.0 |
| waiting: for others to precommit | 44 | 4% | 3.3 | 69 |
| sending: precommits | 78 | 7% | 3.4 | 97 |
| computing: precommits, and their queues | 12 | 1% | 3.7 | 8.7 |
| on disk: the block | 17 | 1% | 4.1 | 18 |

That last prevoter was most often validator 8 (9%), 15 (7%), 27 (7%), 28 (7%), 34 (7%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.90 | 3.67 | 4.19 | 4.71 |
| Cores that the host used in programs | 2.29 | 3.09 | 3.48 | 3.85 |
| Cores that it used in the kernel | 1.15 | 1.38 | 1.50 | 1.67 |
| Cores stolen by other guests | 0.08 | 0.48 | 1.23 | 3.57 |
| Idle cores | 0.75 | 2.97 | 3.54 | 4.36 |
| % of the time that some thread waited for a core | 14 | 20 | 29 | 40 |
| % of the time that some thread waited for a disk | 1.27 | 1.92 | 2.98 | 3.99 |
| % of the time that the disk was busy | 4.77 | 7.57 | 12 | 14 |
| Writes to the disk a second | 161 | 266 | 280 | 303 |
| MB/s to the disk | 46 | 69 | 76 | 93 |
| MB/s to validators | 5.07 | 33 | 42 | 46 |
| MB/s to clients | 0.15 | 2.59 | 3.25 | 5.88 |
| Fixed work, ms | 52 | 80 | 94 | 103 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (43%), a fault (41%), distance (5%), its own computing (5%), more work (4%), waiting for others (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | us-east | 91% | 1437 | a fault (72%) | computing: precommits, and their queues (69%) | 86 | 2.96 | 1.23 | 0.15 |
| 4 | us-east | 72% | 3015 | a robbed host (100%) | computing: precommits, and their queues (61%) | 52 | 3.44 | 3.57 | 1.22 |
| 21 | us-west | 58% | 3050 | a fault (96%) | computing: precommits, and their queues (92%) | 81 | 3.03 | 0.54 | 0.75 |
| 52 | singapore | 47% | 3032 | a fault (95%) | computing: precommits, and their queues (85%) | 82 | 2.90 | 0.08 | 0.44 |
| 59 | singapore | 44% | 1137 | a robbed host (100%) | computing: precommits, and their queues (74%) | 91 | 3.57 | 2.02 | 1.01 |
| 45 | tokyo | 40% | 987 | a robbed host (100%) | computing: precommits, and their queues (82%) | 103 | 4.66 | 1.14 | 0.65 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 335 | 80 | 0 | 14 | 1622 | -394 | 688 | 688 | 2074 |  |  | 1632 | 1885 | 2190 |
| 332 | 78 | 1 | 46 | 1480 | 170 | 578 | 583 | 134 | 10520 | 10560 | 1027 | 1204 | 1342 |
| 348 | 92 | 0 | 53 | 1224 | -429 | 808 | 818 | 3456 |  |  | 1457 | 1553 | 1680 |
| 342 | 87 | 0 | 58 | 1200 | -433 | 781 | 793 | 2120 |  |  | 1393 | 1531 | 1679 |
| 340 | 85 | 0 | 26 | 1120 | -598 | 409 | 606 | 2040 |  |  | 1500 | 1609 | 1743 |

## From 100 to 140 s

### A crossing order

90279 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.0 | 0.0 | 8.7 | 0.0 |
| To the validator | it is admitted | 10 | 2.2 | 157 | 3.7 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 56 | 0.0 |
| Gossip | the proposer has verified it | 80 | 58 | 116 | 71 |
| Waiting for a cut | the cut of its block | 169 | 135 | 414 | 144 |
| Match | the proposer has matched it | 125 | 1.1 | 189 | 1.6 |
| Waiting for the block before | it is proposed | 39 | 0.0 | 15 | 0.0 |
| Words and proposal | a quorum has prevoted | 139 | 98 | 174 | 107 |
| Prevotes | a quorum has precommitted | 108 | 102 | 104 | 110 |
| Precommits | the client's validator has a quorum's | 78 | 70 | 142 | 79 |
| Commit | that has stored the block | 4.7 | 0.0 | 25 | 0.0 |
| Delivery and proof | the client holds the fill | 11 | 2.2 | 78 | 4.1 |
| **All** |  | 785 | 469 | 1477 | 520 |

Typical is the mean of the middle tenth. The p99 is 1313. The slowest 1% lost most in: Waiting for a cut (63%), To the validator (15%), Precommits (11%), Delivery and proof (6%). They heard from validators 19 (26%), 22 (7%), 41 (5%), and were sent in seconds 100 (56%), 135 (5%), 134 (4%).

### A block

115 blocks, of which 0 needed more than one round. They came 336 apart (p99 569), and were proposed 161 after their cuts (p99 331).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 49 | 95 | 139 | 166 | 329 | 960 |  |
| Has the cut | 59 | 53 | 83 | 115 | 140 | 117 | 108 |
| Has its book at the block before | 48 | 53 | 113 | 115 | 275 | 381 |  |
| Has the cut's batches | 48 | 77 | 120 | 127 | 321 | 467 |  |
| Has matched | 48 | 172 | 227 | 261 | 540 | 446 |  |
| Has saved the match | 48 | 189 | 244 | 283 | 573 | 475 | 108 |
| Has the block | 54 | 248 | 288 | 426 | 16438 | 473 |  |
| Stops holding it | 50 | 252 | 295 | 304 | 415 | 476 |  |
| Has checked it | 50 | 252 | 295 | 312 | 490 | 476 |  |
| Has prevoted | 50 | 254 | 297 | 316 | 499 | 477 | 109 |
| Has a quorum's prevotes | 50 | 369 | 400 | 406 | 511 | 585 |  |
| Has precommitted | 50 | 373 | 403 | 412 | 547 | 587 | 197 |
| Has a quorum's precommits | 59 | 482 | 510 | 942 | 17793 | 695 |  |
| Has committed | 59 | 488 | 515 | 984 | 17853 | 697 | 304 |

### What held a validator up

The first 90% to commit a block took a mean of 684 from its cut: 43% computing, 36% sending, 4% on disk and 17% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 9% | 2.4 | 98 |
| waiting: for its book to reach the block before | 5.4 | 1% | 3.6 | 3.6 |
| waiting: for the cut's batches | 13 | 2% | 3.1 | 13 |
| computing: the match | 95 | 14% | 4.3 | 103 |
| on disk: batches and outcomes | 13 | 2% | 4.9 | 14 |
| waiting: for the proposer | 26 | 4% | 2.9 | 12 |
| sending: the block | 43 | 6% | 3.1 | 54 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 5.9 | 1% | 3.7 | 7.1 |
| computing: the check | 3.4 | 0% | 4.4 | 1.1 |
| on disk: before the prevote | 2.3 | 0% | 3.3 | 2.3 |
| waiting: for others to prevote | 43 | 6% | 2.1 | 2.9 |
| sending: prevotes | 71 | 10% | 2.6 | 35 |
| computing: prevotes, and their queues | 3.9 | 1% | 3.3 | 3.1 |
| on disk: before the precommit | 4.6 | 1% | 3.2 | 3.2 |
| waiting: for others to precommit | 26 | 4% | 2.6 | 65 |
| sending: precommits | 76 | 11% | 3.3 | 101 |
| computing: precommits, and their queues | 189 | 28% | 5.7 | 3.5 |
| on disk: the block | 6.7 | 1% | 4.1 | 4.9 |

That last prevoter was most often validator 58 (7%), 25 (6%), 5 (5%), 51 (5%), 30 (4%).

### The machines of the 55 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.46 | 3.04 | 3.78 | 5.70 |
| Cores that the host used in programs | 2.10 | 2.63 | 3.04 | 4.41 |
| Cores that it used in the kernel | 1.00 | 1.21 | 1.35 | 2.24 |
| Cores stolen by other guests | 0.04 | 0.46 | 1.92 | 3.53 |
| Idle cores | 0.78 | 3.46 | 4.24 | 4.67 |
| % of the time that some thread waited for a core | 11 | 18 | 28 | 40 |
| % of the time that some thread waited for a disk | 0.72 | 1.37 | 2.47 | 8.40 |
| % of the time that the disk was busy | 4.48 | 7.09 | 13 | 25 |
| Writes to the disk a second | 146 | 265 | 278 | 310 |
| MB/s to the disk | 37 | 46 | 59 | 75 |
| MB/s to validators | 0.74 | 23 | 33 | 41 |
| MB/s to clients | 0.01 | 1.80 | 2.31 | 2.93 |
| Fixed work, ms | 52 | 81 | 94 | 103 |

### Why the last were last

The last tenth to commit a block were late for: a fault (55%), a robbed host (16%), distance (14%), its own computing (10%), waiting for others (3%), its disk (1%), a slower host (1%), more work (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 9 | us-east | 58% | 20799 | a fault (78%) | computing: precommits, and their queues (100%) | 90 | 4.41 | 2.44 | 0.01 |
| 57 | singapore | 55% | 21504 | a fault (76%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 16 | us-west | 50% | 8670 | a fault (74%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 35 | europe | 50% | 8150 | a fault (76%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 18 | us-west | 46% | 14295 | a fault (72%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 38 | tokyo | 43% | 7417 | a fault (82%) | computing: precommits, and their queues (100%) | 79 | 5.41 | 0.82 | 0.01 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 362 | 100 | 0 | 33 | 659 | 16 | 244 | 245 |  |  |  | 439 | 540 | 662 |
| 433 | 125 | 0 | 10 | 569 | -142 | 415 | 415 | 122 | 187 | 198 | 514 | 625 | 720 |
| 419 | 120 | 0 | 21 | 533 | -56 | 226 | 249 | 93 | 197 | 212 | 376 | 485 | 595 |
| 404 | 115 | 0 | 10 | 511 | -142 | 291 | 331 | 117 | 229 | 240 | 477 | 587 | 697 |
| 361 | 100 | 0 | 31 | 497 | -152 | 244 | 247 |  |  |  | 443 | 533 | 656 |

## From 140 to 180 s

### A crossing order

75514 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.6 | 0.0 | 2.0 | 0.0 |
| To the validator | it is admitted | 9.7 | 2.5 | 50 | 4.4 |
| Waiting for a batch | it is sealed | 20 | 0.0 | 34 | 0.0 |
| Gossip | the proposer has verified it | 75 | 55 | 92 | 56 |
| Waiting for a cut | the cut of its block | 148 | 114 | 727 | 114 |
| Match | the proposer has matched it | 90 | 0.8 | 101 | 2.0 |
| Waiting for the block before | it is proposed | 22 | 0.0 | 8.7 | 0.0 |
| Words and proposal | a quorum has prevoted | 120 | 78 | 135 | 76 |
| Prevotes | a quorum has precommitted | 85 | 79 | 89 | 76 |
| Precommits | the client's validator has a quorum's | 73 | 70 | 106 | 74 |
| Commit | that has stored the block | 3.4 | 0.0 | 11 | 0.0 |
| Delivery and proof | the client holds the fill | 9.9 | 2.5 | 40 | 4.4 |
| **All** |  | 658 | 403 | 1397 | 406 |

Typical is the mean of the middle tenth. The p99 is 1255. The slowest 1% lost most in: Waiting for a cut (87%), Precommits (6%), To the validator (3%), Delivery and proof (2%). They heard from validators 59 (4%), 24 (4%), 39 (3%), and were sent in seconds 176 (80%), 140 (8%), 141 (4%).

### A block

129 blocks, of which 3 needed more than one round. They came 289 apart (p99 663), and were proposed 108 after their cuts (p99 252).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 49 | 91 | 130 | 148 | 261 | 208 |  |
| Has the cut | 60 | 51 | 76 | 115 | 129 | 94 | 75 |
| Has its book at the block before | 49 | 51 | 107 | 115 | 129 | 125 |  |
| Has the cut's batches | 49 | 66 | 115 | 122 | 214 | 140 |  |
| Has matched | 49 | 147 | 190 | 214 | 359 | 266 |  |
| Has saved the match | 49 | 155 | 203 | 234 | 391 | 298 | 76 |
| Has the block | 59 | 187 | 213 | 264 | 557 | 387 |  |
| Stops holding it | 58 | 195 | 223 | 257 | 345 | 379 |  |
| Has checked it | 58 | 195 | 224 | 264 | 412 | 390 |  |
| Has prevoted | 58 | 198 | 227 | 266 | 418 | 393 | 76 |
| Has a quorum's prevotes | 59 | 294 | 304 | 326 | 428 | 483 |  |
| Has precommitted | 59 | 297 | 309 | 336 | 448 | 490 | 152 |
| Has a quorum's precommits | 60 | 376 | 389 | 405 | 766 | 571 |  |
| Has committed | 60 | 381 | 393 | 411 | 823 | 575 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 396 from its cut: 20% computing, 53% sending, 5% on disk and 22% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 56 | 14% | 2.3 | 82 |
| waiting: for its book to reach the block before | 1.8 | 0% | 3.4 | 2.1 |
| waiting: for the cut's batches | 9.8 | 2% | 3.0 | 7.8 |
| computing: the match | 69 | 17% | 4.2 | 67 |
| on disk: batches and outcomes | 9.7 | 2% | 4.5 | 10.0 |
| waiting: for the proposer | 15 | 4% | 3.4 | 13 |
| sending: the block | 33 | 8% | 3.2 | 37 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 6.5 | 2% | 4.2 | 12 |
| computing: the check | 2.3 | 1% | 4.9 | 0.8 |
| on disk: before the prevote | 2.3 | 1% | 3.4 | 2.3 |
| waiting: for others to prevote | 37 | 9% | 1.9 | 7.0 |
| sending: prevotes | 59 | 15% | 2.2 | 47 |
| computing: prevotes, and their queues | 3.7 | 1% | 3.1 | 3.2 |
| on disk: before the precommit | 3.8 | 1% | 3.1 | 3.9 |
| waiting: for others to precommit | 17 | 4% | 2.3 | 30 |
| sending: precommits | 62 | 16% | 2.9 | 71 |
| computing: precommits, and their queues | 4.1 | 1% | 3.6 | 4.8 |
| on disk: the block | 3.6 | 1% | 3.8 | 4.2 |

That last prevoter was most often validator 50 (5%), 58 (5%), 16 (5%), 38 (5%), 29 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.20 | 2.78 | 4.07 | 5.06 |
| Cores that the host used in programs | 1.88 | 2.34 | 3.61 | 4.45 |
| Cores that it used in the kernel | 0.94 | 1.18 | 1.30 | 1.37 |
| Cores stolen by other guests | 0.04 | 0.46 | 1.95 | 3.86 |
| Idle cores | 0.68 | 3.60 | 4.47 | 4.96 |
| % of the time that some thread waited for a core | 10 | 17 | 28 | 43 |
| % of the time that some thread waited for a disk | 0.52 | 1.13 | 2.21 | 4.12 |
| % of the time that the disk was busy | 3.91 | 6.59 | 12 | 21 |
| Writes to the disk a second | 193 | 259 | 285 | 356 |
| MB/s to the disk | 28 | 35 | 62 | 73 |
| MB/s to validators | 0.50 | 21 | 31 | 44 |
| MB/s to clients | 0.24 | 1.68 | 2.04 | 2.78 |
| Fixed work, ms | 52 | 81 | 93 | 103 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (61%), distance (27%), more work (6%), waiting for others (2%), its own computing (2%), a slower host (1%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 19 | us-west | 75% | 140 | a robbed host (100%) | sending: the block (44%) | 73 | 3.41 | 3.86 | 1.03 |
| 9 | us-east | 71% | 2829 | a robbed host (97%) | computing: precommits, and their queues (70%) | 90 | 4.07 | 2.49 | 0.24 |
| 57 | singapore | 71% | 2932 | a robbed host (83%) | computing: precommits, and their queues (61%) | 89 | 4.63 | 1.55 | 0.32 |
| 59 | singapore | 62% | 84 | a robbed host (75%) | computing: precommits, and their queues (34%) | 91 | 2.97 | 3.17 | 0.64 |
| 56 | singapore | 52% | 358 | a robbed host (88%) | computing: precommits, and their queues (54%) | 101 | 3.08 | 2.94 | 0.38 |
| 18 | us-west | 27% | 1798 | more work (100%) | computing: precommits, and their queues (71%) | 85 | 5.06 | 0.48 | 0.70 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 595 | 177 | 1 | 15 | 1023 | 623 | 94 | 97 | 80 | 198 | 218 | 230 | 317 | 402 |
| 478 | 141 | 1 | 31 | 663 | 192 | 113 | 114 | 123 | 250 | 269 | 280 | 374 | 492 |
| 524 | 156 | 0 | 33 | 531 | -37 | 256 | 278 | 128 | 251 | 268 | 393 | 490 | 582 |
| 489 | 145 | 0 | 24 | 519 | -50 | 246 | 252 | 132 | 249 | 270 | 407 | 501 | 575 |
| 480 | 142 | 1 | 8 | 466 | 10 | 113 | 114 | 112 | 230 | 242 | 255 | 362 | 464 |

