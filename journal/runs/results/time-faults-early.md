# Where the time went: the faults, early

60 validators, scale 1, seed 6401. Times are in ms.

  commit 10e3d1e0
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 43 to 93 (median 64) ms
  round trips: 1 to 238 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 60 s

### A crossing order

41582 filled and were traced, and 464 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 9.7 | 1.0 | 57 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 30 | 0.0 |
| Gossip | the proposer has verified it | 68 | 57 | 91 | 58 |
| Waiting for a cut | the cut of its block | 140 | 114 | 412 | 126 |
| Match | the proposer has matched it | 69 | 0.9 | 101 | 0.6 |
| Waiting for the block before | it is proposed | 22 | 0.0 | 23 | 0.0 |
| Words and proposal | a quorum has prevoted | 109 | 78 | 225 | 82 |
| Prevotes | a quorum has precommitted | 80 | 79 | 104 | 93 |
| Precommits | the client's validator has a quorum's | 73 | 70 | 92 | 79 |
| Commit | that has stored the block | 5.1 | 0.0 | 11 | 0.0 |
| Delivery and proof | the client holds the fill | 5.9 | 1.0 | 11 | 1.0 |
| **All** |  | 603 | 401 | 1156 | 441 |

Typical is the mean of the middle tenth. The p99 is 858. The slowest 1% lost most in: Waiting for a cut (76%), To the validator (8%), Precommits (5%), Gossip (4%). They heard from validators 33 (13%), 43 (8%), 53 (5%), and were sent in seconds 59 (44%), 15 (15%), 31 (4%).

### A block

155 blocks, of which 0 needed more than one round. They came 282 apart (p99 410), and were proposed 86 after their cuts (p99 181).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 85 | 98 | 133 | 262 | 147 |  |
| Has the cut | 60 | 53 | 77 | 109 | 119 | 105 | 75 |
| Has its book at the block before | 60 | 54 | 78 | 110 | 157 | 105 |  |
| Has the cut's batches | 60 | 69 | 89 | 121 | 247 | 110 |  |
| Has matched | 60 | 131 | 154 | 196 | 391 | 182 |  |
| Has saved the match | 60 | 144 | 166 | 216 | 423 | 199 | 76 |
| Has the block | 59 | 166 | 183 | 216 | 290 | 297 |  |
| Stops holding it | 59 | 171 | 191 | 216 | 283 | 299 |  |
| Has checked it | 59 | 171 | 191 | 219 | 292 | 299 |  |
| Has prevoted | 59 | 174 | 195 | 221 | 301 | 300 | 76 |
| Has a quorum's prevotes | 60 | 260 | 271 | 288 | 360 | 377 |  |
| Has precommitted | 60 | 264 | 276 | 292 | 372 | 379 | 152 |
| Has a quorum's precommits | 60 | 345 | 356 | 371 | 395 | 462 |  |
| Has committed | 60 | 350 | 360 | 377 | 416 | 476 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 357 from its cut: 18% computing, 56% sending, 6% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 15% | 1.3 | 77 |
| waiting: for its book to reach the block before | 1.6 | 0% | 2.1 | 2.8 |
| waiting: for the cut's batches | 11 | 3% | 1.8 | 14 |
| computing: the match | 58 | 16% | 2.4 | 60 |
| on disk: batches and outcomes | 12 | 3% | 2.3 | 13 |
| waiting: for the proposer | 7.0 | 2% | 1.2 | 1.7 |
| sending: the block | 24 | 7% | 1.2 | 27 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.3 | 1% | 2.0 | 3.7 |
| computing: the check | 0.4 | 0% |  | 0.3 |
| on disk: before the prevote | 2.1 | 1% | 1.9 | 2.3 |
| waiting: for others to prevote | 34 | 9% | 1.1 | 9.9 |
| sending: prevotes | 59 | 17% | 1.2 | 51 |
| computing: prevotes, and their queues | 3.6 | 1% | 1.5 | 3.4 |
| on disk: before the precommit | 3.8 | 1% | 1.6 | 3.8 |
| waiting: for others to precommit | 13 | 4% | 1.2 | 16 |
| sending: precommits | 61 | 17% | 1.4 | 70 |
| computing: precommits, and their queues | 3.4 | 1% | 1.8 | 3.5 |
| on disk: the block | 4.5 | 1% | 2.0 | 4.7 |

That last prevoter was most often validator 42 (4%), 55 (4%), 57 (4%), 58 (3%), 6 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.25 | 1.52 | 1.83 | 2.26 |
| Cores that the host used in programs | 1.02 | 1.25 | 1.58 | 2.02 |
| Cores that it used in the kernel | 0.78 | 0.93 | 1.10 | 1.36 |
| Cores stolen by other guests | 0.01 | 0.12 | 0.45 | 0.99 |
| Idle cores | 0.53 | 1.63 | 1.99 | 2.08 |
| % of the time that some thread waited for a core | 23 | 32 | 42 | 47 |
| % of the time that some thread waited for a disk | 0.92 | 1.45 | 2.38 | 3.73 |
| % of the time that the disk was busy | 3.14 | 5.78 | 8.48 | 13 |
| Writes to the disk a second | 227 | 254 | 263 | 267 |
| MB/s to the disk | 20 | 28 | 32 | 34 |
| MB/s to validators | 3.29 | 6.48 | 12 | 40 |
| MB/s to clients | 0.11 | 0.17 | 0.40 | 1.34 |
| Fixed work, ms | 43 | 63 | 80 | 93 |

### Why the last were last

The last tenth to commit a block were late for: distance (63%), a robbed host (16%), its own computing (6%), more work (6%), waiting for others (5%), a slower host (4%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 28 | europe | 41% | 42 | a robbed host (60%) | sending: the cut (35%) | 67 | 1.72 | 0.76 | 0.18 |
| 33 | europe | 40% | 43 | more work (52%) | computing: the match (27%) | 59 | 2.26 | 0.19 | 0.25 |
| 41 | tokyo | 32% | 37 | distance (51%) | sending: the cut (39%) | 77 | 1.83 | 0.99 | 0.17 |
| 11 | us-east | 30% | 46 | a robbed host (66%) | sending: the cut (38%) | 53 | 1.71 | 0.96 | 0.14 |
| 57 | singapore | 30% | 31 | distance (70%) | sending: the cut (74%) | 80 | 1.57 | 0.49 | 0.16 |
| 40 | tokyo | 28% | 34 | distance (58%) | sending: the cut (47%) | 61 | 1.86 | 0.43 | 0.24 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 143 | 15 | 0 | 55 | 505 | -42 | 223 | 263 | 102 | 163 | 176 | 375 | 464 | 549 |
| 204 | 32 | 0 | 25 | 410 | 29 | 102 | 104 | 87 | 171 | 183 | 215 | 296 | 384 |
| 296 | 59 | 0 | 55 | 406 | -38 | 168 | 169 | 104 | 164 | 180 | 297 | 379 | 461 |
| 257 | 48 | 0 | 27 | 372 | 12 | 68 | 69 | 86 | 181 | 193 | 199 | 279 | 365 |
| 202 | 32 | 0 | 48 | 372 | -50 | 147 | 148 | 96 | 163 | 174 | 257 | 348 | 434 |

## From 60 to 100 s

### A crossing order

37448 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.5 | 0.0 | 3.1 | 0.0 |
| To the validator | it is admitted | 9.2 | 1.0 | 18 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 21 | 0.0 |
| Gossip | the proposer has verified it | 66 | 56 | 134 | 63 |
| Waiting for a cut | the cut of its block | 207 | 145 | 597 | 141 |
| Match | the proposer has matched it | 80 | 1.2 | 169 | 1.7 |
| Waiting for the block before | it is proposed | 63 | 0.0 | 14 | 0.0 |
| Words and proposal | a quorum has prevoted | 178 | 106 | 224 | 91 |
| Prevotes | a quorum has precommitted | 132 | 110 | 137 | 108 |
| Precommits | the client's validator has a quorum's | 84 | 70 | 89 | 91 |
| Commit | that has stored the block | 4.2 | 0.0 | 6.0 | 0.0 |
| Delivery and proof | the client holds the fill | 6.6 | 1.0 | 38 | 1.0 |
| **All** |  | 851 | 491 | 1449 | 499 |

Typical is the mean of the middle tenth. The p99 is 1324. The slowest 1% lost most in: Waiting for a cut (86%), Delivery and proof (7%), Gossip (3%), To the validator (2%). They heard from validators 43 (14%), 29 (9%), 25 (6%), and were sent in seconds 60 (35%), 61 (34%), 99 (15%).

### A block

95 blocks, of which 3 needed more than one round. They came 405 apart (p99 1017), and were proposed 133 after their cuts (p99 313).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 41 | 83 | 160 | 126 | 160 | 381 |  |
| Has the cut | 41 | 53 | 112 | 108 | 112 | 282 | 108 |
| Has its book at the block before | 41 | 53 | 115 | 108 | 115 | 285 |  |
| Has the cut's batches | 41 | 65 | 151 | 115 | 151 | 319 |  |
| Has matched | 41 | 140 | 263 | 194 | 263 | 603 |  |
| Has saved the match | 41 | 153 | 297 | 217 | 297 | 639 | 109 |
| Has the block | 40 | 212 |  | 256 | 292 |  |  |
| Stops holding it | 41 | 216 | 299 | 261 | 299 | 495 |  |
| Has checked it | 41 | 216 | 301 | 261 | 301 | 510 |  |
| Has prevoted | 41 | 219 | 308 | 262 | 308 | 514 | 109 |
| Has a quorum's prevotes | 41 | 383 | 431 | 423 | 431 | 646 |  |
| Has precommitted | 41 | 386 | 439 | 428 | 439 | 649 | 217 |
| Has a quorum's precommits | 41 | 522 | 566 | 561 | 566 | 775 |  |
| Has committed | 41 | 527 | 583 | 567 | 583 | 797 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 540 from its cut: 16% computing, 48% sending, 5% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 10% | 1.1 | 88 |
| waiting: for its book to reach the block before | 1.0 | 0% | 1.2 | 8.5 |
| waiting: for the cut's batches | 9.1 | 2% | 1.6 | 26 |
| computing: the match | 71 | 13% | 2.5 | 134 |
| on disk: batches and outcomes | 15 | 3% | 2.4 | 22 |
| waiting: for the proposer | 31 | 6% | 1.0 | 7.6 |
| sending: the block | 37 | 7% | 1.3 | 25 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.4 | 1% | 2.1 | 3.3 |
| computing: the check | 0.3 | 0% |  | 4.9 |
| on disk: before the prevote | 1.9 | 0% | 1.9 | 4.8 |
| waiting: for others to prevote | 90 | 17% | 1.0 | 0.0 |
| sending: prevotes | 82 | 15% | 1.1 | 40 |
| computing: prevotes, and their queues | 7.2 | 1% | 1.4 | 7.9 |
| on disk: before the precommit | 3.6 | 1% | 1.6 | 8.0 |
| waiting: for others to precommit | 41 | 8% | 1.3 | 74 |
| sending: precommits | 83 | 15% | 1.4 | 105 |
| computing: precommits, and their queues | 5.7 | 1% | 1.6 | 10 |
| on disk: the block | 4.0 | 1% | 1.9 | 6.8 |

That last prevoter was most often validator 22 (17%), 28 (11%), 11 (8%), 41 (8%), 40 (7%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.12 | 1.32 | 1.62 | 1.76 |
| Cores that the host used in programs | 0.92 | 1.10 | 1.38 | 1.54 |
| Cores that it used in the kernel | 0.63 | 0.76 | 0.87 | 1.05 |
| Cores stolen by other guests | 0.00 | 0.12 | 0.52 | 0.83 |
| Idle cores | 0.97 | 1.94 | 2.29 | 2.37 |
| % of the time that some thread waited for a core | 18 | 25 | 36 | 39 |
| % of the time that some thread waited for a disk | 0.61 | 1.07 | 2.50 | 3.05 |
| % of the time that the disk was busy | 2.56 | 4.25 | 8.74 | 10 |
| Writes to the disk a second | 189 | 197 | 205 | 213 |
| MB/s to the disk | 13 | 15 | 22 | 23 |
| MB/s to validators | 2.75 | 6.21 | 9.91 | 28 |
| MB/s to clients | 0.15 | 0.30 | 0.46 | 1.32 |
| Fixed work, ms | 44 | 64 | 82 | 93 |

### Why the last were last

The last tenth to commit a block were late for: distance (60%), a robbed host (16%), waiting for others (14%), a slower host (5%), more work (3%), its own computing (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 42 | tokyo | 35% | 44 | distance (58%) | sending: the cut (30%) | 85 | 1.53 | 0.15 | 0.19 |
| 28 | europe | 32% | 54 | a robbed host (60%) | computing: the match (33%) | 67 | 1.58 | 0.80 | 0.27 |
| 41 | tokyo | 32% | 46 | a robbed host (50%) | computing: the match (40%) | 77 | 1.59 | 0.70 | 0.22 |
| 40 | tokyo | 26% | 42 | distance (64%) | computing: the match (36%) | 61 | 1.72 | 0.26 | 0.29 |
| 11 | us-east | 24% | 27 | distance (70%) | computing: the match (35%) | 53 | 1.62 | 0.83 | 0.20 |
| 38 | tokyo | 22% | 41 | distance (57%) | sending: the cut (29%) | 69 | 1.45 | 0.03 | 0.20 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 299 | 60 | 3 | 12 | 1017 | 281 | 132 | 133 | 219 | 603 | 639 | 514 | 649 | 797 |
| 301 | 62 | 2 | 19 | 803 | 179 | 261 | 267 | 170 | 334 | 405 | 399 | 540 | 666 |
| 337 | 76 | 0 | 38 | 584 | -65 | 116 | 116 | 155 | 391 | 427 | 415 | 545 | 734 |
| 392 | 99 | 0 | 58 | 582 | -11 | 105 | 111 | 151 | 353 | 371 | 393 | 496 | 612 |
| 358 | 85 | 0 | 14 | 561 | -47 | 110 | 111 | 170 | 362 | 390 | 383 | 524 | 653 |

## From 100 to 130 s

### A crossing order

27683 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 9.6 | 1.0 | 16 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 23 | 0.0 |
| Gossip | the proposer has verified it | 68 | 54 | 97 | 60 |
| Waiting for a cut | the cut of its block | 324 | 144 | 932 | 142 |
| Match | the proposer has matched it | 130 | 1.9 | 264 | 3.0 |
| Waiting for the block before | it is proposed | 104 | 0.0 | 12 | 0.0 |
| Words and proposal | a quorum has prevoted | 339 | 104 | 515 | 95 |
| Prevotes | a quorum has precommitted | 146 | 110 | 149 | 108 |
| Precommits | the client's validator has a quorum's | 78 | 69 | 85 | 85 |
| Commit | that has stored the block | 4.4 | 0.0 | 6.5 | 0.0 |
| Delivery and proof | the client holds the fill | 8.0 | 1.0 | 11 | 1.0 |
| **All** |  | 1232 | 486 | 2111 | 495 |

Typical is the mean of the middle tenth. The p99 is 2050. The slowest 1% lost most in: Waiting for a cut (77%), Words and proposal (23%). They heard from validators 28 (4%), 29 (4%), 22 (4%), and were sent in seconds 112 (30%), 101 (27%), 107 (25%).

### A block

48 blocks, of which 2 needed more than one round. They came 581 apart (p99 1365), and were proposed 206 after their cuts (p99 665).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 22 | 69 |  | 123 | 164 |  |  |
| Has the cut | 41 | 52 | 110 | 108 | 110 | 929 | 108 |
| Has its book at the block before | 21 | 52 | 110 | 108 | 110 | 110 |  |
| Has the cut's batches | 21 | 64 | 3077 | 114 | 128 | 3077 |  |
| Has matched | 21 | 164 |  | 232 | 320 |  |  |
| Has saved the match | 21 | 179 |  | 267 | 384 |  | 109 |
| Has the block | 40 | 300 | 711 | 393 | 462 | 1110 |  |
| Stops holding it | 41 | 399 | 530 | 510 | 530 | 1031 |  |
| Has checked it | 41 | 405 | 554 | 510 | 554 | 1031 |  |
| Has prevoted | 41 | 407 | 561 | 511 | 561 | 1033 | 110 |
| Has a quorum's prevotes | 41 | 635 | 685 | 675 | 685 | 1148 |  |
| Has precommitted | 41 | 638 | 696 | 678 | 696 | 1202 | 218 |
| Has a quorum's precommits | 41 | 779 | 832 | 813 | 832 | 1315 |  |
| Has committed | 41 | 782 | 848 | 820 | 848 | 1317 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 815 from its cut: 9% computing, 36% sending, 3% on disk and 53% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 7% | 1.1 | 65 |
| waiting: for its book to reach the block before | 1.8 | 0% | 1.0 | 0.0 |
| waiting: for the cut's batches | 5.6 | 1% | 1.6 | 0.5 |
| computing: the match | 53 | 6% | 2.5 | 5.4 |
| on disk: batches and outcomes | 10 | 1% | 2.5 | 1.3 |
| waiting: for the proposer | 137 | 17% | 1.1 | 174 |
| sending: the block | 75 | 9% | 1.4 | 178 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 72 | 9% | 1.2 | 149 |
| computing: the check | 1.4 | 0% | 2.5 | 16 |
| on disk: before the prevote | 2.3 | 0% | 1.7 | 2.9 |
| waiting: for others to prevote | 169 | 21% | 1.0 | 0.0 |
| sending: prevotes | 83 | 10% | 1.1 | 46 |
| computing: prevotes, and their queues | 6.4 | 1% | 1.4 | 7.8 |
| on disk: before the precommit | 4.0 | 0% | 1.7 | 5.5 |
| waiting: for others to precommit | 49 | 6% | 1.2 | 84 |
| sending: precommits | 76 | 9% | 1.2 | 109 |
| computing: precommits, and their queues | 9.0 | 1% | 1.4 | 13 |
| on disk: the block | 4.3 | 1% | 1.9 | 6.4 |

That last prevoter was most often validator 24 (25%), 5 (10%), 31 (8%), 35 (8%), 22 (6%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.00 | 1.23 | 1.49 | 1.59 |
| Cores that the host used in programs | 0.82 | 1.01 | 1.26 | 1.45 |
| Cores that it used in the kernel | 0.62 | 0.77 | 0.88 | 1.29 |
| Cores stolen by other guests | 0.00 | 0.07 | 0.53 | 1.53 |
| Idle cores | 0.82 | 2.02 | 2.36 | 2.48 |
| % of the time that some thread waited for a core | 16 | 23 | 34 | 41 |
| % of the time that some thread waited for a disk | 0.25 | 0.43 | 0.97 | 1.46 |
| % of the time that the disk was busy | 1.10 | 2.97 | 4.84 | 6.53 |
| Writes to the disk a second | 71 | 82 | 92 | 93 |
| MB/s to the disk | 10 | 14 | 15 | 15 |
| MB/s to validators | 2.68 | 8.80 | 14 | 28 |
| MB/s to clients | 0.16 | 0.38 | 0.58 | 1.60 |
| Fixed work, ms | 44 | 64 | 82 | 93 |

### Why the last were last

The last tenth to commit a block were late for: a fault (61%), a robbed host (16%), waiting for others (15%), distance (7%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 35 | europe | 46% | 61 | a fault (100%) | sending: the block (50%) | 76 | 1.11 | 0.14 | 0.39 |
| 28 | europe | 42% | 58 | a robbed host (85%) | computing: the match (55%) | 67 | 1.48 | 0.66 | 0.42 |
| 24 | europe | 40% | 67 | a fault (100%) | sending: the block (53%) | 50 | 1.22 | 0.38 | 0.45 |
| 25 | europe | 33% | 60 | waiting for others (94%) | waiting: for others to prevote (50%) | 55 | 1.33 | 0.06 | 0.55 |
| 31 | europe | 33% | 66 | a fault (100%) | sending: the block (44%) | 68 | 1.19 | 0.05 | 0.32 |
| 34 | europe | 33% | 62 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (44%) | 58 | 1.10 | 0.07 | 0.33 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 396 | 102 | 3 | 12 | 1365 | 526 | 241 | 242 |  |  |  | 615 | 747 | 913 |
| 404 | 106 | 0 | 54 | 1009 | -42 | 84 | 86 |  |  |  | 843 | 984 | 1166 |
| 414 | 113 | 0 | 4 | 977 | -284 | 264 | 298 |  |  |  | 1033 | 1202 | 1317 |
| 406 | 108 | 0 | 15 | 868 | -131 | 331 | 333 |  |  |  | 803 | 932 | 1081 |
| 395 | 101 | 1 | 1 | 827 | 156 | 135 | 164 |  |  |  | 456 | 589 | 715 |

## From 130 to 160 s

### A crossing order

27909 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 10 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 22 | 0.0 |
| Gossip | the proposer has verified it | 72 | 57 | 71 | 55 |
| Waiting for a cut | the cut of its block | 246 | 125 | 762 | 141 |
| Match | the proposer has matched it | 106 | 1.2 | 228 | 2.5 |
| Waiting for the block before | it is proposed | 19 | 0.0 | 179 | 0.0 |
| Words and proposal | a quorum has prevoted | 156 | 89 | 557 | 108 |
| Prevotes | a quorum has precommitted | 99 | 90 | 154 | 111 |
| Precommits | the client's validator has a quorum's | 83 | 69 | 82 | 67 |
| Commit | that has stored the block | 4.0 | 0.0 | 4.8 | 0.0 |
| Delivery and proof | the client holds the fill | 6.9 | 1.0 | 19 | 1.0 |
| **All** |  | 825 | 433 | 2090 | 487 |

Typical is the mean of the middle tenth. The p99 is 2013. The slowest 1% lost most in: Words and proposal (46%), Waiting for a cut (40%), Waiting for the block before (15%). They heard from validators 38 (5%), 22 (5%), 21 (4%), and were sent in seconds 136 (60%), 137 (40%).

### A block

70 blocks, of which 0 needed more than one round. They came 359 apart (p99 1265), and were proposed 103 after their cuts (p99 884).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 41 | 87 | 259 | 133 | 268 | 1517 |  |
| Has the cut | 60 | 58 | 81 | 111 | 151 | 679 | 85 |
| Has its book at the block before | 41 | 57 | 208 | 110 | 135 | 882 |  |
| Has the cut's batches | 41 | 71 | 298 | 120 | 233 | 890 |  |
| Has matched | 41 | 145 | 524 | 209 | 418 | 1161 |  |
| Has saved the match | 41 | 160 | 569 | 230 | 463 | 1149 | 86 |
| Has the block | 59 | 204 | 234 | 360 | 7329 | 8193 |  |
| Stops holding it | 55 | 215 | 251 | 283 | 401 | 1316 |  |
| Has checked it | 55 | 215 | 252 | 295 | 440 | 1317 |  |
| Has prevoted | 55 | 216 | 255 | 297 | 442 | 1319 | 86 |
| Has a quorum's prevotes | 56 | 324 | 335 | 360 | 448 | 1451 |  |
| Has precommitted | 56 | 328 | 339 | 370 | 471 | 1498 | 172 |
| Has a quorum's precommits | 60 | 421 | 426 | 473 | 7479 | 1650 |  |
| Has committed | 60 | 425 | 430 | 478 | 7485 | 1654 | 252 |

### What held a validator up

The first 90% to commit a block took a mean of 851 from its cut: 46% computing, 31% sending, 3% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 61 | 7% | 1.7 | 81 |
| waiting: for its book to reach the block before | 5.1 | 1% | 2.2 | 20 |
| waiting: for the cut's batches | 7.5 | 1% | 1.9 | 11 |
| computing: the match | 59 | 7% | 2.5 | 68 |
| on disk: batches and outcomes | 11 | 1% | 2.4 | 11 |
| waiting: for the proposer | 48 | 6% | 1.9 | 30 |
| sending: the block | 65 | 8% | 2.2 | 79 |
| waiting: for the block before to commit | 0.4 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 14 | 2% | 2.2 | 33 |
| computing: the check | 2.2 | 0% | 2.6 | 11 |
| on disk: before the prevote | 2.2 | 0% | 2.0 | 3.7 |
| waiting: for others to prevote | 71 | 8% | 1.3 | 5.7 |
| sending: prevotes | 65 | 8% | 1.6 | 47 |
| computing: prevotes, and their queues | 7.3 | 1% | 1.8 | 11 |
| on disk: before the precommit | 4.6 | 1% | 1.9 | 9.7 |
| waiting: for others to precommit | 27 | 3% | 1.7 | 34 |
| sending: precommits | 73 | 9% | 1.8 | 84 |
| computing: precommits, and their queues | 320 | 38% | 2.9 | 13 |
| on disk: the block | 6.9 | 1% | 2.4 | 6.9 |

That last prevoter was most often validator 45 (9%), 31 (7%), 56 (7%), 57 (6%), 5 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.39 | 1.72 | 2.73 | 2.92 |
| Cores that the host used in programs | 1.11 | 1.41 | 2.17 | 2.40 |
| Cores that it used in the kernel | 0.83 | 1.00 | 1.30 | 1.45 |
| Cores stolen by other guests | 0.00 | 0.11 | 0.30 | 1.37 |
| Idle cores | 0.20 | 1.24 | 1.80 | 1.98 |
| % of the time that some thread waited for a core | 24 | 33 | 39 | 49 |
| % of the time that some thread waited for a disk | 1.12 | 1.80 | 2.56 | 5.06 |
| % of the time that the disk was busy | 4.57 | 6.36 | 9.18 | 17 |
| Writes to the disk a second | 159 | 247 | 275 | 315 |
| MB/s to the disk | 14 | 44 | 51 | 52 |
| MB/s to validators | 0.16 | 19 | 29 | 48 |
| MB/s to clients | 0.00 | 0.28 | 0.41 | 1.34 |
| Fixed work, ms | 43 | 63 | 80 | 93 |

### Why the last were last

The last tenth to commit a block were late for: a fault (90%), a robbed host (6%), distance (2%), its own computing (1%), waiting for others (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | us-east | 96% | 7252 | a fault (100%) | computing: precommits, and their queues (100%) | 73 | 2.78 | 0.14 | 0.00 |
| 33 | europe | 79% | 4463 | a fault (100%) | computing: precommits, and their queues (80%) | 59 | 2.76 | 0.15 | 0.00 |
| 13 | us-west | 61% | 5380 | a fault (100%) | computing: precommits, and their queues (93%) | 74 | 2.72 | 0.14 | 0.00 |
| 47 | tokyo | 56% | 4249 | a fault (100%) | computing: precommits, and their queues (92%) | 63 | 2.61 | 0.30 | 0.00 |
| 53 | singapore | 44% | 4237 | a fault (100%) | computing: precommits, and their queues (77%) | 67 | 2.68 | 0.16 | 0.00 |
| 41 | tokyo | 34% | 43 | a robbed host (92%) | sending: the block (33%) | 77 | 1.72 | 1.37 | 0.26 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 453 | 136 | 0 | 42 | 1265 | -315 | 239 | 383 | 298 | 407 | 424 | 1319 | 1498 | 1654 |
| 450 | 134 | 0 | 28 | 831 | -162 | 161 | 175 | 303 | 901 | 1050 | 690 | 904 | 1061 |
| 455 | 138 | 0 | 5 | 770 | 16 | 251 | 258 | 145 | 620 | 666 | 514 | 662 | 800 |
| 447 | 133 | 0 | 21 | 730 | -157 | 88 | 147 |  |  |  | 608 | 771 | 910 |
| 452 | 136 | 0 | 29 | 721 | -85 | 88 | 102 | 244 | 543 | 585 | 547 | 692 | 863 |

