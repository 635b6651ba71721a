# Where the time went

16 validators, scale 1, seed 70412. Times are in ms.

  commit 89cbd1494130146dde3421c0c5405ffa0c98ed82
  settings: all default
  machines: 24; cores 8; fixed work 53 to 98 (median 76) ms
  round trips: 1 to 230 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 10 to 30 s

### A crossing order

18792 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.4 | 0.0 | 1.0 | 0.0 |
| To the validator | it is admitted | 6.9 | 1.0 | 7.0 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 15 | 0.0 |
| Gossip | the proposer has verified it | 64 | 55 | 88 | 71 |
| Waiting for a cut | the cut of its block | 125 | 112 | 278 | 115 |
| Match | the proposer has matched it | 28 | 0.4 | 31 | 0.5 |
| Waiting for the block before | it is proposed | 2.4 | 0.0 | 3.1 | 0.0 |
| Words and proposal | a quorum has prevoted | 84 | 77 | 88 | 77 |
| Prevotes | a quorum has precommitted | 79 | 78 | 84 | 83 |
| Precommits | the client's validator has a quorum's | 73 | 71 | 95 | 91 |
| Commit | that has stored the block | 1.8 | 0.0 | 2.1 | 0.0 |
| Delivery and proof | the client holds the fill | 3.6 | 1.0 | 3.2 | 1.0 |
| **All** |  | 483 | 395 | 694 | 440 |

Typical is the mean of the middle tenth. The p99 is 673. The slowest 1% lost most in: Waiting for a cut (97%), Gossip (3%). They heard from validators 8 (41%), 9 (19%), 10 (10%), and were sent in seconds 20 (24%), 11 (11%), 29 (10%).

### A block

78 blocks, of which 0 needed more than one round. They came 255 apart (p99 301), and were proposed 29 after their cuts (p99 70).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 68 | 92 | 130 | 138 | 121 |  |
| Has the cut | 16 | 37 | 75 | 109 | 115 | 83 | 75 |
| Has its book at the block before | 16 | 37 | 75 | 109 | 115 | 83 |  |
| Has the cut's batches | 16 | 53 | 80 | 119 | 121 | 119 |  |
| Has matched | 16 | 76 | 102 | 141 | 149 | 139 |  |
| Has saved the match | 16 | 79 | 106 | 145 | 156 | 142 | 75 |
| Has the block | 15 | 99 | 114 | 146 | 155 | 187 |  |
| Stops holding it | 16 | 84 | 110 | 146 | 150 | 150 |  |
| Has checked it | 16 | 84 | 110 | 146 | 150 | 150 |  |
| Has prevoted | 16 | 85 | 111 | 147 | 151 | 153 | 76 |
| Has a quorum's prevotes | 16 | 183 | 186 | 219 | 225 | 251 |  |
| Has precommitted | 16 | 185 | 188 | 221 | 226 | 252 | 151 |
| Has a quorum's precommits | 16 | 261 | 264 | 297 | 299 | 329 |  |
| Has committed | 16 | 263 | 266 | 299 | 301 | 330 | 226 |

### What held a validator up

The first 90% to commit a block took a mean of 267 from its cut: 10% computing, 67% sending, 3% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 52 | 20% | 1.5 | 77 |
| waiting: for its book to reach the block before | 0.1 | 0% |  | 0.0 |
| waiting: for the cut's batches | 6.0 | 2% | 2.4 | 5.6 |
| computing: the match | 22 | 8% | 4.6 | 22 |
| on disk: batches and outcomes | 3.7 | 1% | 3.7 | 3.5 |
| waiting: for the proposer | 0.6 | 0% |  | 0.0 |
| sending: the block | 4.2 | 2% | 1.8 | 5.4 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 0.8 | 0% |  | 0.8 |
| computing: the check | 0.0 | 0% |  | 0.0 |
| on disk: before the prevote | 1.0 | 0% |  | 1.0 |
| waiting: for others to prevote | 34 | 13% | 1.2 | 9.8 |
| sending: prevotes | 61 | 23% | 1.2 | 61 |
| computing: prevotes, and their queues | 2.8 | 1% | 1.8 | 0.6 |
| on disk: before the precommit | 1.7 | 1% | 1.9 | 1.7 |
| waiting: for others to precommit | 12 | 4% | 1.2 | 9.5 |
| sending: precommits | 62 | 23% | 1.3 | 73 |
| computing: precommits, and their queues | 0.7 | 0% |  | 0.8 |
| on disk: the block | 1.7 | 1% | 2.4 | 1.5 |

That last prevoter was most often validator 12 (26%), 13 (12%), 11 (10%), 9 (9%), 0 (6%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.23 | 1.67 | 2.07 | 2.07 |
| Cores that the host used in programs | 0.97 | 1.29 | 1.57 | 1.62 |
| Cores that it used in the kernel | 0.57 | 0.87 | 1.03 | 1.11 |
| Cores stolen by other guests | 0.00 | 0.14 | 0.51 | 0.52 |
| Idle cores | 5.02 | 5.36 | 6.27 | 6.42 |
| % of the time that some thread waited for a core | 4.23 | 5.83 | 8.09 | 8.16 |
| % of the time that some thread waited for a disk | 0.43 | 0.88 | 1.20 | 1.26 |
| % of the time that the disk was busy | 4.65 | 6.67 | 7.87 | 8.02 |
| Writes to the disk a second | 279 | 313 | 320 | 330 |
| MB/s to the disk | 12 | 30 | 31 | 31 |
| MB/s to validators | 3.01 | 5.79 | 16 | 25 |
| MB/s to clients | 0.39 | 0.57 | 1.58 | 2.45 |
| Fixed work, ms | 57 | 77 | 91 | 98 |

### Why the last were last

The last tenth to commit a block were late for: distance (76%), its own computing (22%), its disk (1%), waiting for others (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | singapore | 21% | 33 | distance (100%) | sending: the cut (100%) | 57 | 1.67 | 0.48 | 0.39 |
| 9 | europe | 19% | 47 | distance (47%) | computing: prevotes, and their queues (47%) | 77 | 2.07 | 0.14 | 0.79 |
| 11 | europe | 12% | 43 | distance (67%) | sending: the cut (44%) | 86 | 1.85 | 0.52 | 0.43 |
| 13 | us-east | 10% | 31 | distance (88%) | sending: the cut (75%) | 91 | 1.33 | 0.03 | 0.52 |
| 10 | europe | 8% | 46 | distance (50%) | computing: prevotes, and their queues (50%) | 70 | 1.62 | 0.51 | 0.65 |
| 12 | us-east | 6% | 31 | distance (100%) | sending: the cut (100%) | 72 | 1.38 | 0.03 | 0.79 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 169 | 20 | 0 | 5 | 301 | -7.6 | 28 | 29 | 84 | 105 | 108 | 118 | 229 | 310 |
| 137 | 12 | 0 | 10 | 297 | 27 | 28 | 28 | 82 | 102 | 106 | 112 | 194 | 278 |
| 173 | 21 | 0 | 2 | 293 | -1.9 | 29 | 30 | 79 | 97 | 100 | 108 | 219 | 305 |
| 205 | 29 | 0 | 10 | 290 | 10 | 22 | 31 | 103 | 128 | 132 | 134 | 215 | 298 |
| 156 | 17 | 0 | 8 | 285 | -10 | 27 | 27 | 117 | 132 | 134 | 145 | 223 | 301 |

## From 30 to 90 s

### A crossing order

278856 filled and were traced, and 1254 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 4.0 | 0.0 | 4.4 | 0.0 |
| To the validator | it is admitted | 20 | 1.0 | 708 | 1.0 |
| Waiting for a batch | it is sealed | 11 | 0.0 | 185 | 0.0 |
| Gossip | the proposer has verified it | 78 | 56 | 71 | 31 |
| Waiting for a cut | the cut of its block | 182 | 116 | 874 | 115 |
| Match | the proposer has matched it | 137 | 2.5 | 204 | 3.1 |
| Waiting for the block before | it is proposed | 24 | 0.0 | 11 | 0.0 |
| Words and proposal | a quorum has prevoted | 127 | 80 | 142 | 81 |
| Prevotes | a quorum has precommitted | 86 | 79 | 82 | 81 |
| Precommits | the client's validator has a quorum's | 76 | 72 | 72 | 57 |
| Commit | that has stored the block | 2.8 | 0.0 | 4.7 | 0.0 |
| Delivery and proof | the client holds the fill | 11 | 1.0 | 16 | 1.0 |
| **All** |  | 760 | 408 | 2373 | 370 |

Typical is the mean of the middle tenth. The p99 is 1548. The slowest 1% lost most in: Waiting for a cut (60%), To the validator (39%), Waiting for a batch (1%), Gossip (0%). They heard from validators 0 (23%), 1 (16%), 2 (16%), and were sent in seconds 68 (19%), 62 (12%), 69 (9%).

### A block

181 blocks, of which 2 needed more than one round. They came 306 apart (p99 676), and were proposed 152 after their cuts (p99 381).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 14 | 96 | 139 | 193 | 236 | 245 |  |
| Has the cut | 16 | 50 | 77 | 115 | 117 | 119 | 75 |
| Has its book at the block before | 14 | 52 | 86 | 116 | 129 | 217 |  |
| Has the cut's batches | 14 | 83 | 122 | 159 | 233 | 313 |  |
| Has matched | 14 | 192 | 242 | 307 | 399 | 489 |  |
| Has saved the match | 14 | 211 | 262 | 333 | 420 | 533 | 78 |
| Has the block | 15 | 240 | 274 | 307 | 344 | 519 |  |
| Stops holding it | 16 | 240 | 273 | 307 | 341 | 476 |  |
| Has checked it | 16 | 240 | 273 | 312 | 360 | 499 |  |
| Has prevoted | 16 | 241 | 276 | 318 | 362 | 501 | 78 |
| Has a quorum's prevotes | 16 | 341 | 361 | 380 | 419 | 587 |  |
| Has precommitted | 16 | 345 | 362 | 382 | 425 | 598 | 154 |
| Has a quorum's precommits | 16 | 431 | 448 | 465 | 471 | 679 |  |
| Has committed | 16 | 435 | 452 | 471 | 479 | 681 | 235 |

### What held a validator up

The first 90% to commit a block took a mean of 454 from its cut: 26% computing, 44% sending, 5% on disk and 25% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 13% | 3.8 | 78 |
| waiting: for its book to reach the block before | 6.9 | 2% | 5.0 | 10 |
| waiting: for the cut's batches | 25 | 5% | 4.3 | 26 |
| computing: the match | 105 | 23% | 5.4 | 103 |
| on disk: batches and outcomes | 15 | 3% | 5.8 | 14 |
| waiting: for the proposer | 16 | 3% | 4.2 | 16 |
| sending: the block | 24 | 5% | 4.6 | 28 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.1 | 1% | 5.3 | 10 |
| computing: the check | 2.3 | 1% | 5.7 | 2.3 |
| on disk: before the prevote | 1.7 | 0% | 5.0 | 2.0 |
| waiting: for others to prevote | 42 | 9% | 3.5 | 8.0 |
| sending: prevotes | 55 | 12% | 3.9 | 42 |
| computing: prevotes, and their queues | 6.2 | 1% | 4.8 | 6.4 |
| on disk: before the precommit | 3.8 | 1% | 4.5 | 3.9 |
| waiting: for others to precommit | 19 | 4% | 3.9 | 30 |
| sending: precommits | 64 | 14% | 4.3 | 74 |
| computing: precommits, and their queues | 5.2 | 1% | 5.4 | 3.4 |
| on disk: the block | 2.7 | 1% | 4.8 | 3.0 |

That last prevoter was most often validator 4 (12%), 3 (10%), 6 (9%), 5 (8%), 0 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.72 | 4.23 | 5.17 | 5.20 |
| Cores that the host used in programs | 3.34 | 3.82 | 4.68 | 4.69 |
| Cores that it used in the kernel | 0.90 | 1.12 | 1.25 | 1.30 |
| Cores stolen by other guests | 0.03 | 0.19 | 0.63 | 1.39 |
| Idle cores | 1.36 | 2.57 | 3.34 | 3.61 |
| % of the time that some thread waited for a core | 12 | 18 | 27 | 30 |
| % of the time that some thread waited for a disk | 1.01 | 1.98 | 2.77 | 2.86 |
| % of the time that the disk was busy | 5.23 | 8.34 | 13 | 16 |
| Writes to the disk a second | 237 | 357 | 368 | 368 |
| MB/s to the disk | 54 | 78 | 84 | 86 |
| MB/s to validators | 6.34 | 41 | 64 | 68 |
| MB/s to clients | 0.40 | 2.30 | 5.14 | 8.23 |
| Fixed work, ms | 57 | 77 | 91 | 98 |

### Why the last were last

The last tenth to commit a block were late for: distance (36%), waiting for others (21%), a fault (18%), its own computing (13%), a robbed host (12%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 5 | singapore | 20% | 35 | a robbed host (57%) | waiting: for its book to reach the block before (27%) | 91 | 4.58 | 1.39 | 2.75 |
| 11 | europe | 18% | 45 | a fault (72%) | sending: the block (41%) | 86 | 4.10 | 0.38 | 0.40 |
| 9 | europe | 13% | 45 | distance (43%) | sending: the cut (26%) | 77 | 4.97 | 0.18 | 2.78 |
| 10 | europe | 11% | 41 | distance (60%) | sending: the cut (40%) | 70 | 4.13 | 0.63 | 2.18 |
| 6 | singapore | 7% | 40 | distance (69%) | sending: the cut (38%) | 76 | 4.73 | 0.28 | 2.30 |
| 0 | tokyo | 6% | 33 | distance (36%) | computing: prevotes, and their queues (27%) | 87 | 5.17 | 0.21 | 8.23 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 371 | 84 | 0 | 8 | 745 | 83 | 396 | 396 | 133 | 345 | 380 | 514 | 602 | 681 |
| 309 | 63 | 0 | 9 | 676 | 38 | 300 | 302 | 127 | 336 | 360 | 429 | 548 | 668 |
| 335 | 73 | 0 | 5 | 671 | 60 | 355 | 355 | 126 | 271 | 305 | 452 | 547 | 630 |
| 243 | 40 | 0 | 11 | 588 | 72 | 227 | 227 | 125 | 313 | 339 | 349 | 437 | 517 |
| 326 | 70 | 0 | 5 | 584 | -56 | 380 | 381 | 107 | 262 | 307 | 478 | 573 | 659 |

## From 90 to 120 s

### A crossing order

28339 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.2 | 0.0 | 1.6 | 0.0 |
| To the validator | it is admitted | 6.8 | 1.0 | 9.2 | 1.0 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 64 | 55 | 87 | 67 |
| Waiting for a cut | the cut of its block | 132 | 112 | 321 | 114 |
| Match | the proposer has matched it | 34 | 0.4 | 37 | 0.4 |
| Waiting for the block before | it is proposed | 3.4 | 0.0 | 23 | 0.0 |
| Words and proposal | a quorum has prevoted | 87 | 77 | 91 | 79 |
| Prevotes | a quorum has precommitted | 79 | 77 | 80 | 79 |
| Precommits | the client's validator has a quorum's | 71 | 70 | 85 | 84 |
| Commit | that has stored the block | 1.5 | 0.0 | 2.1 | 0.0 |
| Delivery and proof | the client holds the fill | 3.1 | 1.0 | 3.2 | 1.0 |
| **All** |  | 494 | 393 | 755 | 425 |

Typical is the mean of the middle tenth. The p99 is 713. The slowest 1% lost most in: Waiting for a cut (93%), Gossip (5%), Waiting for the block before (2%). They heard from validators 8 (36%), 0 (31%), 3 (6%), and were sent in seconds 90 (40%), 100 (7%), 95 (6%).

### A block

116 blocks, of which 0 needed more than one round. They came 258 apart (p99 308), and were proposed 35 after their cuts (p99 113).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 70 | 96 | 129 | 137 | 139 |  |
| Has the cut | 16 | 45 | 75 | 108 | 109 | 84 | 75 |
| Has its book at the block before | 16 | 45 | 75 | 108 | 110 | 115 |  |
| Has the cut's batches | 16 | 54 | 79 | 114 | 121 | 119 |  |
| Has matched | 16 | 84 | 109 | 145 | 154 | 145 |  |
| Has saved the match | 16 | 90 | 114 | 149 | 161 | 152 | 75 |
| Has the block | 15 | 108 | 120 | 152 | 160 | 226 |  |
| Stops holding it | 16 | 93 | 119 | 153 | 158 | 203 |  |
| Has checked it | 16 | 93 | 119 | 154 | 158 | 203 |  |
| Has prevoted | 16 | 96 | 121 | 155 | 160 | 206 | 76 |
| Has a quorum's prevotes | 16 | 190 | 195 | 227 | 232 | 287 |  |
| Has precommitted | 16 | 192 | 198 | 229 | 234 | 288 | 151 |
| Has a quorum's precommits | 16 | 269 | 274 | 305 | 306 | 371 |  |
| Has committed | 16 | 271 | 275 | 306 | 308 | 373 | 226 |

### What held a validator up

The first 90% to commit a block took a mean of 276 from its cut: 11% computing, 66% sending, 3% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 53 | 19% | 1.6 | 78 |
| waiting: for its book to reach the block before | 0.2 | 0% |  | 0.6 |
| waiting: for the cut's batches | 5.4 | 2% | 2.4 | 4.9 |
| computing: the match | 28 | 10% | 4.7 | 27 |
| on disk: batches and outcomes | 4.7 | 2% | 3.8 | 4.5 |
| waiting: for the proposer | 1.0 | 0% | 2.9 | 0.9 |
| sending: the block | 6.2 | 2% | 2.7 | 6.5 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.4 | 1% | 4.2 | 1.7 |
| computing: the check | 0.1 | 0% |  | 0.1 |
| on disk: before the prevote | 1.1 | 0% | 2.9 | 1.3 |
| waiting: for others to prevote | 34 | 12% | 1.3 | 12 |
| sending: prevotes | 59 | 22% | 1.3 | 55 |
| computing: prevotes, and their queues | 1.6 | 1% | 2.0 | 0.7 |
| on disk: before the precommit | 2.0 | 1% | 2.2 | 2.0 |
| waiting: for others to precommit | 13 | 5% | 1.3 | 14 |
| sending: precommits | 62 | 23% | 1.5 | 72 |
| computing: precommits, and their queues | 1.0 | 0% |  | 1.2 |
| on disk: the block | 1.5 | 1% | 2.8 | 1.6 |

That last prevoter was most often validator 12 (16%), 13 (10%), 10 (9%), 11 (9%), 5 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.36 | 1.75 | 2.56 | 3.16 |
| Cores that the host used in programs | 1.08 | 1.46 | 1.99 | 2.72 |
| Cores that it used in the kernel | 0.52 | 0.78 | 0.98 | 1.08 |
| Cores stolen by other guests | 0.02 | 0.11 | 0.82 | 1.47 |
| Idle cores | 3.94 | 5.50 | 6.20 | 6.22 |
| % of the time that some thread waited for a core | 4.44 | 6.43 | 9.78 | 11 |
| % of the time that some thread waited for a disk | 0.47 | 0.69 | 2.54 | 3.16 |
| % of the time that the disk was busy | 4.24 | 5.45 | 9.66 | 11 |
| Writes to the disk a second | 288 | 301 | 405 | 426 |
| MB/s to the disk | 18 | 23 | 74 | 89 |
| MB/s to validators | 1.99 | 6.04 | 17 | 25 |
| MB/s to clients | 0.26 | 0.77 | 1.65 | 2.64 |
| Fixed work, ms | 57 | 77 | 91 | 98 |

### Why the last were last

The last tenth to commit a block were late for: distance (75%), more work (12%), a robbed host (9%), its own computing (4%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 5 | singapore | 28% | 34 | distance (81%) | sending: the cut (88%) | 91 | 1.80 | 1.47 | 1.01 |
| 11 | europe | 17% | 45 | distance (55%) | sending: the cut (35%) | 86 | 3.16 | 0.27 | 0.26 |
| 9 | europe | 11% | 44 | distance (69%) | sending: the cut (38%) | 77 | 2.20 | 0.18 | 0.93 |
| 3 | tokyo | 9% | 31 | distance (60%) | sending: the cut (60%) | 90 | 2.11 | 0.82 | 1.31 |
| 10 | europe | 7% | 47 | distance (62%) | sending: the cut (62%) | 70 | 1.68 | 0.74 | 0.77 |
| 13 | us-east | 7% | 28 | distance (100%) | sending: the cut (100%) | 91 | 1.49 | 0.08 | 0.55 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 412 | 96 | 0 | 10 | 341 | 51 | 35 | 35 | 119 | 145 | 148 | 155 | 218 | 308 |
| 466 | 110 | 0 | 4 | 308 | 7.1 | 71 | 71 | 78 | 101 | 106 | 150 | 227 | 303 |
| 433 | 101 | 0 | 10 | 307 | 3.5 | 41 | 49 | 118 | 144 | 148 | 166 | 248 | 328 |
| 423 | 99 | 0 | 10 | 293 | 9.5 | 30 | 38 | 90 | 128 | 133 | 136 | 221 | 305 |
| 474 | 112 | 0 | 8 | 292 | -29 | 31 | 67 | 89 | 125 | 129 | 153 | 236 | 329 |

## From 120 to 160 s

### A crossing order

36972 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.2 | 0.0 | 1.2 | 0.0 |
| To the validator | it is admitted | 7.4 | 1.0 | 7.5 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 62 | 53 | 75 | 59 |
| Waiting for a cut | the cut of its block | 133 | 112 | 329 | 113 |
| Match | the proposer has matched it | 33 | 0.4 | 37 | 0.4 |
| Waiting for the block before | it is proposed | 5.1 | 0.0 | 11 | 0.0 |
| Words and proposal | a quorum has prevoted | 88 | 77 | 89 | 78 |
| Prevotes | a quorum has precommitted | 81 | 78 | 84 | 80 |
| Precommits | the client's validator has a quorum's | 72 | 70 | 87 | 81 |
| Commit | that has stored the block | 1.8 | 0.0 | 2.1 | 0.0 |
| Delivery and proof | the client holds the fill | 3.4 | 1.0 | 3.8 | 1.0 |
| **All** |  | 501 | 393 | 740 | 413 |

Typical is the mean of the middle tenth. The p99 is 717. The slowest 1% lost most in: Waiting for a cut (98%), Gossip (2%). They heard from validators 8 (48%), 0 (19%), 10 (7%), and were sent in seconds 135 (8%), 137 (8%), 129 (7%).

### A block

155 blocks, of which 0 needed more than one round. They came 259 apart (p99 328), and were proposed 36 after their cuts (p99 95).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 70 | 97 | 129 | 138 | 126 |  |
| Has the cut | 16 | 40 | 75 | 115 | 115 | 86 | 75 |
| Has its book at the block before | 16 | 40 | 75 | 115 | 115 | 87 |  |
| Has the cut's batches | 16 | 53 | 80 | 120 | 124 | 119 |  |
| Has matched | 16 | 83 | 110 | 151 | 170 | 146 |  |
| Has saved the match | 16 | 89 | 115 | 157 | 178 | 152 | 75 |
| Has the block | 15 | 109 | 125 | 157 | 177 | 200 |  |
| Stops holding it | 16 | 94 | 120 | 155 | 162 | 183 |  |
| Has checked it | 16 | 94 | 120 | 155 | 162 | 183 |  |
| Has prevoted | 16 | 96 | 121 | 156 | 165 | 184 | 76 |
| Has a quorum's prevotes | 16 | 193 | 199 | 228 | 259 | 262 |  |
| Has precommitted | 16 | 195 | 201 | 231 | 260 | 264 | 151 |
| Has a quorum's precommits | 16 | 274 | 282 | 308 | 311 | 347 |  |
| Has committed | 16 | 276 | 285 | 309 | 315 | 351 | 226 |

### What held a validator up

The first 90% to commit a block took a mean of 281 from its cut: 12% computing, 65% sending, 4% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 53 | 19% | 1.5 | 77 |
| waiting: for its book to reach the block before | 0.1 | 0% |  | 0.0 |
| waiting: for the cut's batches | 6.8 | 2% | 2.3 | 6.6 |
| computing: the match | 30 | 11% | 4.4 | 30 |
| on disk: batches and outcomes | 4.8 | 2% | 3.6 | 5.0 |
| waiting: for the proposer | 1.1 | 0% | 1.7 | 0.0 |
| sending: the block | 5.3 | 2% | 1.6 | 6.3 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 0.9 | 0% |  | 1.1 |
| computing: the check | 0.0 | 0% |  | 0.0 |
| on disk: before the prevote | 1.1 | 0% | 2.7 | 1.1 |
| waiting: for others to prevote | 34 | 12% | 1.3 | 9.7 |
| sending: prevotes | 61 | 22% | 1.3 | 56 |
| computing: prevotes, and their queues | 3.2 | 1% | 1.8 | 0.9 |
| on disk: before the precommit | 2.3 | 1% | 1.8 | 2.6 |
| waiting: for others to precommit | 13 | 5% | 1.2 | 13 |
| sending: precommits | 63 | 22% | 1.4 | 73 |
| computing: precommits, and their queues | 1.3 | 0% | 2.0 | 1.4 |
| on disk: the block | 1.7 | 1% | 2.6 | 1.8 |

That last prevoter was most often validator 12 (15%), 13 (14%), 1 (11%), 14 (10%), 11 (10%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.37 | 1.76 | 2.04 | 2.05 |
| Cores that the host used in programs | 1.10 | 1.43 | 1.69 | 1.69 |
| Cores that it used in the kernel | 0.61 | 0.83 | 1.05 | 1.16 |
| Cores stolen by other guests | 0.03 | 0.28 | 1.85 | 2.35 |
| Idle cores | 3.13 | 5.34 | 6.02 | 6.19 |
| % of the time that some thread waited for a core | 4.54 | 6.46 | 11 | 14 |
| % of the time that some thread waited for a disk | 0.77 | 1.00 | 1.82 | 2.34 |
| % of the time that the disk was busy | 5.20 | 6.62 | 11 | 14 |
| Writes to the disk a second | 305 | 321 | 362 | 363 |
| MB/s to the disk | 24 | 27 | 52 | 52 |
| MB/s to validators | 2.99 | 5.77 | 16 | 25 |
| MB/s to clients | 0.41 | 0.68 | 1.56 | 2.53 |
| Fixed work, ms | 57 | 77 | 91 | 98 |

### Why the last were last

The last tenth to commit a block were late for: distance (51%), a robbed host (39%), its own computing (7%), waiting for others (2%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 10 | europe | 39% | 48 | a robbed host (75%) | computing: prevotes, and their queues (55%) | 70 | 1.81 | 2.35 | 0.65 |
| 5 | singapore | 22% | 33 | distance (56%) | sending: the cut (62%) | 91 | 1.75 | 1.85 | 0.95 |
| 13 | us-east | 6% | 26 | distance (100%) | sending: the cut (80%) | 91 | 1.55 | 0.28 | 0.54 |
| 0 | tokyo | 5% | 23 | distance (75%) | sending: the cut (75%) | 87 | 2.04 | 0.51 | 2.53 |
| 11 | europe | 5% | 43 | distance (43%) | computing: prevotes, and their queues (43%) | 86 | 2.05 | 0.59 | 0.44 |
| 3 | tokyo | 4% | 21 | distance (100%) | sending: the cut (100%) | 90 | 2.03 | 0.48 | 1.29 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 558 | 133 | 0 | 11 | 332 | 21 | 40 | 40 | 113 | 147 | 153 | 159 | 238 | 315 |
| 546 | 130 | 0 | 11 | 328 | -18 | 40 | 81 | 119 | 146 | 152 | 173 | 263 | 351 |
| 568 | 136 | 0 | 11 | 325 | -16 | 46 | 88 | 91 | 133 | 139 | 179 | 262 | 347 |
| 640 | 154 | 0 | 8 | 322 | -20 | 28 | 28 | 116 | 139 | 143 | 147 | 264 | 349 |
| 553 | 132 | 0 | 0 | 313 | 30 | 52 | 52 | 77 | 101 | 109 | 134 | 212 | 289 |

