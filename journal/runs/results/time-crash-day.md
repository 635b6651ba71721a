# Where the time went: crash-day

60 validators, scale 1, seed 13. Times are in ms.

  commit bf6cd7c8
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 55 to 165 (median 80) ms
  round trips: 2 to 294 (median 124) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

18623 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.2 | 0.0 | 0.9 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 78 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 75 | 0.0 |
| Gossip | the proposer has verified it | 81 | 57 | 100 | 54 |
| Waiting for a cut | the cut of its block | 136 | 115 | 249 | 113 |
| Match | the proposer has matched it | 73 | 0.9 | 120 | 1.0 |
| Waiting for the block before | it is proposed | 21 | 0.0 | 16 | 0.0 |
| Words and proposal | a quorum has prevoted | 116 | 78 | 154 | 77 |
| Prevotes | a quorum has precommitted | 84 | 80 | 86 | 79 |
| Precommits | the client's validator has a quorum's | 77 | 72 | 188 | 72 |
| Commit | that has stored the block | 5.0 | 0.0 | 26 | 0.0 |
| Delivery and proof | the client holds the fill | 7.5 | 1.0 | 53 | 1.0 |
| **All** |  | 632 | 404 | 1147 | 398 |

Typical is the mean of the middle tenth. The p99 is 1003. The slowest 1% lost most in: Waiting for a cut (32%), Precommits (28%), Match (17%), To the validator (11%). They heard from validators 17 (21%), 16 (15%), 55 (14%), and were sent in seconds 39 (33%), 20 (14%), 29 (11%).

### A block

69 blocks, of which 1 needed more than one round. They came 285 apart (p99 440), and were proposed 89 after their cuts (p99 229).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 100 | 127 | 162 | 332 | 162 |  |
| Has the cut | 60 | 52 | 77 | 112 | 135 | 104 | 75 |
| Has its book at the block before | 56 | 53 | 81 | 112 | 201 | 117 |  |
| Has the cut's batches | 56 | 69 | 99 | 127 | 296 | 124 |  |
| Has matched | 56 | 133 | 167 | 201 | 412 | 211 |  |
| Has saved the match | 56 | 143 | 176 | 217 | 444 | 223 | 76 |
| Has the block | 59 | 175 | 197 | 237 | 419 | 322 |  |
| Stops holding it | 58 | 179 | 203 | 233 | 353 | 328 |  |
| Has checked it | 58 | 179 | 203 | 233 | 375 | 328 |  |
| Has prevoted | 58 | 180 | 207 | 235 | 390 | 330 | 76 |
| Has a quorum's prevotes | 58 | 271 | 284 | 304 | 412 | 406 |  |
| Has precommitted | 58 | 278 | 288 | 313 | 452 | 418 | 152 |
| Has a quorum's precommits | 60 | 363 | 374 | 394 | 652 | 502 |  |
| Has committed | 60 | 367 | 378 | 399 | 677 | 511 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 373 from its cut: 19% computing, 55% sending, 6% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 15% | 1.3 | 86 |
| waiting: for its book to reach the block before | 2.2 | 1% | 2.0 | 3.2 |
| waiting: for the cut's batches | 14 | 4% | 1.9 | 15 |
| computing: the match | 60 | 16% | 2.4 | 64 |
| on disk: batches and outcomes | 10 | 3% | 2.3 | 11 |
| waiting: for the proposer | 6.4 | 2% | 1.4 | 0.3 |
| sending: the block | 24 | 6% | 1.5 | 26 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.0 | 1% | 2.1 | 3.3 |
| computing: the check | 0.6 | 0% |  | 0.3 |
| on disk: before the prevote | 2.4 | 1% | 1.8 | 2.4 |
| waiting: for others to prevote | 34 | 9% | 1.1 | 6.6 |
| sending: prevotes | 59 | 16% | 1.2 | 46 |
| computing: prevotes, and their queues | 5.1 | 1% | 1.5 | 4.1 |
| on disk: before the precommit | 4.3 | 1% | 1.6 | 4.5 |
| waiting: for others to precommit | 15 | 4% | 1.3 | 26 |
| sending: precommits | 64 | 17% | 1.5 | 74 |
| computing: precommits, and their queues | 5.2 | 1% | 1.9 | 5.8 |
| on disk: the block | 4.4 | 1% | 1.9 | 4.8 |

That last prevoter was most often validator 38 (6%), 52 (6%), 1 (4%), 4 (4%), 12 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.22 | 1.58 | 1.87 | 2.13 |
| Cores that the host used in programs | 1.06 | 1.34 | 1.59 | 1.84 |
| Cores that it used in the kernel | 0.64 | 0.84 | 0.98 | 1.04 |
| Cores stolen by other guests | 0.01 | 0.27 | 0.84 | 1.95 |
| Idle cores | 0.25 | 1.43 | 1.87 | 2.24 |
| % of the time that some thread waited for a core | 19 | 33 | 44 | 52 |
| % of the time that some thread waited for a disk | 0.87 | 1.88 | 5.26 | 8.91 |
| % of the time that the disk was busy | 3.06 | 6.16 | 12 | 19 |
| Writes to the disk a second | 134 | 250 | 280 | 284 |
| MB/s to the disk | 12 | 29 | 45 | 55 |
| MB/s to validators | 0.22 | 9.16 | 20 | 27 |
| MB/s to clients | 0.00 | 0.34 | 0.59 | 0.90 |
| Fixed work, ms | 55 | 78 | 101 | 165 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (68%), distance (16%), its own computing (8%), waiting for others (5%), more work (4%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 25 | europe | 93% | 258 | a robbed host (97%) | computing: precommits, and their queues (56%) | 165 | 1.70 | 1.74 | 0.00 |
| 35 | europe | 88% | 123 | a robbed host (92%) | sending: the block (49%) | 139 | 1.59 | 1.95 | 0.90 |
| 17 | us-west | 67% | 196 | a robbed host (100%) | computing: precommits, and their queues (54%) | 79 | 2.13 | 0.84 | 0.38 |
| 55 | singapore | 58% | 53 | a robbed host (85%) | sending: the block (30%) | 115 | 1.95 | 1.02 | 0.27 |
| 16 | us-west | 33% | 82 | a robbed host (100%) | sending: the block (39%) | 94 | 1.60 | 1.59 | 0.51 |
| 51 | singapore | 28% | 40 | more work (79%) | sending: the cut (42%) | 69 | 2.02 | 0.35 | 0.46 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 263 | 20 | 1 | 40 | 440 | -15 | 75 | 132 | 120 | 199 | 211 | 259 | 351 | 466 |
| 294 | 30 | 0 | 44 | 404 | -93 | 212 | 229 | 99 | 167 | 178 | 330 | 418 | 511 |
| 261 | 20 | 0 | 49 | 368 | -118 | 85 | 147 | 116 | 177 | 185 | 276 | 388 | 498 |
| 270 | 22 | 0 | 8 | 345 | -48 | 132 | 135 | 89 | 158 | 167 | 230 | 312 | 403 |
| 279 | 25 | 0 | 4 | 342 | -99 | 158 | 159 | 100 | 179 | 193 | 278 | 361 | 449 |

## From 40 to 70 s

### A crossing order

155060 filled and were traced, and 1 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 15 | 1.0 | 91 | 1.0 |
| Waiting for a batch | it is sealed | 23 | 0.0 | 41 | 0.0 |
| Gossip | the proposer has verified it | 95 | 56 | 68 | 56 |
| Waiting for a cut | the cut of its block | 284 | 127 | 1263 | 135 |
| Match | the proposer has matched it | 226 | 1.6 | 253 | 3.8 |
| Waiting for the block before | it is proposed | 131 | 0.0 | 56 | 0.0 |
| Words and proposal | a quorum has prevoted | 207 | 91 | 478 | 105 |
| Prevotes | a quorum has precommitted | 111 | 93 | 136 | 105 |
| Precommits | the client's validator has a quorum's | 84 | 70 | 179 | 63 |
| Commit | that has stored the block | 13 | 0.0 | 73 | 0.0 |
| Delivery and proof | the client holds the fill | 22 | 1.0 | 101 | 1.0 |
| **All** |  | 1210 | 441 | 2739 | 470 |

Typical is the mean of the middle tenth. The p99 is 2533. The slowest 1% lost most in: Waiting for a cut (86%), Precommits (5%), To the validator (4%), Commit (3%). They heard from validators 27 (7%), 1 (6%), 10 (5%), and were sent in seconds 52 (72%), 53 (19%), 55 (5%).

### A block

59 blocks, of which 1 needed more than one round. They came 418 apart (p99 1980), and were proposed 333 after their cuts (p99 741).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 54 | 118 | 193 | 257 | 566 | 441 |  |
| Has the cut | 60 | 62 | 87 | 117 | 341 | 134 | 85 |
| Has its book at the block before | 52 | 77 | 119 | 127 | 898 | 437 |  |
| Has the cut's batches | 52 | 89 | 134 | 176 | 961 | 498 |  |
| Has matched | 51 | 243 | 400 | 437 | 1333 | 932 |  |
| Has saved the match | 51 | 269 | 429 | 470 | 1327 | 1004 | 86 |
| Has the block | 55 | 473 | 512 | 624 | 1515 | 910 |  |
| Stops holding it | 52 | 492 | 540 | 583 | 704 | 1026 |  |
| Has checked it | 52 | 492 | 561 | 585 | 843 | 1033 |  |
| Has prevoted | 52 | 493 | 565 | 589 | 878 | 1037 | 86 |
| Has a quorum's prevotes | 53 | 630 | 662 | 673 | 888 | 1157 |  |
| Has precommitted | 52 | 634 | 665 | 678 | 928 | 1161 | 173 |
| Has a quorum's precommits | 60 | 745 | 773 | 857 | 7046 | 1266 |  |
| Has committed | 60 | 760 | 787 | 889 | 7376 | 1302 | 259 |

### What held a validator up

The first 90% to commit a block took a mean of 796 from its cut: 25% computing, 38% sending, 5% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 67 | 8% | 1.7 | 107 |
| waiting: for its book to reach the block before | 30 | 4% | 2.4 | 32 |
| waiting: for the cut's batches | 19 | 2% | 2.2 | 16 |
| computing: the match | 172 | 22% | 2.6 | 183 |
| on disk: batches and outcomes | 19 | 2% | 2.6 | 20 |
| waiting: for the proposer | 106 | 13% | 1.5 | 80 |
| sending: the block | 94 | 12% | 1.9 | 114 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 18 | 2% | 2.4 | 21 |
| computing: the check | 6.0 | 1% | 2.6 | 6.9 |
| on disk: before the prevote | 2.7 | 0% | 2.1 | 3.0 |
| waiting: for others to prevote | 62 | 8% | 1.6 | 5.0 |
| sending: prevotes | 65 | 8% | 1.8 | 41 |
| computing: prevotes, and their queues | 10 | 1% | 2.1 | 15 |
| on disk: before the precommit | 5.2 | 1% | 2.1 | 5.0 |
| waiting: for others to precommit | 23 | 3% | 1.8 | 41 |
| sending: precommits | 74 | 9% | 1.8 | 90 |
| computing: precommits, and their queues | 9.3 | 1% | 2.2 | 11 |
| on disk: the block | 15 | 2% | 2.2 | 17 |

That last prevoter was most often validator 26 (7%), 45 (7%), 59 (7%), 5 (5%), 1 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.57 | 1.94 | 2.31 | 2.41 |
| Cores that the host used in programs | 0.87 | 1.69 | 2.03 | 2.13 |
| Cores that it used in the kernel | 0.71 | 0.93 | 1.03 | 1.07 |
| Cores stolen by other guests | 0.01 | 0.18 | 0.68 | 2.22 |
| Idle cores | 0.20 | 1.08 | 1.47 | 1.78 |
| % of the time that some thread waited for a core | 24 | 33 | 41 | 52 |
| % of the time that some thread waited for a disk | 1.02 | 1.47 | 2.01 | 3.51 |
| % of the time that the disk was busy | 2.99 | 5.21 | 7.37 | 14 |
| Writes to the disk a second | 77 | 214 | 221 | 227 |
| MB/s to the disk | 15 | 33 | 34 | 43 |
| MB/s to validators | 1.29 | 14 | 23 | 25 |
| MB/s to clients | 0.04 | 0.83 | 1.27 | 1.46 |
| Fixed work, ms | 55 | 78 | 101 | 165 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (85%), waiting for others (6%), distance (5%), its own computing (4%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 16 | us-west | 100% | 6506 | a robbed host (100%) | computing: precommits, and their queues (98%) | 94 | 1.58 | 2.22 | 0.10 |
| 17 | us-west | 90% | 1444 | a robbed host (100%) | computing: precommits, and their queues (85%) | 79 | 2.36 | 0.68 | 0.07 |
| 25 | europe | 86% | 920 | a robbed host (100%) | computing: precommits, and their queues (80%) | 165 | 2.22 | 0.86 | 0.04 |
| 55 | singapore | 76% | 1221 | a robbed host (98%) | computing: precommits, and their queues (76%) | 115 | 2.31 | 0.76 | 0.23 |
| 35 | europe | 51% | 1130 | a robbed host (100%) | computing: precommits, and their queues (87%) | 139 | 1.74 | 1.71 | 1.17 |
| 58 | singapore | 32% | 361 | a robbed host (95%) | waiting: for its book to reach the block before (42%) | 73 | 2.27 | 0.79 | 0.69 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 357 | 53 | 1 | 47 | 1980 | 959 | 247 | 249 | 123 | 678 | 717 | 754 | 897 | 1049 |
| 385 | 68 | 0 | 1 | 1270 | 474 | 382 | 387 | 131 | 409 | 434 | 578 | 691 | 812 |
| 368 | 59 | 0 | 15 | 890 | -228 | 449 | 463 | 246 | 666 | 746 | 848 | 1043 | 1170 |
| 348 | 48 | 0 | 8 | 870 | -237 | 740 | 741 | 165 | 429 | 442 | 922 | 1019 | 1113 |
| 358 | 54 | 0 | 7 | 749 | -532 | 278 | 534 | 300 | 871 | 903 | 1037 | 1161 | 1302 |

## From 70 to 100 s

### A crossing order

131011 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.2 | 0.0 | 1.3 | 0.0 |
| To the validator | it is admitted | 42 | 1.1 | 400 | 1.0 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 33 | 0.0 |
| Gossip | the proposer has verified it | 111 | 59 | 45 | 41 |
| Waiting for a cut | the cut of its block | 410 | 147 | 2657 | 143 |
| Match | the proposer has matched it | 375 | 2.0 | 859 | 8.7 |
| Waiting for the block before | it is proposed | 173 | 0.0 | 14 | 0.0 |
| Words and proposal | a quorum has prevoted | 268 | 110 | 888 | 108 |
| Prevotes | a quorum has precommitted | 135 | 112 | 140 | 108 |
| Precommits | the client's validator has a quorum's | 91 | 67 | 194 | 54 |
| Commit | that has stored the block | 17 | 0.0 | 61 | 0.0 |
| Delivery and proof | the client holds the fill | 35 | 1.7 | 379 | 1.1 |
| **All** |  | 1685 | 500 | 5672 | 465 |

Typical is the mean of the middle tenth. The p99 is 5147. The slowest 1% lost most in: Waiting for a cut (84%), To the validator (8%), Delivery and proof (7%), Waiting for a batch (0%). They heard from validators 0 (8%), 27 (7%), 31 (5%), and were sent in seconds 87 (45%), 86 (38%), 88 (5%).

### A block

41 blocks, of which 4 needed more than one round. They came 497 apart (p99 4123), and were proposed 377 after their cuts (p99 1151).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 47 | 109 | 208 | 248 | 521 | 402 |  |
| Has the cut | 51 | 73 | 114 | 117 | 239 | 136 | 108 |
| Has its book at the block before | 47 | 80 | 120 | 141 | 632 | 685 |  |
| Has the cut's batches | 47 | 91 | 157 | 203 | 704 | 699 |  |
| Has matched | 47 | 253 | 476 | 535 | 1151 | 1300 |  |
| Has saved the match | 47 | 275 | 515 | 588 | 1186 | 1391 | 116 |
| Has the block | 49 | 528 | 605 | 642 | 1136 | 1587 |  |
| Stops holding it | 48 | 536 | 635 | 648 | 840 | 1686 |  |
| Has checked it | 48 | 537 | 636 | 694 | 881 | 1777 |  |
| Has prevoted | 48 | 539 | 638 | 696 | 883 | 1802 | 116 |
| Has a quorum's prevotes | 48 | 709 | 754 | 768 | 925 | 1937 |  |
| Has precommitted | 48 | 720 | 757 | 777 | 958 | 1943 | 225 |
| Has a quorum's precommits | 51 | 840 | 870 | 881 | 19903 | 2210 |  |
| Has committed | 51 | 850 | 879 | 898 | 20184 | 2267 | 333 |

### What held a validator up

The first 90% to commit a block took a mean of 958 from its cut: 26% computing, 32% sending, 5% on disk and 37% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 65 | 7% | 1.7 | 98 |
| waiting: for its book to reach the block before | 25 | 3% | 2.4 | 62 |
| waiting: for the cut's batches | 20 | 2% | 2.2 | 41 |
| computing: the match | 219 | 23% | 2.6 | 249 |
| on disk: batches and outcomes | 23 | 2% | 2.6 | 26 |
| waiting: for the proposer | 161 | 17% | 1.4 | 103 |
| sending: the block | 100 | 10% | 1.8 | 116 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 16 | 2% | 2.3 | 30 |
| computing: the check | 4.9 | 1% | 2.5 | 3.1 |
| on disk: before the prevote | 4.9 | 1% | 2.0 | 6.9 |
| waiting: for others to prevote | 92 | 10% | 1.7 | 1.6 |
| sending: prevotes | 67 | 7% | 1.8 | 33 |
| computing: prevotes, and their queues | 16 | 2% | 1.9 | 21 |
| on disk: before the precommit | 5.5 | 1% | 2.0 | 7.2 |
| waiting: for others to precommit | 36 | 4% | 1.8 | 63 |
| sending: precommits | 76 | 8% | 1.7 | 94 |
| computing: precommits, and their queues | 11 | 1% | 1.8 | 13 |
| on disk: the block | 13 | 1% | 2.1 | 18 |

That last prevoter was most often validator 1 (7%), 10 (7%), 11 (7%), 42 (7%), 45 (7%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.46 | 1.85 | 2.24 | 2.51 |
| Cores that the host used in programs | 0.78 | 1.60 | 2.01 | 2.28 |
| Cores that it used in the kernel | 0.43 | 0.91 | 0.96 | 1.05 |
| Cores stolen by other guests | 0.02 | 0.28 | 0.66 | 2.60 |
| Idle cores | 0.18 | 1.13 | 1.55 | 1.79 |
| % of the time that some thread waited for a core | 25 | 34 | 41 | 54 |
| % of the time that some thread waited for a disk | 0.96 | 1.54 | 2.17 | 4.63 |
| % of the time that the disk was busy | 3.20 | 5.36 | 7.64 | 17 |
| Writes to the disk a second | 66 | 188 | 196 | 199 |
| MB/s to the disk | 14 | 31 | 32 | 38 |
| MB/s to validators | 0.82 | 16 | 22 | 27 |
| MB/s to clients | 0.00 | 1.11 | 1.81 | 2.23 |
| Fixed work, ms | 55 | 79 | 101 | 165 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (70%), distance (11%), waiting for others (8%), its own computing (7%), more work (3%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 17 | us-west | 98% | 2792 | a robbed host (100%) | computing: precommits, and their queues (80%) | 79 | 2.32 | 0.65 | 0.05 |
| 25 | europe | 80% | 460 | a robbed host (94%) | computing: precommits, and their queues (48%) | 165 | 2.36 | 0.61 | 0.21 |
| 16 | us-west | 59% | 21568 | a robbed host (100%) | computing: precommits, and their queues (100%) | 94 | 1.46 | 2.60 | 0.00 |
| 55 | singapore | 49% | 151 | a robbed host (95%) | sending: the block (35%) | 115 | 2.51 | 0.41 | 0.60 |
| 9 | us-east | 34% | 130 | a robbed host (100%) | waiting: for its book to reach the block before (50%) | 76 | 2.24 | 0.70 | 0.71 |
| 46 | tokyo | 24% | 57 | more work (60%) | waiting: for its book to reach the block before (40%) | 83 | 2.32 | 0.36 | 0.65 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 421 | 90 | 1 | 0 | 4123 | 2010 | 876 | 882 | 136 | 1300 | 1391 | 1802 | 1943 | 2267 |
| 428 | 99 | 2 | 27 | 2625 | 1246 | 571 | 574 | 142 | 770 | 823 | 1057 | 1260 | 1419 |
| 425 | 95 | 1 | 21 | 2519 | 1115 | 450 | 453 | 133 | 799 | 866 | 1174 | 1254 | 1451 |
| 410 | 81 | 1 | 9 | 2227 | 867 | 911 | 919 | 129 | 541 | 584 | 1119 | 1235 | 1381 |
| 429 | 99 | 0 | 36 | 1002 | -554 | 993 | 1151 | 183 | 895 | 978 | 1358 | 1480 | 1606 |

