# Where the time went: peak, later

60 validators, scale 1, seed 6401. Times are in ms.

  commit 2d23eb7e
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 52 to 144 (median 80) ms
  round trips: 1 to 240 (median 102) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 60 s

### A crossing order

41992 filled and were traced, and 55 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.8 | 0.0 | 4.7 | 0.0 |
| To the validator | it is admitted | 12 | 1.9 | 200 | 15 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 41 | 0.0 |
| Gossip | the proposer has verified it | 72 | 55 | 65 | 53 |
| Waiting for a cut | the cut of its block | 150 | 114 | 193 | 142 |
| Match | the proposer has matched it | 80 | 0.9 | 71 | 1.0 |
| Waiting for the block before | it is proposed | 25 | 0.0 | 149 | 0.0 |
| Words and proposal | a quorum has prevoted | 119 | 79 | 339 | 104 |
| Prevotes | a quorum has precommitted | 84 | 79 | 141 | 104 |
| Precommits | the client's validator has a quorum's | 74 | 69 | 149 | 66 |
| Commit | that has stored the block | 5.0 | 0.0 | 13 | 0.0 |
| Delivery and proof | the client holds the fill | 12 | 1.9 | 2534 | 31 |
| **All** |  | 655 | 401 | 3899 | 516 |

Typical is the mean of the middle tenth. The p99 is 1137. The slowest 1% lost most in: Waiting for the block before (29%), Delivery and proof (20%), Words and proposal (20%), To the validator (12%). They heard from validators 54 (12%), 43 (9%), 24 (6%), and were sent in seconds 59 (78%), 42 (5%), 18 (3%).

### A block

150 blocks, of which 0 needed more than one round. They came 297 apart (p99 451), and were proposed 97 after their cuts (p99 233).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 59 | 91 | 114 | 166 | 372 | 212 |  |
| Has the cut | 60 | 53 | 78 | 110 | 131 | 108 | 75 |
| Has its book at the block before | 58 | 54 | 79 | 112 | 262 | 109 |  |
| Has the cut's batches | 58 | 76 | 99 | 136 | 376 | 128 |  |
| Has matched | 58 | 145 | 173 | 242 | 507 | 252 |  |
| Has saved the match | 58 | 158 | 187 | 269 | 557 | 305 | 76 |
| Has the block | 59 | 180 | 202 | 246 | 388 | 335 |  |
| Stops holding it | 59 | 188 | 211 | 241 | 350 | 339 |  |
| Has checked it | 59 | 188 | 211 | 244 | 378 | 339 |  |
| Has prevoted | 59 | 190 | 215 | 249 | 386 | 342 | 76 |
| Has a quorum's prevotes | 59 | 282 | 292 | 312 | 408 | 430 |  |
| Has precommitted | 59 | 285 | 298 | 318 | 431 | 435 | 152 |
| Has a quorum's precommits | 60 | 368 | 380 | 398 | 555 | 577 |  |
| Has committed | 60 | 375 | 384 | 404 | 603 | 618 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 387 from its cut: 20% computing, 53% sending, 6% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 15% | 1.4 | 80 |
| waiting: for its book to reach the block before | 3.4 | 1% | 2.1 | 7.7 |
| waiting: for the cut's batches | 15 | 4% | 1.8 | 17 |
| computing: the match | 67 | 17% | 2.4 | 71 |
| on disk: batches and outcomes | 12 | 3% | 2.3 | 13 |
| waiting: for the proposer | 8.8 | 2% | 1.5 | 2.7 |
| sending: the block | 26 | 7% | 1.5 | 28 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.0 | 1% | 2.1 | 3.9 |
| computing: the check | 0.8 | 0% |  | 0.7 |
| on disk: before the prevote | 2.3 | 1% | 1.9 | 2.6 |
| waiting: for others to prevote | 35 | 9% | 1.2 | 4.7 |
| sending: prevotes | 59 | 15% | 1.3 | 50 |
| computing: prevotes, and their queues | 5.7 | 1% | 1.6 | 5.6 |
| on disk: before the precommit | 4.4 | 1% | 1.6 | 5.2 |
| waiting: for others to precommit | 15 | 4% | 1.3 | 22 |
| sending: precommits | 62 | 16% | 1.6 | 70 |
| computing: precommits, and their queues | 5.3 | 1% | 1.9 | 8.2 |
| on disk: the block | 4.5 | 1% | 2.0 | 5.1 |

That last prevoter was most often validator 3 (5%), 12 (5%), 22 (5%), 1 (4%), 59 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.15 | 1.64 | 1.86 | 2.37 |
| Cores that the host used in programs | 0.97 | 1.41 | 1.74 | 2.26 |
| Cores that it used in the kernel | 0.65 | 0.86 | 0.95 | 1.05 |
| Cores stolen by other guests | 0.01 | 0.18 | 1.00 | 1.84 |
| Idle cores | 0.22 | 1.35 | 1.95 | 2.36 |
| % of the time that some thread waited for a core | 19 | 35 | 44 | 55 |
| % of the time that some thread waited for a disk | 0.91 | 1.64 | 3.12 | 4.36 |
| % of the time that the disk was busy | 3.70 | 5.78 | 10 | 15 |
| Writes to the disk a second | 146 | 244 | 251 | 260 |
| MB/s to the disk | 14 | 28 | 30 | 34 |
| MB/s to validators | 0.76 | 6.55 | 12 | 40 |
| MB/s to clients | 0.18 | 0.46 | 0.69 | 1.60 |
| Fixed work, ms | 52 | 80 | 98 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (51%), distance (34%), more work (8%), its own computing (4%), waiting for others (3%), its disk (0%), a slower host (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 24 | europe | 93% | 186 | a robbed host (96%) | sending: the block (47%) | 93 | 1.65 | 1.84 | 0.18 |
| 54 | singapore | 53% | 45 | more work (67%) | sending: the block (25%) | 63 | 2.37 | 0.24 | 0.59 |
| 35 | europe | 51% | 47 | a robbed host (68%) | sending: the block (28%) | 82 | 2.17 | 0.55 | 0.48 |
| 58 | singapore | 46% | 47 | a robbed host (70%) | sending: the cut (26%) | 86 | 1.72 | 1.16 | 0.37 |
| 31 | europe | 31% | 39 | a robbed host (53%) | computing: the match (36%) | 97 | 1.83 | 0.57 | 0.47 |
| 56 | singapore | 31% | 37 | a robbed host (67%) | sending: the cut (39%) | 74 | 1.86 | 0.71 | 0.47 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 287 | 59 | 0 | 50 | 663 | -85 | 61 | 99 |  |  |  | 483 | 633 | 987 |
| 222 | 39 | 0 | 55 | 451 | -55 | 232 | 233 | 111 | 186 | 212 | 342 | 435 | 522 |
| 268 | 53 | 0 | 45 | 449 | -58 | 232 | 233 | 87 | 180 | 192 | 339 | 426 | 513 |
| 230 | 42 | 0 | 26 | 420 | -4.3 | 122 | 126 | 108 | 171 | 183 | 254 | 347 | 442 |
| 257 | 50 | 0 | 16 | 406 | 3.6 | 126 | 127 | 94 | 188 | 204 | 226 | 317 | 410 |

## From 60 to 100 s

### A crossing order

37392 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.5 | 0.0 | 18071 | 0.0 |
| To the validator | it is admitted | 51 | 36 | 999 | 66 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 29 | 0.0 |
| Gossip | the proposer has verified it | 87 | 54 | 79 | 60 |
| Waiting for a cut | the cut of its block | 412 | 145 | 427 | 147 |
| Match | the proposer has matched it | 246 | 2.6 | 280 | 2.9 |
| Waiting for the block before | it is proposed | 166 | 0.0 | 253 | 0.0 |
| Words and proposal | a quorum has prevoted | 416 | 107 | 471 | 108 |
| Prevotes | a quorum has precommitted | 192 | 111 | 204 | 108 |
| Precommits | the client's validator has a quorum's | 96 | 67 | 104 | 68 |
| Commit | that has stored the block | 7.6 | 0.0 | 9.2 | 0.0 |
| Delivery and proof | the client holds the fill | 54 | 35 | 881 | 62 |
| **All** |  | 1750 | 558 | 21807 | 622 |

Typical is the mean of the middle tenth. The p99 is 20286. The slowest 1% lost most in: The lab is late (98%), To the validator (1%), Delivery and proof (0%). They heard from validators 41 (7%), 16 (6%), 8 (6%), and were sent in seconds 63 (26%), 62 (23%), 60 (19%).

### A block

50 blocks, of which 3 needed more than one round. They came 729 apart (p99 1719), and were proposed 356 after their cuts (p99 1092).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 40 | 90 | 1177 | 147 | 386 | 93145 |  |
| Has the cut | 41 | 53 | 131 | 110 | 131 | 259 | 108 |
| Has its book at the block before | 40 | 56 | 1080 | 114 | 294 | 1416 |  |
| Has the cut's batches | 40 | 84 | 1810 | 141 | 478 | 1953 |  |
| Has matched | 40 | 214 |  | 360 | 866 |  |  |
| Has saved the match | 40 | 241 |  | 410 | 949 |  | 110 |
| Has the block | 40 | 453 | 881 | 520 | 707 | 1450 |  |
| Stops holding it | 41 | 461 | 720 | 529 | 720 | 1423 |  |
| Has checked it | 41 | 461 | 751 | 529 | 751 | 1423 |  |
| Has prevoted | 41 | 466 | 761 | 531 | 761 | 1427 | 111 |
| Has a quorum's prevotes | 41 | 846 | 914 | 885 | 914 | 1550 |  |
| Has precommitted | 41 | 852 | 951 | 894 | 951 | 1605 | 219 |
| Has a quorum's precommits | 41 | 1034 | 1108 | 1083 | 1108 | 1849 |  |
| Has committed | 41 | 1041 | 1144 | 1089 | 1144 | 1865 | 326 |

### What held a validator up

The first 90% to commit a block took a mean of 1104 from its cut: 19% computing, 24% sending, 4% on disk and 53% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 5% | 1.3 | 106 |
| waiting: for its book to reach the block before | 13 | 1% | 1.9 | 52 |
| waiting: for the cut's batches | 25 | 2% | 1.9 | 47 |
| computing: the match | 154 | 14% | 2.5 | 165 |
| on disk: batches and outcomes | 24 | 2% | 2.5 | 12 |
| waiting: for the proposer | 161 | 15% | 1.2 | 165 |
| sending: the block | 61 | 6% | 1.6 | 152 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 5.8 | 1% | 2.1 | 56 |
| computing: the check | 2.4 | 0% | 2.5 | 42 |
| on disk: before the prevote | 2.9 | 0% | 1.9 | 16 |
| waiting: for others to prevote | 300 | 27% | 1.4 | 0.0 |
| sending: prevotes | 72 | 6% | 1.5 | 12 |
| computing: prevotes, and their queues | 31 | 3% | 1.6 | 25 |
| on disk: before the precommit | 6.2 | 1% | 1.8 | 38 |
| waiting: for others to precommit | 81 | 7% | 1.6 | 118 |
| sending: precommits | 75 | 7% | 1.6 | 101 |
| computing: precommits, and their queues | 21 | 2% | 1.5 | 45 |
| on disk: the block | 6.9 | 1% | 2.0 | 33 |

That last prevoter was most often validator 24 (46%), 35 (10%), 54 (10%), 58 (8%), 40 (6%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.17 | 1.55 | 1.86 | 2.37 |
| Cores that the host used in programs | 0.95 | 1.31 | 1.60 | 2.20 |
| Cores that it used in the kernel | 0.67 | 0.83 | 0.92 | 1.06 |
| Cores stolen by other guests | 0.02 | 0.27 | 1.04 | 2.13 |
| Idle cores | 0.25 | 1.42 | 1.88 | 2.24 |
| % of the time that some thread waited for a core | 20 | 32 | 41 | 54 |
| % of the time that some thread waited for a disk | 0.43 | 1.03 | 2.13 | 4.06 |
| % of the time that the disk was busy | 1.96 | 3.75 | 7.48 | 15 |
| Writes to the disk a second | 105 | 140 | 156 | 165 |
| MB/s to the disk | 12 | 15 | 26 | 29 |
| MB/s to validators | 3.90 | 8.25 | 11 | 23 |
| MB/s to clients | 0.74 | 0.90 | 1.02 | 1.93 |
| Fixed work, ms | 56 | 80 | 94 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (48%), distance (26%), waiting for others (14%), its own computing (8%), more work (4%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 24 | europe | 60% | 111 | a robbed host (83%) | sending: the block (37%) | 93 | 1.52 | 2.13 | 0.76 |
| 35 | europe | 40% | 63 | a robbed host (65%) | computing: the match (60%) | 82 | 2.18 | 0.64 | 0.83 |
| 58 | singapore | 26% | 77 | a robbed host (92%) | computing: precommits, and their queues (31%) | 86 | 1.55 | 1.30 | 0.75 |
| 31 | europe | 22% | 65 | waiting for others (55%) | waiting: for others to precommit (36%) | 97 | 1.72 | 0.26 | 0.88 |
| 25 | europe | 20% | 77 | a robbed host (80%) | computing: precommits, and their queues (60%) | 74 | 1.51 | 0.42 | 1.02 |
| 45 | tokyo | 18% | 60 | distance (67%) | waiting: for others to precommit (33%) | 76 | 1.49 | 1.04 | 0.82 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 323 | 89 | 0 | 54 | 1719 | 734 | 515 | 517 |  |  |  | 737 | 904 | 1238 |
| 291 | 62 | 1 | 56 | 1289 | 45 | 247 | 562 |  |  |  | 973 | 1153 | 1388 |
| 306 | 73 | 0 | 45 | 1286 | -229 | 330 | 331 |  |  |  | 1167 | 1392 | 1608 |
| 315 | 80 | 0 | 40 | 1198 | -460 | 229 | 426 | 1953 |  |  | 1427 | 1554 | 1768 |
| 313 | 78 | 0 | 38 | 1197 | -311 | 132 | 310 |  |  |  | 1055 | 1432 | 1860 |

## From 100 to 130 s

### A crossing order

27663 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.6 | 0.0 | 16 | 0.0 |
| To the validator | it is admitted | 55 | 39 | 188 | 53 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 61 | 0.0 |
| Gossip | the proposer has verified it | 77 | 52 | 68 | 59 |
| Waiting for a cut | the cut of its block | 535 | 145 | 1410 | 143 |
| Match | the proposer has matched it | 307 | 3.5 | 352 | 4.6 |
| Waiting for the block before | it is proposed | 329 | 0.0 | 213 | 0.0 |
| Words and proposal | a quorum has prevoted | 778 | 107 | 1172 | 103 |
| Prevotes | a quorum has precommitted | 202 | 112 | 284 | 111 |
| Precommits | the client's validator has a quorum's | 88 | 65 | 65 | 73 |
| Commit | that has stored the block | 7.9 | 0.0 | 16 | 0.0 |
| Delivery and proof | the client holds the fill | 69 | 41 | 871 | 67 |
| **All** |  | 2471 | 566 | 4715 | 612 |

Typical is the mean of the middle tenth. The p99 is 4285. The slowest 1% lost most in: Waiting for a cut (62%), Delivery and proof (32%), To the validator (5%), Waiting for a batch (1%). They heard from validators 45 (7%), 8 (7%), 24 (7%), and were sent in seconds 103 (31%), 105 (22%), 128 (18%).

### A block

27 blocks, of which 2 needed more than one round. They came 1044 apart (p99 1991), and were proposed 520 after their cuts (p99 1503).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 22 | 97 | 3409 | 232 | 565 | 3409 |  |
| Has the cut | 41 | 53 | 132 | 114 | 132 | 392 | 108 |
| Has its book at the block before | 21 | 58 |  | 116 | 223 |  |  |
| Has the cut's batches | 21 | 93 |  | 144 | 528 |  |  |
| Has matched | 21 | 257 |  | 483 | 935 |  |  |
| Has saved the match | 21 | 294 |  | 546 | 1012 |  | 114 |
| Has the block | 41 | 638 | 1014 | 725 | 1002 | 1930 |  |
| Stops holding it | 41 | 1102 | 1221 | 1212 | 1221 | 2035 |  |
| Has checked it | 41 | 1103 | 1221 | 1212 | 1221 | 2115 |  |
| Has prevoted | 41 | 1105 | 1223 | 1214 | 1223 | 2120 | 114 |
| Has a quorum's prevotes | 41 | 1306 | 1519 | 1366 | 1519 | 2272 |  |
| Has precommitted | 41 | 1315 | 1612 | 1369 | 1612 | 2458 | 222 |
| Has a quorum's precommits | 41 | 1699 | 1752 | 1746 | 1752 | 2478 |  |
| Has committed | 41 | 1704 | 1779 | 1752 | 1779 | 2609 | 330 |

### What held a validator up

The first 90% to commit a block took a mean of 1661 from its cut: 11% computing, 18% sending, 2% on disk and 69% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 4% | 1.4 | 115 |
| waiting: for its book to reach the block before | 46 | 3% | 1.6 | 0.0 |
| waiting: for the cut's batches | 23 | 1% | 1.5 | 15 |
| computing: the match | 124 | 7% | 2.6 | 0.0 |
| on disk: batches and outcomes | 20 | 1% | 2.5 | 0.0 |
| waiting: for the proposer | 398 | 24% | 1.4 | 509 |
| sending: the block | 92 | 6% | 1.7 | 250 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 201 | 12% | 1.6 | 413 |
| computing: the check | 4.2 | 0% | 2.5 | 45 |
| on disk: before the prevote | 3.1 | 0% | 2.0 | 23 |
| waiting: for others to prevote | 394 | 24% | 1.4 | 0.0 |
| sending: prevotes | 74 | 4% | 1.5 | 13 |
| computing: prevotes, and their queues | 33 | 2% | 1.6 | 34 |
| on disk: before the precommit | 5.7 | 0% | 1.7 | 45 |
| waiting: for others to precommit | 84 | 5% | 1.4 | 112 |
| sending: precommits | 75 | 5% | 1.5 | 100 |
| computing: precommits, and their queues | 16 | 1% | 1.5 | 36 |
| on disk: the block | 7.9 | 0% | 1.9 | 46 |

That last prevoter was most often validator 24 (67%), 0 (11%), 35 (7%), 2 (4%), 8 (4%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.18 | 1.51 | 1.83 | 2.29 |
| Cores that the host used in programs | 1.00 | 1.29 | 1.58 | 2.15 |
| Cores that it used in the kernel | 0.65 | 0.89 | 0.98 | 1.01 |
| Cores stolen by other guests | 0.02 | 0.33 | 0.92 | 1.65 |
| Idle cores | 0.25 | 1.39 | 1.69 | 2.16 |
| % of the time that some thread waited for a core | 22 | 34 | 41 | 50 |
| % of the time that some thread waited for a disk | 0.21 | 0.47 | 0.85 | 2.08 |
| % of the time that the disk was busy | 1.03 | 1.99 | 3.56 | 7.86 |
| Writes to the disk a second | 52 | 60 | 63 | 82 |
| MB/s to the disk | 10 | 15 | 15 | 23 |
| MB/s to validators | 6.05 | 11 | 15 | 23 |
| MB/s to clients | 0.53 | 0.80 | 0.99 | 1.72 |
| Fixed work, ms | 56 | 80 | 94 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a fault (67%), a robbed host (13%), distance (13%), waiting for others (5%), more work (2%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 24 | europe | 89% | 99 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (50%) | 93 | 1.97 | 1.24 | 0.53 |
| 35 | europe | 41% | 64 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (64%) | 82 | 1.75 | 0.74 | 0.56 |
| 1 | us-east | 26% | 39 | a robbed host (71%) | computing: the match (57%) | 94 | 1.44 | 1.12 | 0.62 |
| 29 | europe | 22% | 60 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (50%) | 75 | 1.36 | 0.47 | 0.99 |
| 3 | us-east | 19% | 48 | a robbed host (60%) | computing: the match (80%) | 77 | 1.73 | 0.52 | 0.73 |
| 11 | us-east | 19% | 32 | distance (60%) | waiting: for others to prevote (60%) | 56 | 1.49 | 0.73 | 0.78 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 340 | 102 | 1 | 21 | 1991 | 164 | 286 | 287 |  |  |  | 1535 | 1713 | 2035 |
| 346 | 110 | 0 | 3 | 1954 | 8.7 | 929 | 935 |  |  |  | 1695 | 1841 | 2151 |
| 342 | 104 | 0 | 14 | 1879 | -526 | 498 | 542 |  |  |  | 2025 | 2458 | 2609 |
| 344 | 107 | 0 | 4 | 1807 | -282 | 253 | 282 |  |  |  | 1632 | 1986 | 2155 |
| 354 | 118 | 0 | 45 | 1586 | -195 | 218 | 221 |  |  |  | 1497 | 1669 | 1844 |

## From 130 to 160 s

### A crossing order

27865 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.4 | 0.0 | 2.9 | 0.0 |
| To the validator | it is admitted | 63 | 48 | 820 | 58 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 210 | 0.0 |
| Gossip | the proposer has verified it | 88 | 54 | 77 | 47 |
| Waiting for a cut | the cut of its block | 332 | 125 | 960 | 142 |
| Match | the proposer has matched it | 234 | 2.0 | 259 | 3.3 |
| Waiting for the block before | it is proposed | 27 | 0.0 | 188 | 0.0 |
| Words and proposal | a quorum has prevoted | 204 | 88 | 680 | 106 |
| Prevotes | a quorum has precommitted | 111 | 89 | 211 | 109 |
| Precommits | the client's validator has a quorum's | 87 | 68 | 110 | 72 |
| Commit | that has stored the block | 6.9 | 0.0 | 12 | 0.0 |
| Delivery and proof | the client holds the fill | 64 | 47 | 612 | 46 |
| **All** |  | 1241 | 521 | 4141 | 583 |

Typical is the mean of the middle tenth. The p99 is 3260. The slowest 1% lost most in: To the validator (38%), Delivery and proof (30%), Waiting for a cut (17%), Words and proposal (8%). They heard from validators 58 (11%), 29 (8%), 38 (6%), and were sent in seconds 130 (23%), 131 (21%), 132 (17%).

### A block

48 blocks, of which 2 needed more than one round. They came 481 apart (p99 1343), and were proposed 213 after their cuts (p99 769).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 39 | 98 | 837 | 251 | 542 | 3620 |  |
| Has the cut | 60 | 60 | 81 | 117 | 183 | 174 | 75 |
| Has its book at the block before | 38 | 56 | 513 | 117 | 436 | 853 |  |
| Has the cut's batches | 38 | 83 | 817 | 142 | 623 | 1181 |  |
| Has matched | 38 | 211 | 1216 | 360 | 974 | 1216 |  |
| Has saved the match | 38 | 238 | 1692 | 407 | 967 | 1692 | 78 |
| Has the block | 59 | 313 | 353 | 614 | 9533 | 1011 |  |
| Stops holding it | 55 | 333 | 380 | 474 | 584 | 1265 |  |
| Has checked it | 55 | 336 | 383 | 508 | 679 | 1555 |  |
| Has prevoted | 55 | 337 | 385 | 510 | 701 | 1560 | 78 |
| Has a quorum's prevotes | 55 | 476 | 485 | 534 | 704 | 1696 |  |
| Has precommitted | 55 | 484 | 494 | 543 | 731 | 1724 | 154 |
| Has a quorum's precommits | 60 | 589 | 592 | 660 | 10107 | 1868 |  |
| Has committed | 60 | 594 | 600 | 703 | 10114 | 1877 | 229 |

### What held a validator up

The first 90% to commit a block took a mean of 910 from its cut: 32% computing, 32% sending, 4% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 65 | 7% | 1.9 | 91 |
| waiting: for its book to reach the block before | 18 | 2% | 2.1 | 28 |
| waiting: for the cut's batches | 15 | 2% | 2.0 | 12 |
| computing: the match | 103 | 11% | 2.4 | 95 |
| on disk: batches and outcomes | 17 | 2% | 2.4 | 9.8 |
| waiting: for the proposer | 103 | 11% | 2.1 | 102 |
| sending: the block | 91 | 10% | 2.3 | 91 |
| waiting: for the block before to commit | 0.6 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 24 | 3% | 2.3 | 65 |
| computing: the check | 7.7 | 1% | 2.6 | 40 |
| on disk: before the prevote | 3.1 | 0% | 2.1 | 3.4 |
| waiting: for others to prevote | 97 | 11% | 1.5 | 5.8 |
| sending: prevotes | 62 | 7% | 1.8 | 44 |
| computing: prevotes, and their queues | 14 | 2% | 2.0 | 16 |
| on disk: before the precommit | 6.9 | 1% | 2.0 | 7.3 |
| waiting: for others to precommit | 33 | 4% | 2.0 | 51 |
| sending: precommits | 71 | 8% | 2.0 | 84 |
| computing: precommits, and their queues | 170 | 19% | 2.8 | 17 |
| on disk: the block | 9.5 | 1% | 2.4 | 6.1 |

That last prevoter was most often validator 30 (6%), 57 (6%), 0 (4%), 5 (4%), 17 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.45 | 1.93 | 2.76 | 2.87 |
| Cores that the host used in programs | 1.24 | 1.74 | 2.33 | 2.43 |
| Cores that it used in the kernel | 0.77 | 1.04 | 1.16 | 1.24 |
| Cores stolen by other guests | 0.05 | 0.25 | 0.63 | 1.39 |
| Idle cores | 0.22 | 0.83 | 1.37 | 1.80 |
| % of the time that some thread waited for a core | 27 | 37 | 43 | 52 |
| % of the time that some thread waited for a disk | 0.92 | 1.48 | 1.92 | 4.06 |
| % of the time that the disk was busy | 3.36 | 5.34 | 6.69 | 12 |
| Writes to the disk a second | 112 | 174 | 205 | 235 |
| MB/s to the disk | 14 | 35 | 38 | 40 |
| MB/s to validators | 0.80 | 22 | 30 | 33 |
| MB/s to clients | 0.01 | 0.71 | 0.90 | 1.61 |
| Fixed work, ms | 52 | 80 | 98 | 114 |

### Why the last were last

The last tenth to commit a block were late for: a fault (91%), a robbed host (7%), distance (1%), its own computing (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 46 | tokyo | 90% | 8987 | a fault (100%) | computing: precommits, and their queues (100%) | 100 | 2.48 | 0.78 | 0.03 |
| 6 | us-east | 52% | 5028 | a fault (100%) | computing: precommits, and their queues (92%) | 69 | 2.63 | 0.40 | 0.02 |
| 47 | tokyo | 52% | 3024 | a fault (100%) | computing: precommits, and their queues (80%) | 100 | 2.76 | 0.19 | 0.04 |
| 13 | us-west | 50% | 5037 | a fault (100%) | computing: precommits, and their queues (96%) | 93 | 2.75 | 0.21 | 0.03 |
| 17 | us-west | 50% | 4092 | a fault (100%) | computing: precommits, and their queues (92%) | 92 | 2.53 | 0.54 | 0.02 |
| 23 | us-west | 46% | 4416 | a fault (100%) | computing: precommits, and their queues (100%) | 78 | 2.66 | 0.39 | 0.01 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 389 | 149 | 1 | 55 | 1343 | 592 | 337 | 341 |  |  |  | 556 | 647 | 758 |
| 370 | 135 | 0 | 25 | 1304 | -544 | 250 | 549 |  |  |  | 1560 | 1724 | 1877 |
| 394 | 152 | 0 | 20 | 1234 | 161 | 762 | 769 |  |  |  | 890 | 985 | 1084 |
| 369 | 134 | 0 | 11 | 1230 | -438 | 229 | 454 |  |  |  | 1275 | 1522 | 1702 |
| 367 | 132 | 0 | 37 | 1129 | -441 | 192 | 388 |  |  |  | 1240 | 1467 | 1599 |

