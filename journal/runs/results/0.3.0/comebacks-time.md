# Where the time went in 0.3.0: comebacks

13 validators, scale 1, seed 8008. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 19; cores 4; fixed work 57 to 99 (median 81) ms
  round trips: 1 to 232 (median 99) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 35 to 60 s

### A crossing order

22866 filled and were traced, and 424 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.2 | 0.0 | 2.9 | 0.0 |
| To the validator | it is admitted | 37 | 12 | 603 | 18 |
| Waiting for a batch | it is sealed | 15 | 0.0 | 106 | 0.0 |
| Gossip | the proposer has verified it | 77 | 50 | 80 | 75 |
| Waiting for a cut | the cut of its block | 300 | 112 | 2514 | 112 |
| Match | the proposer has matched it | 153 | 1.8 | 510 | 7.7 |
| Waiting for the block before | it is proposed | 107 | 0.0 | 42 | 0.0 |
| Words and proposal | a quorum has prevoted | 208 | 78 | 411 | 73 |
| Prevotes | a quorum has precommitted | 111 | 84 | 128 | 75 |
| Precommits | the client's validator has a quorum's | 87 | 56 | 148 | 70 |
| Commit | that has stored the block | 10 | 0.0 | 45 | 0.0 |
| Delivery and proof | the client holds the fill | 31 | 13 | 342 | 33 |
| **All** |  | 1139 | 407 | 4933 | 463 |

Typical is the mean of the middle tenth. The p99 is 4521. The slowest 1% lost most in: Waiting for a cut (83%), To the validator (14%), Words and proposal (2%), Delivery and proof (1%). They heard from validators 1 (16%), 3 (15%), 0 (13%), and were sent in seconds 41 (59%), 40 (16%), 42 (7%).

### A block

46 blocks, of which 5 needed more than one round. They came 361 apart (p99 2837), and were proposed 134 after their cuts (p99 1574).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 11 | 96 | 165 | 248 | 351 | 1058 |  |
| Has the cut | 13 | 73 | 81 | 118 | 128 | 170 | 75 |
| Has its book at the block before | 11 | 60 | 110 | 120 | 226 | 2850 |  |
| Has the cut's batches | 11 | 81 | 121 | 153 | 321 | 2974 |  |
| Has matched | 10 | 146 | 212 | 272 | 495 | 4010 |  |
| Has saved the match | 10 | 158 | 226 | 324 | 524 | 4260 | 76 |
| Has the block | 12 | 216 | 246 | 292 | 357 | 1879 |  |
| Stops holding it | 13 | 219 | 258 | 310 | 399 | 1720 |  |
| Has checked it | 13 | 219 | 258 | 319 | 427 | 1722 |  |
| Has prevoted | 13 | 220 | 260 | 344 | 434 | 1879 | 76 |
| Has a quorum's prevotes | 13 | 342 | 344 | 392 | 460 | 2104 |  |
| Has precommitted | 13 | 343 | 349 | 411 | 518 | 2155 | 147 |
| Has a quorum's precommits | 13 | 436 | 454 | 475 | 535 | 2308 |  |
| Has committed | 13 | 441 | 463 | 509 | 608 | 2316 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 635 from its cut: 19% computing, 38% sending, 8% on disk and 34% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 65 | 10% | 1.5 | 100 |
| waiting: for its book to reach the block before | 14 | 2% | 1.6 | 7.8 |
| waiting: for the cut's batches | 15 | 2% | 1.8 | 17 |
| computing: the match | 83 | 13% | 2.4 | 90 |
| on disk: batches and outcomes | 12 | 2% | 2.3 | 17 |
| waiting: for the proposer | 87 | 14% | 1.6 | 83 |
| sending: the block | 62 | 10% | 1.8 | 60 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 7.7 | 1% | 1.9 | 6.9 |
| computing: the check | 5.7 | 1% | 2.1 | 6.3 |
| on disk: before the prevote | 21 | 3% | 1.5 | 36 |
| waiting: for others to prevote | 64 | 10% | 1.4 | 3.4 |
| sending: prevotes | 52 | 8% | 1.4 | 39 |
| computing: prevotes, and their queues | 16 | 2% | 1.8 | 16 |
| on disk: before the precommit | 8.2 | 1% | 1.6 | 11 |
| waiting: for others to precommit | 32 | 5% | 1.5 | 52 |
| sending: precommits | 63 | 10% | 1.5 | 77 |
| computing: precommits, and their queues | 17 | 3% | 1.7 | 17 |
| on disk: the block | 11 | 2% | 1.8 | 14 |

That last prevoter was most often validator 12 (13%), 0 (11%), 4 (11%), 6 (11%), 7 (11%).

### The machines of the 13 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.46 | 1.61 | 1.97 | 2.12 |
| Cores that the host used in programs | 0.84 | 1.24 | 1.60 | 1.66 |
| Cores that it used in the kernel | 0.66 | 0.82 | 0.93 | 0.94 |
| Cores stolen by other guests | 0.02 | 0.17 | 2.16 | 2.18 |
| Idle cores | 0.20 | 1.29 | 1.78 | 1.85 |
| % of the time that some thread waited for a core | 22 | 28 | 51 | 53 |
| % of the time that some thread waited for a disk | 0.95 | 1.33 | 4.35 | 5.48 |
| % of the time that the disk was busy | 3.53 | 4.35 | 16 | 18 |
| Writes to the disk a second | 134 | 213 | 256 | 270 |
| MB/s to the disk | 13 | 17 | 30 | 30 |
| MB/s to validators | 4.24 | 9.76 | 19 | 33 |
| MB/s to clients | 0.26 | 0.95 | 2.47 | 5.35 |
| Fixed work, ms | 57 | 81 | 95 | 98 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (84%), a fault (9%), its own computing (4%), distance (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | europe | 37% | 131 | a robbed host (100%) | sending: the block (24%) | 57 | 1.55 | 2.18 | 0.45 |
| 3 | us-west | 22% | 95 | a robbed host (100%) | sending: the block (50%) | 88 | 1.58 | 1.88 | 0.80 |
| 0 | us-east | 20% | 139 | a robbed host (100%) | sending: the block (44%) | 81 | 1.61 | 2.16 | 1.31 |
| 2 | us-east | 4% | 50 | a fault (100%) | waiting: for the proposer (100%) | 81 | 1.88 | 0.02 | 0.78 |
| 4 | us-west | 4% | 26 | a robbed host (100%) | computing: the match (50%) | 98 | 1.56 | 0.96 | 0.95 |
| 11 | singapore | 4% | 22 | distance (50%) | computing: precommits, and their queues (50%) | 95 | 1.69 | 0.17 | 2.47 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 221 | 40 | 3 | 1 | 2837 | 557 | 510 | 512 | 1981 | 3523 | 4260 | 1879 | 2155 | 2316 |
| 223 | 44 | 1 | 10 | 2400 | 1157 | 590 | 593 | 704 | 1455 | 1811 | 985 | 1105 | 1269 |
| 219 | 38 | 1 | 4 | 1086 | 24 | 201 | 570 | 502 | 637 | 791 | 806 | 962 | 1083 |
| 218 | 37 | 1 | 7 | 1001 | 52 | 463 | 464 | 424 | 763 | 834 | 667 | 807 | 963 |
| 231 | 49 | 1 | 5 | 948 | 443 | 154 | 154 | 85 | 266 | 302 | 312 | 396 | 511 |

## From 60 to 140 s

### A crossing order

74605 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 5.7 | 0.0 | 5.6 | 0.0 |
| To the validator | it is admitted | 62 | 32 | 1059 | 35 |
| Waiting for a batch | it is sealed | 16 | 0.0 | 238 | 0.0 |
| Gossip | the proposer has verified it | 75 | 41 | 81 | 47 |
| Waiting for a cut | the cut of its block | 376 | 137 | 1397 | 138 |
| Match | the proposer has matched it | 211 | 2.3 | 284 | 2.7 |
| Waiting for the block before | it is proposed | 179 | 0.0 | 114 | 0.0 |
| Words and proposal | a quorum has prevoted | 352 | 100 | 377 | 100 |
| Prevotes | a quorum has precommitted | 213 | 110 | 211 | 111 |
| Precommits | the client's validator has a quorum's | 88 | 63 | 87 | 61 |
| Commit | that has stored the block | 13 | 0.0 | 16 | 0.0 |
| Delivery and proof | the client holds the fill | 59 | 33 | 255 | 43 |
| **All** |  | 1648 | 518 | 4124 | 538 |

Typical is the mean of the middle tenth. The p99 is 3483. The slowest 1% lost most in: Waiting for a cut (46%), To the validator (46%), Delivery and proof (7%), Waiting for a batch (1%). They heard from validators 9 (18%), 0 (18%), 10 (17%), and were sent in seconds 94 (8%), 86 (7%), 138 (6%).

### A block

113 blocks, of which 3 needed more than one round. They came 672 apart (p99 1667), and were proposed 367 after their cuts (p99 864).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 9 | 89 | 432 | 436 | 436 | 1563 |  |
| Has the cut | 9 | 52 | 124 | 124 | 124 | 373 | 108 |
| Has its book at the block before | 9 | 53 | 451 | 424 | 424 | 1308 |  |
| Has the cut's batches | 9 | 71 | 630 | 605 | 605 | 1394 |  |
| Has matched | 9 | 210 | 1035 | 1007 | 1007 | 2011 |  |
| Has saved the match | 9 | 227 | 1160 | 1132 | 1132 | 2246 | 109 |
| Has the block | 8 | 442 | 843 | 661 | 661 | 1201 |  |
| Stops holding it | 9 | 480 | 658 | 658 | 658 | 1104 |  |
| Has checked it | 9 | 483 | 693 | 693 | 693 | 1104 |  |
| Has prevoted | 9 | 486 | 707 | 707 | 707 | 1120 | 109 |
| Has a quorum's prevotes | 9 | 809 | 858 | 858 | 858 | 1269 |  |
| Has precommitted | 9 | 821 | 917 | 917 | 917 | 1375 | 217 |
| Has a quorum's precommits | 9 | 1002 | 1072 | 1072 | 1072 | 1537 |  |
| Has committed | 9 | 1017 | 1120 | 1120 | 1120 | 1578 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 1041 from its cut: 20% computing, 24% sending, 6% on disk and 50% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 6% | 1.4 | 107 |
| waiting: for its book to reach the block before | 42 | 4% | 1.6 | 139 |
| waiting: for the cut's batches | 29 | 3% | 1.6 | 82 |
| computing: the match | 154 | 15% | 2.1 | 189 |
| on disk: batches and outcomes | 21 | 2% | 2.1 | 15 |
| waiting: for the proposer | 165 | 16% | 1.3 | 70 |
| sending: the block | 47 | 5% | 1.7 | 63 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.2 |
| waiting: for the others' word, its floors, or the engine's queue | 6.5 | 1% | 1.8 | 18 |
| computing: the check | 5.5 | 1% | 1.7 | 30 |
| on disk: before the prevote | 6.6 | 1% | 1.6 | 18 |
| waiting: for others to prevote | 191 | 18% | 1.5 | 0.0 |
| sending: prevotes | 71 | 7% | 1.5 | 29 |
| computing: prevotes, and their queues | 29 | 3% | 1.6 | 28 |
| on disk: before the precommit | 16 | 2% | 1.5 | 42 |
| waiting: for others to precommit | 85 | 8% | 1.5 | 99 |
| sending: precommits | 72 | 7% | 1.6 | 99 |
| computing: precommits, and their queues | 24 | 2% | 1.6 | 36 |
| on disk: the block | 17 | 2% | 1.6 | 40 |

That last prevoter was most often validator 0 (38%), 11 (36%), 7 (19%), 3 (4%), 9 (2%).

### The machines of the 9 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.45 | 1.56 | 1.78 | 1.78 |
| Cores that the host used in programs | 0.93 | 1.19 | 1.56 | 1.56 |
| Cores that it used in the kernel | 0.62 | 0.80 | 0.85 | 0.85 |
| Cores stolen by other guests | 0.11 | 0.88 | 2.11 | 2.11 |
| Idle cores | 0.22 | 1.02 | 1.75 | 1.75 |
| % of the time that some thread waited for a core | 27 | 36 | 54 | 54 |
| % of the time that some thread waited for a disk | 0.70 | 2.15 | 4.95 | 4.95 |
| % of the time that the disk was busy | 2.54 | 7.14 | 18 | 18 |
| Writes to the disk a second | 111 | 129 | 136 | 136 |
| MB/s to the disk | 17 | 21 | 27 | 27 |
| MB/s to validators | 3.59 | 8.21 | 15 | 15 |
| MB/s to clients | 0.48 | 1.86 | 5.12 | 5.12 |
| Fixed work, ms | 57 | 85 | 98 | 98 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 313 | 97 | 0 | 11 | 1710 | 281 | 863 | 864 | 166 | 803 | 863 | 1061 | 1303 | 1472 |
| 352 | 125 | 0 | 11 | 1667 | 275 | 906 | 906 | 164 | 815 | 906 | 1120 | 1287 | 1434 |
| 303 | 88 | 0 | 11 | 1407 | 156 | 746 | 767 | 645 | 1095 | 1219 | 1013 | 1134 | 1339 |
| 308 | 92 | 0 | 11 | 1398 | 204 | 618 | 619 | 256 | 1026 | 1166 | 858 | 1046 | 1256 |
| 312 | 96 | 0 | 9 | 1322 | -28 | 276 | 282 | 640 | 1399 | 1717 | 1098 | 1277 | 1419 |

## From 140 to 185 s

### A crossing order

41171 filled and were traced, and 61 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.8 | 0.0 | 2.0 | 0.0 |
| To the validator | it is admitted | 51 | 36 | 239 | 43 |
| Waiting for a batch | it is sealed | 14 | 0.0 | 135 | 0.0 |
| Gossip | the proposer has verified it | 58 | 36 | 39 | 32 |
| Waiting for a cut | the cut of its block | 203 | 99 | 348 | 100 |
| Match | the proposer has matched it | 113 | 1.2 | 24 | 1.3 |
| Waiting for the block before | it is proposed | 48 | 0.0 | 8.9 | 0.0 |
| Words and proposal | a quorum has prevoted | 161 | 70 | 54 | 76 |
| Prevotes | a quorum has precommitted | 99 | 72 | 23 | 71 |
| Precommits | the client's validator has a quorum's | 66 | 49 | 3414 | 51 |
| Commit | that has stored the block | 4.5 | 0.0 | 6.3 | 0.0 |
| Delivery and proof | the client holds the fill | 52 | 36 | 2227 | 52 |
| **All** |  | 871 | 400 | 6521 | 428 |

Typical is the mean of the middle tenth. The p99 is 2782. The slowest 1% lost most in: Precommits (59%), Delivery and proof (23%), To the validator (9%), Waiting for a cut (7%). They heard from validators 2 (14%), 9 (13%), 12 (10%), and were sent in seconds 184 (81%), 140 (4%), 141 (3%).

### A block

117 blocks, of which 2 needed more than one round. They came 352 apart (p99 794), and were proposed 142 after their cuts (p99 439).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 9 | 77 | 278 | 278 | 325 | 1971 |  |
| Has the cut | 13 | 53 | 77 | 114 | 136 | 117 | 72 |
| Has its book at the block before | 8 | 48 | 140 | 137 | 182 | 1055 |  |
| Has the cut's batches | 8 | 56 | 292 | 208 | 281 | 1139 |  |
| Has matched | 8 | 128 | 416 | 321 | 382 | 1646 |  |
| Has saved the match | 8 | 140 | 428 | 332 | 406 | 1942 | 74 |
| Has the block | 12 | 234 | 303 | 352 | 450 | 4315 |  |
| Stops holding it | 13 | 254 | 304 | 354 | 409 | 690 |  |
| Has checked it | 13 | 254 | 308 | 372 | 444 | 690 |  |
| Has prevoted | 13 | 251 | 312 | 384 | 461 | 668 | 74 |
| Has a quorum's prevotes | 13 | 386 | 405 | 427 | 477 | 861 |  |
| Has precommitted | 13 | 388 | 411 | 435 | 539 | 824 | 144 |
| Has a quorum's precommits | 13 | 487 | 492 | 524 | 632 | 1023 |  |
| Has committed | 13 | 490 | 499 | 548 | 662 | 1038 | 219 |

### What held a validator up

The first 90% to commit a block took a mean of 606 from its cut: 27% computing, 39% sending, 4% on disk and 30% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 10% | 1.9 | 79 |
| waiting: for its book to reach the block before | 10 | 2% | 1.7 | 29 |
| waiting: for the cut's batches | 8.4 | 1% | 1.7 | 11 |
| computing: the match | 56 | 9% | 2.4 | 34 |
| on disk: batches and outcomes | 8.6 | 1% | 2.3 | 5.3 |
| waiting: for the proposer | 56 | 9% | 2.0 | 53 |
| sending: the block | 68 | 11% | 2.3 | 92 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.2 |
| waiting: for the others' word, its floors, or the engine's queue | 9.4 | 2% | 2.5 | 22 |
| computing: the check | 4.4 | 1% | 2.3 | 5.4 |
| on disk: before the prevote | 3.4 | 1% | 1.9 | 5.4 |
| waiting: for others to prevote | 66 | 11% | 1.4 | 3.7 |
| sending: prevotes | 54 | 9% | 1.7 | 41 |
| computing: prevotes, and their queues | 9.6 | 2% | 1.8 | 13 |
| on disk: before the precommit | 7.6 | 1% | 1.7 | 13 |
| waiting: for others to precommit | 30 | 5% | 1.9 | 40 |
| sending: precommits | 58 | 10% | 2.0 | 72 |
| computing: precommits, and their queues | 92 | 15% | 3.0 | 14 |
| on disk: the block | 7.3 | 1% | 2.0 | 11 |

That last prevoter was most often validator 8 (18%), 6 (17%), 7 (14%), 12 (12%), 11 (11%).

### The machines of the 13 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.41 | 1.62 | 2.72 | 2.83 |
| Cores that the host used in programs | 0.94 | 1.41 | 2.34 | 2.38 |
| Cores that it used in the kernel | 0.57 | 0.85 | 0.92 | 0.94 |
| Cores stolen by other guests | 0.05 | 0.23 | 2.13 | 2.28 |
| Idle cores | 0.21 | 1.00 | 1.52 | 1.53 |
| % of the time that some thread waited for a core | 23 | 33 | 52 | 55 |
| % of the time that some thread waited for a disk | 0.79 | 1.45 | 5.77 | 7.20 |
| % of the time that the disk was busy | 3.08 | 5.44 | 20 | 24 |
| Writes to the disk a second | 156 | 170 | 276 | 283 |
| MB/s to the disk | 15 | 15 | 46 | 47 |
| MB/s to validators | 0.38 | 18 | 23 | 26 |
| MB/s to clients | 0.01 | 1.02 | 2.46 | 3.24 |
| Fixed work, ms | 57 | 81 | 95 | 98 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (80%), a fault (15%), distance (4%), waiting for others (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | singapore | 40% | 139 | a robbed host (91%) | computing: precommits, and their queues (32%) | 95 | 1.52 | 2.28 | 1.02 |
| 0 | us-east | 38% | 146 | a robbed host (100%) | sending: the block (40%) | 81 | 1.59 | 2.13 | 0.73 |
| 12 | singapore | 10% | 1901 | a fault (92%) | computing: precommits, and their queues (92%) | 85 | 2.64 | 0.09 | 0.37 |
| 6 | europe | 4% | 5225 | a fault (100%) | computing: precommits, and their queues (100%) | 79 | 2.83 | 0.05 | 0.01 |
| 3 | us-west | 2% | 38 | a robbed host (100%) | computing: the match (50%) | 88 | 1.49 | 0.50 | 1.48 |
| 7 | europe | 1% | 46 | a robbed host (100%) | computing: the match (100%) | 57 | 1.41 | 0.99 | 0.55 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 491 | 184 | 0 | 5 | 4698 | -148 |  |  |  |  |  |  |  | 4904 |
| 376 | 140 | 0 | 9 | 794 | -155 | 120 | 120 | 545 | 1305 | 1440 | 697 | 863 | 1038 |
| 378 | 142 | 0 | 3 | 791 | -36 | 124 | 124 | 955 |  |  | 530 | 743 | 917 |
| 382 | 144 | 0 | 1 | 765 | -83 | 134 | 137 | 684 | 933 | 1014 | 614 | 759 | 898 |
| 477 | 179 | 1 | 3 | 762 | 220 | 226 | 230 | 111 | 206 | 226 | 359 | 464 | 555 |

## From 185 to 215 s

### A crossing order

12434 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 14 | 0.0 | 31 | 0.0 |
| To the validator | it is admitted | 84 | 60 | 935 | 57 |
| Waiting for a batch | it is sealed | 16 | 0.0 | 1341 | 0.0 |
| Gossip | the proposer has verified it | 71 | 53 | 3561 | 65 |
| Waiting for a cut | the cut of its block | 212 | 104 | 5733 | 139 |
| Match | the proposer has matched it | 95 | 1.1 | 513 | 6.3 |
| Waiting for the block before | it is proposed | 40 | 0.0 | 1.1 | 0.0 |
| Words and proposal | a quorum has prevoted | 121 | 70 | 491 | 108 |
| Prevotes | a quorum has precommitted | 107 | 78 | 113 | 88 |
| Precommits | the client's validator has a quorum's | 82 | 62 | 124 | 74 |
| Commit | that has stored the block | 4.8 | 0.0 | 19 | 0.0 |
| Delivery and proof | the client holds the fill | 79 | 60 | 104 | 43 |
| **All** |  | 925 | 488 | 12967 | 580 |

Typical is the mean of the middle tenth. The p99 is 12302. The slowest 1% lost most in: Waiting for a cut (62%), Gossip (38%). They heard from validators 9 (30%), 5 (18%), 7 (14%), and were sent in seconds 185 (53%), 186 (47%).

### A block

45 blocks, of which 3 needed more than one round. They came 336 apart (p99 2445), and were proposed 109 after their cuts (p99 894).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 10 | 103 | 244 | 331 | 401 | 9765 |  |
| Has the cut | 13 | 59 | 76 | 117 | 151 | 116 | 75 |
| Has its book at the block before | 10 | 50 | 88 | 115 | 116 | 817 |  |
| Has the cut's batches | 10 | 59 | 119 | 122 | 143 | 3217 |  |
| Has matched | 10 | 128 | 160 | 180 | 240 | 508 |  |
| Has saved the match | 10 | 138 | 169 | 188 | 245 | 541 | 76 |
| Has the block | 12 | 191 | 234 | 329 | 453 | 975 |  |
| Stops holding it | 12 | 215 | 239 | 332 | 406 | 2277 |  |
| Has checked it | 12 | 215 | 239 | 339 | 420 | 2278 |  |
| Has prevoted | 12 | 216 | 240 | 345 | 438 | 2298 | 76 |
| Has a quorum's prevotes | 12 | 318 | 345 | 392 | 448 | 2356 |  |
| Has precommitted | 12 | 321 | 355 | 415 | 465 | 2360 | 147 |
| Has a quorum's precommits | 13 | 432 | 439 | 523 | 689 | 2447 |  |
| Has committed | 13 | 436 | 445 | 557 | 760 | 2448 | 220 |

### What held a validator up

The first 90% to commit a block took a mean of 573 from its cut: 14% computing, 41% sending, 4% on disk and 41% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 60 | 10% | 1.8 | 78 |
| waiting: for its book to reach the block before | 12 | 2% | 2.7 | 33 |
| waiting: for the cut's batches | 16 | 3% | 2.3 | 11 |
| computing: the match | 62 | 11% | 2.7 | 43 |
| on disk: batches and outcomes | 8.8 | 2% | 2.5 | 6.0 |
| waiting: for the proposer | 65 | 11% | 2.0 | 60 |
| sending: the block | 53 | 9% | 2.1 | 59 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 48 | 8% | 2.5 | 91 |
| computing: the check | 2.4 | 0% | 2.3 | 0.1 |
| on disk: before the prevote | 3.0 | 1% | 2.2 | 2.2 |
| waiting: for others to prevote | 66 | 11% | 1.6 | 2.4 |
| sending: prevotes | 57 | 10% | 1.6 | 54 |
| computing: prevotes, and their queues | 6.6 | 1% | 2.1 | 8.6 |
| on disk: before the precommit | 5.4 | 1% | 1.9 | 4.5 |
| waiting: for others to precommit | 26 | 5% | 1.7 | 36 |
| sending: precommits | 62 | 11% | 1.9 | 76 |
| computing: precommits, and their queues | 12 | 2% | 2.0 | 9.4 |
| on disk: the block | 7.8 | 1% | 2.0 | 8.2 |

That last prevoter was most often validator 9 (16%), 10 (16%), 6 (13%), 1 (11%), 5 (9%).

### The machines of the 13 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.77 | 2.10 | 2.47 | 2.49 |
| Cores that the host used in programs | 1.10 | 1.73 | 2.14 | 2.18 |
| Cores that it used in the kernel | 0.65 | 0.93 | 1.04 | 1.10 |
| Cores stolen by other guests | 0.04 | 0.10 | 1.89 | 1.91 |
| Idle cores | 0.19 | 0.77 | 1.33 | 1.40 |
| % of the time that some thread waited for a core | 28 | 33 | 47 | 51 |
| % of the time that some thread waited for a disk | 0.84 | 1.24 | 2.45 | 3.61 |
| % of the time that the disk was busy | 2.75 | 3.49 | 10 | 12 |
| Writes to the disk a second | 96 | 189 | 197 | 203 |
| MB/s to the disk | 5.02 | 19 | 30 | 30 |
| MB/s to validators | 15 | 19 | 21 | 22 |
| MB/s to clients | 2.44 | 2.91 | 4.81 | 5.04 |
| Fixed work, ms | 57 | 81 | 95 | 98 |

### Why the last were last

The last tenth to commit a block were late for: a fault (100%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 0 | us-east | 56% | 272 | a fault (100%) | computing: precommits, and their queues (60%) | 81 | 1.77 | 1.89 | 2.72 |
| 11 | singapore | 33% | 154 | a fault (100%) | computing: precommits, and their queues (47%) | 95 | 1.80 | 1.91 | 2.45 |
| 3 | us-west | 4% | 111 | a fault (100%) | sending: the block (50%) | 88 | 2.10 | 1.28 | 3.57 |
| 7 | europe | 4% | 52 | a fault (100%) | sending: precommits (50%) | 57 | 2.46 | 0.36 | 2.44 |
| 1 | us-east | 2% | 40 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (100%) | 92 | 2.49 | 0.11 | 2.90 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 497 | 193 | 0 | 6 | 2445 | 11 | 32 | 32 |  |  |  | 2298 | 2360 | 2448 |
| 499 | 197 | 4 | 12 | 1961 | 730 | 513 | 514 |  |  |  | 1006 | 1119 | 1297 |
| 500 | 199 | 3 | 2 | 1716 | 541 | 893 | 894 | 3217 |  |  | 981 | 1095 | 1212 |
| 503 | 201 | 1 | 6 | 890 | 312 | 237 | 238 |  |  |  | 405 | 479 | 584 |
| 512 | 205 | 0 | 6 | 627 | 2.8 | 189 | 190 | 322 | 508 | 541 | 411 | 521 | 650 |

