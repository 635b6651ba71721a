# Where the time went in 0.3.0: crash-day

60 validators, scale 1, seed 8007. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 54 to 175 (median 80) ms
  round trips: 1 to 233 (median 102) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

18458 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.6 | 0.0 | 2.7 | 0.0 |
| To the validator | it is admitted | 8.9 | 1.0 | 95 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 88 | 0.0 |
| Gossip | the proposer has verified it | 78 | 55 | 132 | 73 |
| Waiting for a cut | the cut of its block | 132 | 114 | 175 | 114 |
| Match | the proposer has matched it | 64 | 0.9 | 88 | 0.9 |
| Waiting for the block before | it is proposed | 15 | 0.0 | 11 | 0.0 |
| Words and proposal | a quorum has prevoted | 113 | 78 | 129 | 78 |
| Prevotes | a quorum has precommitted | 81 | 79 | 82 | 79 |
| Precommits | the client's validator has a quorum's | 72 | 69 | 224 | 75 |
| Commit | that has stored the block | 3.8 | 0.0 | 36 | 0.0 |
| Delivery and proof | the client holds the fill | 8.9 | 1.0 | 70 | 1.0 |
| **All** |  | 600 | 398 | 1133 | 421 |

Typical is the mean of the middle tenth. The p99 is 893. The slowest 1% lost most in: Precommits (41%), Waiting for a cut (18%), Match (15%), Waiting for a batch (12%). They heard from validators 33 (56%), 27 (8%), 2 (5%), and were sent in seconds 39 (15%), 23 (10%), 38 (9%).

### A block

70 blocks, of which 0 needed more than one round. They came 280 apart (p99 355), and were proposed 79 after their cuts (p99 133).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 59 | 97 | 121 | 153 | 340 | 151 |  |
| Has the cut | 60 | 53 | 78 | 109 | 147 | 93 | 75 |
| Has its book at the block before | 58 | 53 | 78 | 110 | 193 | 94 |  |
| Has the cut's batches | 58 | 75 | 95 | 123 | 309 | 174 |  |
| Has matched | 58 | 128 | 156 | 189 | 415 | 210 |  |
| Has saved the match | 57 | 138 | 166 | 201 | 441 | 216 | 76 |
| Has the block | 59 | 160 | 183 | 215 | 502 | 266 |  |
| Stops holding it | 58 | 161 | 188 | 216 | 306 | 269 |  |
| Has checked it | 58 | 162 | 188 | 217 | 323 | 269 |  |
| Has prevoted | 58 | 164 | 193 | 220 | 331 | 272 | 76 |
| Has a quorum's prevotes | 59 | 256 | 266 | 286 | 367 | 359 |  |
| Has precommitted | 59 | 261 | 271 | 291 | 393 | 361 | 152 |
| Has a quorum's precommits | 60 | 343 | 350 | 373 | 717 | 443 |  |
| Has committed | 60 | 347 | 355 | 378 | 773 | 445 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 350 from its cut: 18% computing, 56% sending, 5% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 56 | 16% | 1.2 | 78 |
| waiting: for its book to reach the block before | 1.6 | 0% | 1.8 | 5.7 |
| waiting: for the cut's batches | 13 | 4% | 1.8 | 14 |
| computing: the match | 54 | 15% | 2.3 | 57 |
| on disk: batches and outcomes | 9.2 | 3% | 2.2 | 9.6 |
| waiting: for the proposer | 3.4 | 1% | 1.3 | 1.8 |
| sending: the block | 21 | 6% | 1.4 | 19 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.6 | 1% | 2.0 | 5.8 |
| computing: the check | 0.4 | 0% |  | 0.3 |
| on disk: before the prevote | 2.3 | 1% | 1.8 | 2.7 |
| waiting: for others to prevote | 34 | 10% | 1.0 | 9.4 |
| sending: prevotes | 59 | 17% | 1.1 | 48 |
| computing: prevotes, and their queues | 3.9 | 1% | 1.3 | 4.9 |
| on disk: before the precommit | 4.0 | 1% | 1.5 | 4.8 |
| waiting: for others to precommit | 16 | 4% | 1.1 | 19 |
| sending: precommits | 61 | 18% | 1.4 | 68 |
| computing: precommits, and their queues | 4.1 | 1% | 1.7 | 6.2 |
| on disk: the block | 3.6 | 1% | 1.8 | 5.7 |

That last prevoter was most often validator 17 (6%), 18 (6%), 26 (6%), 13 (4%), 50 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.11 | 1.43 | 1.64 | 2.08 |
| Cores that the host used in programs | 0.91 | 1.23 | 1.46 | 1.89 |
| Cores that it used in the kernel | 0.63 | 0.81 | 0.89 | 1.11 |
| Cores stolen by other guests | 0.01 | 0.21 | 1.16 | 1.92 |
| Idle cores | 0.30 | 1.66 | 1.94 | 2.22 |
| % of the time that some thread waited for a core | 23 | 30 | 43 | 51 |
| % of the time that some thread waited for a disk | 0.62 | 1.36 | 3.40 | 5.87 |
| % of the time that the disk was busy | 2.54 | 4.80 | 11 | 18 |
| Writes to the disk a second | 142 | 230 | 253 | 260 |
| MB/s to the disk | 10 | 20 | 29 | 30 |
| MB/s to validators | 0.61 | 7.99 | 15 | 52 |
| MB/s to clients | 0.00 | 0.29 | 0.55 | 1.50 |
| Fixed work, ms | 54 | 80 | 100 | 175 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (62%), distance (32%), waiting for others (3%), its own computing (2%), more work (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 33 | europe | 91% | 400 | a robbed host (100%) | computing: precommits, and their queues (80%) | 175 | 1.80 | 1.48 | 0.23 |
| 53 | singapore | 77% | 73 | a robbed host (80%) | sending: the block (35%) | 113 | 1.55 | 1.92 | 0.08 |
| 16 | us-west | 66% | 134 | a robbed host (100%) | sending: the block (39%) | 82 | 1.55 | 1.78 | 0.00 |
| 38 | tokyo | 54% | 78 | a robbed host (76%) | sending: the block (32%) | 100 | 1.50 | 1.91 | 0.03 |
| 25 | europe | 30% | 40 | distance (52%) | computing: the match (33%) | 100 | 1.87 | 0.44 | 0.30 |
| 48 | singapore | 27% | 40 | distance (53%) | sending: the cut (63%) | 68 | 1.39 | 1.01 | 0.39 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 224 | 38 | 0 | 48 | 355 | -73 | 109 | 123 | 100 | 153 | 160 | 272 | 361 | 445 |
| 211 | 34 | 0 | 44 | 342 | 26 | 56 | 59 | 81 | 150 | 163 | 169 | 238 | 319 |
| 212 | 34 | 0 | 34 | 335 | -23 | 79 | 80 | 89 | 166 | 175 | 193 | 281 | 371 |
| 218 | 36 | 0 | 59 | 329 | -31 | 80 | 88 | 115 | 171 | 179 | 213 | 299 | 378 |
| 186 | 27 | 0 | 29 | 323 | -31 | 67 | 79 | 89 | 156 | 166 | 178 | 269 | 356 |

## From 40 to 70 s

### A crossing order

153851 filled and were traced, and 4 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.9 | 0.0 | 4.6 | 0.0 |
| To the validator | it is admitted | 26 | 1.0 | 374 | 1.0 |
| Waiting for a batch | it is sealed | 24 | 0.0 | 52 | 0.0 |
| Gossip | the proposer has verified it | 95 | 55 | 95 | 59 |
| Waiting for a cut | the cut of its block | 256 | 133 | 1169 | 131 |
| Match | the proposer has matched it | 248 | 1.9 | 406 | 3.3 |
| Waiting for the block before | it is proposed | 182 | 0.0 | 87 | 0.0 |
| Words and proposal | a quorum has prevoted | 261 | 96 | 411 | 92 |
| Prevotes | a quorum has precommitted | 113 | 99 | 107 | 93 |
| Precommits | the client's validator has a quorum's | 97 | 67 | 173 | 66 |
| Commit | that has stored the block | 21 | 0.0 | 61 | 0.0 |
| Delivery and proof | the client holds the fill | 39 | 1.0 | 311 | 1.0 |
| **All** |  | 1366 | 454 | 3250 | 447 |

Typical is the mean of the middle tenth. The p99 is 2839. The slowest 1% lost most in: Waiting for a cut (65%), To the validator (16%), Delivery and proof (14%), Precommits (3%). They heard from validators 16 (8%), 15 (6%), 35 (5%), and were sent in seconds 54 (47%), 66 (12%), 56 (9%).

### A block

57 blocks, of which 3 needed more than one round. They came 427 apart (p99 1630), and were proposed 321 after their cuts (p99 920).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 119 | 175 | 290 | 899 | 398 |  |
| Has the cut | 60 | 70 | 89 | 117 | 276 | 132 | 80 |
| Has its book at the block before | 56 | 79 | 115 | 171 | 803 | 515 |  |
| Has the cut's batches | 56 | 92 | 132 | 268 | 947 | 538 |  |
| Has matched | 55 | 258 | 344 | 554 | 1404 | 884 |  |
| Has saved the match | 55 | 279 | 366 | 571 | 1431 | 1030 | 82 |
| Has the block | 58 | 478 | 537 | 629 | 1470 | 1071 |  |
| Stops holding it | 55 | 499 | 560 | 591 | 723 | 1079 |  |
| Has checked it | 55 | 500 | 560 | 593 | 933 | 1079 |  |
| Has prevoted | 55 | 501 | 566 | 596 | 950 | 1085 | 82 |
| Has a quorum's prevotes | 56 | 633 | 655 | 679 | 957 | 1190 |  |
| Has precommitted | 56 | 637 | 669 | 691 | 1003 | 1199 | 168 |
| Has a quorum's precommits | 60 | 736 | 744 | 767 | 2861 | 1312 |  |
| Has committed | 60 | 751 | 769 | 795 | 3215 | 1326 | 252 |

### What held a validator up

The first 90% to commit a block took a mean of 789 from its cut: 26% computing, 36% sending, 6% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 66 | 8% | 1.7 | 83 |
| waiting: for its book to reach the block before | 26 | 3% | 2.3 | 42 |
| waiting: for the cut's batches | 24 | 3% | 2.2 | 25 |
| computing: the match | 184 | 23% | 2.5 | 220 |
| on disk: batches and outcomes | 18 | 2% | 2.5 | 24 |
| waiting: for the proposer | 103 | 13% | 1.6 | 68 |
| sending: the block | 86 | 11% | 2.0 | 91 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 19 | 2% | 2.3 | 29 |
| computing: the check | 4.7 | 1% | 2.6 | 5.2 |
| on disk: before the prevote | 3.6 | 0% | 2.0 | 5.8 |
| waiting: for others to prevote | 60 | 8% | 1.7 | 6.0 |
| sending: prevotes | 58 | 7% | 1.8 | 44 |
| computing: prevotes, and their queues | 11 | 1% | 2.1 | 11 |
| on disk: before the precommit | 6.1 | 1% | 2.0 | 5.4 |
| waiting: for others to precommit | 23 | 3% | 1.7 | 39 |
| sending: precommits | 72 | 9% | 1.8 | 79 |
| computing: precommits, and their queues | 8.4 | 1% | 2.1 | 11 |
| on disk: the block | 16 | 2% | 2.1 | 21 |

That last prevoter was most often validator 2 (9%), 25 (7%), 35 (7%), 4 (5%), 10 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.53 | 1.97 | 2.16 | 2.55 |
| Cores that the host used in programs | 1.19 | 1.67 | 1.87 | 2.31 |
| Cores that it used in the kernel | 0.72 | 0.93 | 1.01 | 1.11 |
| Cores stolen by other guests | 0.02 | 0.35 | 0.80 | 1.63 |
| Idle cores | 0.23 | 0.97 | 1.42 | 1.67 |
| % of the time that some thread waited for a core | 25 | 35 | 41 | 48 |
| % of the time that some thread waited for a disk | 1.50 | 2.29 | 2.98 | 7.04 |
| % of the time that the disk was busy | 4.40 | 7.23 | 10 | 13 |
| Writes to the disk a second | 98 | 240 | 259 | 284 |
| MB/s to the disk | 19 | 47 | 54 | 63 |
| MB/s to validators | 1.41 | 14 | 21 | 43 |
| MB/s to clients | 0.02 | 0.75 | 1.54 | 4.46 |
| Fixed work, ms | 54 | 80 | 100 | 175 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (75%), more work (9%), distance (5%), waiting for others (4%), its own computing (4%), a slower host (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 39 | tokyo | 65% | 457 | a robbed host (100%) | computing: precommits, and their queues (46%) | 97 | 2.11 | 1.04 | 0.18 |
| 23 | us-west | 61% | 3077 | a robbed host (100%) | computing: precommits, and their queues (89%) | 67 | 1.69 | 1.63 | 0.42 |
| 33 | europe | 61% | 1870 | a robbed host (97%) | computing: precommits, and their queues (89%) | 175 | 2.00 | 1.31 | 0.02 |
| 17 | us-west | 53% | 651 | a robbed host (100%) | computing: precommits, and their queues (53%) | 65 | 1.98 | 1.22 | 0.96 |
| 18 | us-west | 53% | 433 | more work (100%) | computing: precommits, and their queues (47%) | 86 | 2.55 | 0.28 | 0.82 |
| 27 | europe | 40% | 444 | a robbed host (100%) | waiting: for its book to reach the block before (35%) | 71 | 2.25 | 0.72 | 1.23 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 278 | 64 | 2 | 31 | 1630 | 450 | 382 | 401 | 136 | 673 | 712 | 983 | 1057 | 1211 |
| 265 | 55 | 1 | 2 | 1531 | 292 | 457 | 459 | 104 | 693 | 748 | 969 | 1083 | 1288 |
| 262 | 53 | 1 | 31 | 1179 | 349 | 258 | 259 | 138 | 449 | 497 | 612 | 709 | 850 |
| 284 | 68 | 0 | 58 | 1160 | -72 | 821 | 847 | 133 | 385 | 413 | 1024 | 1128 | 1251 |
| 279 | 65 | 0 | 42 | 1072 | -162 | 806 | 808 | 157 | 548 | 583 | 1010 | 1128 | 1261 |

## From 70 to 100 s

### A crossing order

161072 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.6 | 0.0 | 1.7 | 0.0 |
| To the validator | it is admitted | 14 | 1.1 | 309 | 1.0 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 29 | 0.0 |
| Gossip | the proposer has verified it | 92 | 57 | 104 | 60 |
| Waiting for a cut | the cut of its block | 261 | 144 | 1134 | 147 |
| Match | the proposer has matched it | 179 | 1.4 | 496 | 3.5 |
| Waiting for the block before | it is proposed | 80 | 0.0 | 28 | 0.0 |
| Words and proposal | a quorum has prevoted | 181 | 107 | 262 | 109 |
| Prevotes | a quorum has precommitted | 113 | 111 | 109 | 110 |
| Precommits | the client's validator has a quorum's | 88 | 69 | 118 | 69 |
| Commit | that has stored the block | 11 | 0.0 | 37 | 0.0 |
| Delivery and proof | the client holds the fill | 21 | 1.1 | 1321 | 3.3 |
| **All** |  | 1063 | 491 | 3947 | 502 |

Typical is the mean of the middle tenth. The p99 is 3086. The slowest 1% lost most in: Delivery and proof (70%), Waiting for a cut (18%), To the validator (10%), Commit (1%). They heard from validators 15 (10%), 2 (6%), 13 (6%), and were sent in seconds 99 (38%), 98 (33%), 74 (14%).

### A block

60 blocks, of which 2 needed more than one round. They came 408 apart (p99 1929), and were proposed 230 after their cuts (p99 1109).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 48 | 110 | 180 | 223 | 474 | 372 |  |
| Has the cut | 51 | 66 | 108 | 112 | 209 | 153 | 108 |
| Has its book at the block before | 47 | 73 | 116 | 119 | 489 | 890 |  |
| Has the cut's batches | 47 | 84 | 133 | 153 | 520 | 897 |  |
| Has matched | 47 | 216 | 344 | 389 | 852 | 1085 |  |
| Has saved the match | 47 | 228 | 367 | 421 | 903 | 1096 | 109 |
| Has the block | 49 | 340 | 401 | 428 | 10998 | 1290 |  |
| Stops holding it | 48 | 349 | 411 | 432 | 562 | 1307 |  |
| Has checked it | 48 | 349 | 413 | 480 | 682 | 1317 |  |
| Has prevoted | 48 | 352 | 416 | 482 | 678 | 1326 | 110 |
| Has a quorum's prevotes | 48 | 496 | 527 | 549 | 684 | 1418 |  |
| Has precommitted | 48 | 500 | 531 | 559 | 745 | 1424 | 218 |
| Has a quorum's precommits | 51 | 620 | 646 | 656 | 11359 | 1540 |  |
| Has committed | 51 | 626 | 653 | 682 | 11780 | 1557 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 718 from its cut: 25% computing, 39% sending, 5% on disk and 31% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 62 | 9% | 1.5 | 85 |
| waiting: for its book to reach the block before | 16 | 2% | 2.2 | 56 |
| waiting: for the cut's batches | 15 | 2% | 2.1 | 18 |
| computing: the match | 160 | 22% | 2.5 | 190 |
| on disk: batches and outcomes | 16 | 2% | 2.6 | 19 |
| waiting: for the proposer | 91 | 13% | 1.5 | 47 |
| sending: the block | 63 | 9% | 1.8 | 68 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 1% | 2.2 | 14 |
| computing: the check | 4.9 | 1% | 2.5 | 5.7 |
| on disk: before the prevote | 2.9 | 0% | 1.9 | 3.7 |
| waiting: for others to prevote | 66 | 9% | 1.5 | 1.7 |
| sending: prevotes | 73 | 10% | 1.6 | 51 |
| computing: prevotes, and their queues | 9.3 | 1% | 1.9 | 13 |
| on disk: before the precommit | 5.1 | 1% | 1.9 | 7.6 |
| waiting: for others to precommit | 23 | 3% | 1.6 | 38 |
| sending: precommits | 83 | 12% | 1.8 | 99 |
| computing: precommits, and their queues | 6.1 | 1% | 2.1 | 7.1 |
| on disk: the block | 11 | 2% | 2.1 | 14 |

That last prevoter was most often validator 57 (8%), 11 (7%), 35 (7%), 56 (7%), 2 (5%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.39 | 1.81 | 2.23 | 2.64 |
| Cores that the host used in programs | 0.96 | 1.62 | 1.90 | 2.39 |
| Cores that it used in the kernel | 0.60 | 0.79 | 0.91 | 1.02 |
| Cores stolen by other guests | 0.02 | 0.24 | 0.80 | 2.16 |
| Idle cores | 0.16 | 1.24 | 1.60 | 1.93 |
| % of the time that some thread waited for a core | 22 | 33 | 40 | 53 |
| % of the time that some thread waited for a disk | 1.19 | 1.78 | 3.08 | 5.35 |
| % of the time that the disk was busy | 3.30 | 6.07 | 9.91 | 17 |
| Writes to the disk a second | 72 | 223 | 242 | 266 |
| MB/s to the disk | 19 | 35 | 46 | 58 |
| MB/s to validators | 0.62 | 12 | 19 | 27 |
| MB/s to clients | 0.00 | 0.84 | 1.62 | 2.29 |
| Fixed work, ms | 56 | 80 | 100 | 146 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (74%), distance (14%), more work (10%), its own computing (1%), waiting for others (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 17 | us-west | 100% | 11137 | a robbed host (100%) | computing: precommits, and their queues (98%) | 65 | 1.60 | 2.16 | 0.02 |
| 23 | us-west | 100% | 9005 | a robbed host (100%) | computing: precommits, and their queues (100%) | 67 | 1.69 | 2.14 | 0.00 |
| 58 | singapore | 53% | 308 | a robbed host (84%) | computing: precommits, and their queues (28%) | 70 | 2.23 | 0.80 | 0.45 |
| 51 | singapore | 47% | 412 | a robbed host (86%) | computing: precommits, and their queues (32%) | 94 | 2.08 | 1.06 | 0.26 |
| 18 | us-west | 38% | 356 | more work (100%) | computing: precommits, and their queues (35%) | 86 | 2.64 | 0.22 | 0.28 |
| 6 | us-east | 32% | 197 | a robbed host (95%) | sending: the block (37%) | 90 | 2.09 | 0.84 | 0.72 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 346 | 99 | 1 | 48 | 1929 | 1084 | 298 | 304 | 116 | 551 | 579 | 617 | 714 | 892 |
| 290 | 73 | 1 | 24 | 1295 | 244 | 285 | 289 | 130 | 641 | 697 | 833 | 932 | 1083 |
| 288 | 71 | 0 | 35 | 1266 | -254 | 1106 | 1109 | 131 | 524 | 543 | 1326 | 1424 | 1557 |
| 294 | 76 | 0 | 27 | 1246 | 186 | 614 | 615 | 143 | 502 | 532 | 831 | 965 | 1098 |
| 287 | 70 | 0 | 45 | 811 | -285 | 424 | 435 | 168 | 801 | 861 | 889 | 994 | 1126 |

## From 110 to 170 s

### A crossing order

54991 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.4 | 0.0 | 1.4 | 0.0 |
| To the validator | it is admitted | 11 | 1.8 | 36 | 1.9 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 32 | 0.0 |
| Gossip | the proposer has verified it | 83 | 55 | 125 | 60 |
| Waiting for a cut | the cut of its block | 151 | 118 | 428 | 121 |
| Match | the proposer has matched it | 92 | 1.0 | 216 | 1.6 |
| Waiting for the block before | it is proposed | 25 | 0.0 | 7.0 | 0.0 |
| Words and proposal | a quorum has prevoted | 125 | 81 | 138 | 86 |
| Prevotes | a quorum has precommitted | 90 | 83 | 90 | 87 |
| Precommits | the client's validator has a quorum's | 75 | 69 | 132 | 70 |
| Commit | that has stored the block | 4.1 | 0.0 | 18 | 0.0 |
| Delivery and proof | the client holds the fill | 9.5 | 1.8 | 28 | 1.9 |
| **All** |  | 688 | 411 | 1252 | 428 |

Typical is the mean of the middle tenth. The p99 is 1149. The slowest 1% lost most in: Waiting for a cut (65%), Match (15%), Precommits (9%), To the validator (3%). They heard from validators 43 (9%), 13 (7%), 20 (7%), and were sent in seconds 168 (23%), 124 (21%), 167 (18%).

### A block

187 blocks, of which 0 needed more than one round. They came 305 apart (p99 735), and were proposed 109 after their cuts (p99 273).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 51 | 101 | 139 | 160 | 273 | 216 |  |
| Has the cut | 60 | 55 | 79 | 111 | 155 | 106 | 75 |
| Has its book at the block before | 52 | 56 | 93 | 112 | 141 | 135 |  |
| Has the cut's batches | 52 | 79 | 115 | 126 | 236 | 150 |  |
| Has matched | 52 | 153 | 188 | 219 | 381 | 268 |  |
| Has saved the match | 52 | 164 | 202 | 238 | 411 | 284 | 76 |
| Has the block | 58 | 201 | 227 | 271 | 34797 | 390 |  |
| Stops holding it | 57 | 207 | 233 | 259 | 336 | 393 |  |
| Has checked it | 57 | 207 | 233 | 261 | 356 | 393 |  |
| Has prevoted | 57 | 209 | 235 | 265 | 365 | 395 | 77 |
| Has a quorum's prevotes | 58 | 307 | 318 | 337 | 405 | 509 |  |
| Has precommitted | 58 | 312 | 324 | 344 | 418 | 511 | 152 |
| Has a quorum's precommits | 60 | 398 | 408 | 431 | 35280 | 627 |  |
| Has committed | 60 | 403 | 415 | 437 | 35355 | 633 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 454 from its cut: 27% computing, 49% sending, 5% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 13% | 1.4 | 89 |
| waiting: for its book to reach the block before | 2.2 | 0% | 2.0 | 2.6 |
| waiting: for the cut's batches | 13 | 3% | 1.9 | 13 |
| computing: the match | 70 | 16% | 2.3 | 70 |
| on disk: batches and outcomes | 11 | 2% | 2.3 | 11 |
| waiting: for the proposer | 15 | 3% | 1.7 | 9.2 |
| sending: the block | 37 | 8% | 1.8 | 41 |
| waiting: for the block before to commit | 0.2 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 5.6 | 1% | 2.3 | 6.8 |
| computing: the check | 1.3 | 0% | 2.5 | 0.6 |
| on disk: before the prevote | 2.4 | 1% | 1.9 | 2.5 |
| waiting: for others to prevote | 35 | 8% | 1.2 | 6.2 |
| sending: prevotes | 60 | 13% | 1.4 | 46 |
| computing: prevotes, and their queues | 5.8 | 1% | 1.7 | 5.5 |
| on disk: before the precommit | 4.8 | 1% | 1.7 | 4.8 |
| waiting: for others to precommit | 18 | 4% | 1.4 | 31 |
| sending: precommits | 65 | 14% | 1.7 | 76 |
| computing: precommits, and their queues | 43 | 10% | 2.8 | 6.8 |
| on disk: the block | 4.4 | 1% | 2.0 | 4.5 |

That last prevoter was most often validator 24 (5%), 20 (4%), 19 (4%), 48 (3%), 4 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.24 | 1.62 | 2.15 | 2.75 |
| Cores that the host used in programs | 0.92 | 1.46 | 1.96 | 2.54 |
| Cores that it used in the kernel | 0.58 | 0.87 | 0.94 | 1.00 |
| Cores stolen by other guests | 0.04 | 0.30 | 0.78 | 2.27 |
| Idle cores | 0.22 | 1.24 | 1.57 | 2.02 |
| % of the time that some thread waited for a core | 23 | 34 | 40 | 54 |
| % of the time that some thread waited for a disk | 1.07 | 1.65 | 2.85 | 4.71 |
| % of the time that the disk was busy | 3.75 | 5.95 | 7.90 | 17 |
| Writes to the disk a second | 91 | 235 | 244 | 264 |
| MB/s to the disk | 15 | 23 | 40 | 48 |
| MB/s to validators | 0.10 | 11 | 16 | 28 |
| MB/s to clients | 0.00 | 0.34 | 0.49 | 0.79 |
| Fixed work, ms | 54 | 80 | 100 | 175 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (39%), a fault (27%), distance (23%), more work (4%), waiting for others (4%), its own computing (3%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 33 | europe | 100% | 34985 | a robbed host (70%) | computing: precommits, and their queues (100%) | 175 | 2.08 | 1.21 | 0.00 |
| 43 | tokyo | 75% | 1670 | a robbed host (99%) | computing: precommits, and their queues (87%) | 61 | 1.49 | 2.27 | 0.07 |
| 50 | singapore | 45% | 3064 | a fault (64%) | computing: precommits, and their queues (64%) | 74 | 2.44 | 0.18 | 0.00 |
| 22 | us-west | 39% | 6055 | a fault (78%) | computing: precommits, and their queues (81%) | 97 | 2.69 | 0.19 | 0.00 |
| 40 | tokyo | 37% | 6036 | a fault (80%) | computing: precommits, and their queues (80%) | 105 | 2.75 | 0.15 | 0.00 |
| 19 | us-west | 25% | 4974 | a fault (89%) | computing: precommits, and their queues (87%) | 98 | 2.54 | 0.11 | 0.00 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 408 | 124 | 0 | 20 | 753 | 186 | 265 | 273 | 100 | 215 | 234 | 395 | 485 | 573 |
| 550 | 168 | 0 | 53 | 735 | -21 | 436 | 443 | 119 | 195 | 205 | 594 | 678 | 761 |
| 536 | 163 | 0 | 17 | 680 | 163 | 238 | 239 | 81 | 178 | 198 | 358 | 439 | 521 |
| 542 | 165 | 0 | 14 | 507 | 65 | 186 | 187 | 98 | 171 | 183 | 286 | 364 | 448 |
| 391 | 118 | 0 | 25 | 454 | -86 | 184 | 193 | 126 | 214 | 232 | 336 | 452 | 552 |

