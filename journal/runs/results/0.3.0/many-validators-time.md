# Where the time went in 0.3.0: many-validators

150 validators, scale 1, seed 8001. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 161; cores 4 to 8 (median 4); fixed work 54 to 149 (median 81) ms
  round trips: 1 to 276 (median 105) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 60 s

### A crossing order

37573 filled and were traced, and 10 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.2 | 0.0 | 1.3 | 0.0 |
| To the validator | it is admitted | 11 | 1.0 | 89 | 1.0 |
| Waiting for a batch | it is sealed | 52 | 0.0 | 51 | 0.0 |
| Gossip | the proposer has verified it | 93 | 57 | 72 | 59 |
| Waiting for a cut | the cut of its block | 162 | 115 | 1182 | 149 |
| Match | the proposer has matched it | 97 | 1.0 | 410 | 4.0 |
| Waiting for the block before | it is proposed | 30 | 0.0 | 897 | 0.0 |
| Words and proposal | a quorum has prevoted | 135 | 79 | 1004 | 108 |
| Prevotes | a quorum has precommitted | 94 | 80 | 449 | 108 |
| Precommits | the client's validator has a quorum's | 78 | 70 | 151 | 70 |
| Commit | that has stored the block | 7.5 | 0.0 | 13 | 0.0 |
| Delivery and proof | the client holds the fill | 9.8 | 1.0 | 13 | 1.0 |
| **All** |  | 771 | 403 | 4331 | 499 |

Typical is the mean of the middle tenth. The p99 is 3254. The slowest 1% lost most in: Waiting for the block before (70%), Waiting for a cut (30%). They heard from validators 39 (4%), 31 (3%), 33 (3%), and were sent in seconds 59 (100%).

### A block

119 blocks, of which 1 needed more than one round. They came 322 apart (p99 584), and were proposed 124 after their cuts (p99 246).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 140 | 107 | 138 | 184 | 765 | 2358 |  |
| Has the cut | 150 | 59 | 82 | 115 | 190 | 112 | 75 |
| Has its book at the block before | 137 | 61 | 90 | 116 | 422 | 195 |  |
| Has the cut's batches | 137 | 82 | 112 | 135 | 652 | 324 |  |
| Has matched | 135 | 150 | 182 | 224 | 562 | 386 |  |
| Has saved the match | 135 | 164 | 197 | 244 | 598 | 399 | 76 |
| Has the block | 148 | 223 | 241 | 283 | 976 | 434 |  |
| Stops holding it | 141 | 229 | 253 | 280 | 445 | 449 |  |
| Has checked it | 141 | 230 | 253 | 281 | 457 | 457 |  |
| Has prevoted | 141 | 232 | 256 | 286 | 471 | 460 | 77 |
| Has a quorum's prevotes | 142 | 327 | 345 | 360 | 482 | 532 |  |
| Has precommitted | 142 | 333 | 351 | 367 | 523 | 553 | 152 |
| Has a quorum's precommits | 150 | 424 | 434 | 455 | 1345 | 685 |  |
| Has committed | 150 | 433 | 441 | 469 | 1400 | 720 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 452 from its cut: 20% computing, 50% sending, 6% on disk and 24% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 62 | 14% | 1.4 | 94 |
| waiting: for its book to reach the block before | 4.9 | 1% | 2.0 | 1.6 |
| waiting: for the cut's batches | 16 | 3% | 1.9 | 16 |
| computing: the match | 72 | 16% | 2.2 | 74 |
| on disk: batches and outcomes | 13 | 3% | 2.2 | 13 |
| waiting: for the proposer | 12 | 3% | 1.5 | 5.7 |
| sending: the block | 45 | 10% | 1.5 | 58 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 9.6 | 2% | 2.0 | 11 |
| computing: the check | 0.6 | 0% |  | 0.5 |
| on disk: before the prevote | 3.2 | 1% | 1.9 | 3.4 |
| waiting: for others to prevote | 38 | 8% | 1.2 | 4.2 |
| sending: prevotes | 58 | 13% | 1.3 | 42 |
| computing: prevotes, and their queues | 8.1 | 2% | 1.6 | 7.2 |
| on disk: before the precommit | 5.9 | 1% | 1.7 | 7.0 |
| waiting: for others to precommit | 28 | 6% | 1.4 | 39 |
| sending: precommits | 61 | 13% | 1.6 | 70 |
| computing: precommits, and their queues | 9.3 | 2% | 1.9 | 11 |
| on disk: the block | 6.6 | 1% | 2.0 | 7.3 |

That last prevoter was most often validator 95 (3%), 1 (3%), 2 (3%), 10 (3%), 18 (3%).

### The machines of the 150 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.30 | 1.62 | 1.84 | 2.18 |
| Cores that the host used in programs | 1.13 | 1.42 | 1.63 | 2.02 |
| Cores that it used in the kernel | 0.82 | 1.03 | 1.12 | 1.22 |
| Cores stolen by other guests | 0.02 | 0.24 | 0.80 | 1.57 |
| Idle cores | 0.30 | 1.25 | 1.57 | 1.87 |
| % of the time that some thread waited for a core | 29 | 39 | 47 | 53 |
| % of the time that some thread waited for a disk | 0.80 | 1.23 | 1.95 | 3.68 |
| % of the time that the disk was busy | 3.33 | 4.59 | 6.86 | 12 |
| Writes to the disk a second | 129 | 174 | 181 | 188 |
| MB/s to the disk | 14 | 24 | 27 | 31 |
| MB/s to validators | 0.41 | 13 | 22 | 35 |
| MB/s to clients | 0.00 | 0.40 | 0.50 | 1.31 |
| Fixed work, ms | 54 | 81 | 105 | 149 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (70%), distance (9%), its own computing (6%), waiting for others (6%), a slower host (5%), more work (3%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 140 | singapore | 95% | 432 | a robbed host (98%) | computing: precommits, and their queues (74%) | 110 | 1.67 | 1.57 | 0.03 |
| 113 | tokyo | 94% | 505 | a robbed host (100%) | computing: precommits, and their queues (79%) | 144 | 1.77 | 1.46 | 0.00 |
| 62 | europe | 92% | 727 | a robbed host (96%) | computing: precommits, and their queues (84%) | 121 | 1.81 | 1.39 | 0.01 |
| 26 | us-east | 86% | 391 | a robbed host (99%) | computing: precommits, and their queues (76%) | 84 | 2.11 | 0.65 | 0.17 |
| 143 | singapore | 73% | 185 | a robbed host (97%) | computing: precommits, and their queues (52%) | 99 | 1.75 | 1.36 | 0.24 |
| 84 | europe | 71% | 175 | a slower host (95%) | computing: precommits, and their queues (65%) | 134 | 2.12 | 0.38 | 0.08 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 271 | 59 | 0 | 91 | 1546 | -174 | 125 | 189 | 1953 |  |  | 1436 | 1649 | 1981 |
| 268 | 58 | 1 | 146 | 584 | 52 | 161 | 162 | 121 | 269 | 298 | 324 | 427 | 540 |
| 250 | 51 | 0 | 122 | 546 | 98 | 120 | 121 | 117 | 214 | 237 | 254 | 366 | 465 |
| 171 | 25 | 0 | 68 | 538 | -57 | 152 | 154 | 112 | 167 | 175 | 431 | 520 | 616 |
| 248 | 50 | 0 | 99 | 488 | -136 | 320 | 321 | 122 | 201 | 216 | 454 | 538 | 635 |

## From 60 to 100 s

### A crossing order

37100 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.7 | 0.0 | 4.0 | 0.0 |
| To the validator | it is admitted | 15 | 1.0 | 63 | 1.0 |
| Waiting for a batch | it is sealed | 51 | 0.0 | 99 | 0.0 |
| Gossip | the proposer has verified it | 73 | 56 | 56 | 54 |
| Waiting for a cut | the cut of its block | 631 | 147 | 3212 | 147 |
| Match | the proposer has matched it | 275 | 4.6 | 871 | 9.6 |
| Waiting for the block before | it is proposed | 441 | 0.0 | 58 | 0.0 |
| Words and proposal | a quorum has prevoted | 986 | 110 | 1300 | 108 |
| Prevotes | a quorum has precommitted | 247 | 112 | 354 | 108 |
| Precommits | the client's validator has a quorum's | 114 | 64 | 182 | 66 |
| Commit | that has stored the block | 12 | 0.0 | 21 | 0.0 |
| Delivery and proof | the client holds the fill | 16 | 1.0 | 62 | 1.0 |
| **All** |  | 2862 | 497 | 6282 | 495 |

Typical is the mean of the middle tenth. The p99 is 6133. The slowest 1% lost most in: Waiting for a cut (97%), Waiting for a batch (1%), Delivery and proof (1%), To the validator (1%). They heard from validators 21 (3%), 17 (3%), 34 (3%), and were sent in seconds 60 (64%), 63 (31%), 62 (1%).

### A block

32 blocks, of which 2 needed more than one round. They came 994 apart (p99 3252), and were proposed 445 after their cuts (p99 1478).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 100 | 105 | 2516 | 176 | 2891 | 14803 |  |
| Has the cut | 101 | 56 | 164 | 111 | 164 | 2261 | 108 |
| Has its book at the block before | 100 | 74 | 767 | 117 | 994 | 1775 |  |
| Has the cut's batches | 100 | 91 | 1449 | 151 | 1378 | 3879 |  |
| Has matched | 99 | 241 |  | 458 | 1274 |  |  |
| Has saved the match | 99 | 271 |  | 508 | 1454 |  | 112 |
| Has the block | 101 | 584 | 1366 | 653 | 1170 | 2309 |  |
| Stops holding it | 101 | 591 | 1047 | 659 | 1047 | 2318 |  |
| Has checked it | 101 | 591 | 1107 | 675 | 1107 | 2318 |  |
| Has prevoted | 101 | 593 | 1117 | 677 | 1117 | 2381 | 112 |
| Has a quorum's prevotes | 101 | 1192 | 1343 | 1232 | 1343 | 2829 |  |
| Has precommitted | 101 | 1201 | 1374 | 1239 | 1374 | 2876 | 220 |
| Has a quorum's precommits | 101 | 1489 | 1582 | 1517 | 1582 | 3108 |  |
| Has committed | 101 | 1499 | 1596 | 1529 | 1596 | 3412 | 328 |

### What held a validator up

The first 90% to commit a block took a mean of 1754 from its cut: 18% computing, 16% sending, 3% on disk and 64% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 63 | 4% | 1.3 | 157 |
| waiting: for its book to reach the block before | 36 | 2% | 1.5 | 70 |
| waiting: for the cut's batches | 28 | 2% | 2.0 | 40 |
| computing: the match | 214 | 12% | 2.4 | 165 |
| on disk: batches and outcomes | 28 | 2% | 2.4 | 16 |
| waiting: for the proposer | 304 | 17% | 1.1 | 309 |
| sending: the block | 72 | 4% | 1.7 | 320 |
| waiting: for the block before to commit | 0.0 | 0% |  | 3.5 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 1% | 2.1 | 216 |
| computing: the check | 3.8 | 0% | 2.4 | 57 |
| on disk: before the prevote | 3.8 | 0% | 1.9 | 14 |
| waiting: for others to prevote | 597 | 34% | 1.3 | 0.0 |
| sending: prevotes | 65 | 4% | 1.3 | 12 |
| computing: prevotes, and their queues | 51 | 3% | 1.4 | 41 |
| on disk: before the precommit | 6.8 | 0% | 1.7 | 44 |
| waiting: for others to precommit | 139 | 8% | 1.3 | 170 |
| sending: precommits | 79 | 5% | 1.4 | 98 |
| computing: precommits, and their queues | 40 | 2% | 1.3 | 79 |
| on disk: the block | 10 | 1% | 1.9 | 53 |

That last prevoter was most often validator 4 (44%), 140 (22%), 84 (19%), 13 (3%), 38 (3%).

### The machines of the 101 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.14 | 1.49 | 1.74 | 2.22 |
| Cores that the host used in programs | 0.96 | 1.22 | 1.43 | 1.94 |
| Cores that it used in the kernel | 0.78 | 0.93 | 1.04 | 1.24 |
| Cores stolen by other guests | 0.01 | 0.28 | 1.17 | 1.75 |
| Idle cores | 0.27 | 1.42 | 1.92 | 2.16 |
| % of the time that some thread waited for a core | 21 | 33 | 42 | 50 |
| % of the time that some thread waited for a disk | 0.54 | 1.10 | 2.46 | 3.71 |
| % of the time that the disk was busy | 1.62 | 3.33 | 7.24 | 13 |
| Writes to the disk a second | 82 | 97 | 116 | 127 |
| MB/s to the disk | 13 | 21 | 31 | 38 |
| MB/s to validators | 5.33 | 13 | 17 | 20 |
| MB/s to clients | 0.16 | 0.40 | 0.55 | 0.98 |
| Fixed work, ms | 56 | 82 | 106 | 149 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (49%), distance (20%), waiting for others (15%), its own computing (9%), more work (2%), a fault (2%), a slower host (2%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 140 | singapore | 53% | 97 | a robbed host (76%) | computing: the match (29%) | 110 | 1.72 | 1.57 | 0.27 |
| 4 | us-east | 50% | 124 | a robbed host (100%) | sending: the block (44%) | 91 | 1.73 | 1.75 | 0.21 |
| 15 | us-east | 44% | 67 | a robbed host (71%) | computing: the match (57%) | 77 | 1.61 | 1.20 | 0.45 |
| 84 | europe | 38% | 68 | a robbed host (100%) | waiting: for its book to reach the block before (42%) | 134 | 2.22 | 0.52 | 0.23 |
| 76 | europe | 34% | 75 | a robbed host (82%) | waiting: for the proposer (18%) | 100 | 1.68 | 1.17 | 0.16 |
| 25 | us-east | 25% | 54 | a robbed host (88%) | computing: the match (75%) | 92 | 1.52 | 1.22 | 0.31 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 273 | 63 | 2 | 9 | 3252 | 518 | 1039 | 1063 | 3879 |  |  | 2193 | 2492 | 3002 |
| 274 | 66 | 1 | 121 | 2982 | 21 | 615 | 700 |  |  |  | 2381 | 2842 | 3412 |
| 280 | 77 | 0 | 17 | 2212 | -267 | 425 | 445 |  |  |  | 2150 | 2380 | 2605 |
| 278 | 73 | 0 | 127 | 2165 | -493 | 332 | 505 |  |  |  | 1955 | 2466 | 2834 |
| 276 | 70 | 0 | 117 | 2022 | -439 | 332 | 441 |  |  |  | 1988 | 2285 | 2741 |

