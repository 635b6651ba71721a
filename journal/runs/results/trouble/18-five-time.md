# Where the time went

16 validators, scale 1, seed 70412. Times are in ms.

  commit unknown
  settings: all default
  machines: 24; cores 8; fixed work 52 to 108 (median 77) ms
  round trips: 1 to 234 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 10 to 30 s

### A crossing order

18805 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.0 | 0.0 | 1.0 | 0.0 |
| To the validator | it is admitted | 7.1 | 1.0 | 9.3 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 15 | 0.0 |
| Gossip | the proposer has verified it | 61 | 53 | 97 | 79 |
| Waiting for a cut | the cut of its block | 128 | 111 | 274 | 113 |
| Match | the proposer has matched it | 29 | 0.4 | 43 | 0.6 |
| Waiting for the block before | it is proposed | 3.2 | 0.0 | 5.7 | 0.0 |
| Words and proposal | a quorum has prevoted | 87 | 76 | 93 | 77 |
| Prevotes | a quorum has precommitted | 81 | 79 | 88 | 85 |
| Precommits | the client's validator has a quorum's | 72 | 68 | 99 | 92 |
| Commit | that has stored the block | 2.2 | 0.0 | 4.8 | 0.0 |
| Delivery and proof | the client holds the fill | 3.1 | 1.0 | 4.5 | 1.0 |
| **All** |  | 487 | 390 | 734 | 449 |

Typical is the mean of the middle tenth. The p99 is 703. The slowest 1% lost most in: Waiting for a cut (90%), Gossip (4%), Match (2%), Precommits (2%). They heard from validators 8 (49%), 9 (14%), 10 (13%), and were sent in seconds 11 (17%), 25 (14%), 28 (12%).

### A block

78 blocks, of which 0 needed more than one round. They came 255 apart (p99 337), and were proposed 30 after their cuts (p99 104).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 75 | 99 | 132 | 139 | 116 |  |
| Has the cut | 16 | 37 | 75 | 108 | 108 | 83 | 75 |
| Has its book at the block before | 16 | 37 | 75 | 108 | 108 | 83 |  |
| Has the cut's batches | 16 | 53 | 79 | 114 | 123 | 139 |  |
| Has matched | 16 | 80 | 104 | 145 | 161 | 156 |  |
| Has saved the match | 16 | 84 | 108 | 151 | 169 | 160 | 75 |
| Has the block | 15 | 101 | 118 | 153 | 163 | 183 |  |
| Stops holding it | 16 | 90 | 115 | 152 | 159 | 183 |  |
| Has checked it | 16 | 90 | 115 | 152 | 159 | 183 |  |
| Has prevoted | 16 | 94 | 116 | 153 | 160 | 184 | 76 |
| Has a quorum's prevotes | 16 | 185 | 193 | 223 | 231 | 260 |  |
| Has precommitted | 16 | 186 | 194 | 226 | 234 | 261 | 151 |
| Has a quorum's precommits | 16 | 264 | 272 | 302 | 304 | 336 |  |
| Has committed | 16 | 266 | 274 | 305 | 306 | 339 | 226 |

### What held a validator up

The first 90% to commit a block took a mean of 273 from its cut: 11% computing, 66% sending, 4% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 52 | 19% | 1.4 | 76 |
| waiting: for its book to reach the block before | 0.1 | 0% |  | 0.0 |
| waiting: for the cut's batches | 7.1 | 3% | 2.1 | 6.9 |
| computing: the match | 25 | 9% | 4.3 | 22 |
| on disk: batches and outcomes | 4.6 | 2% | 3.5 | 4.2 |
| waiting: for the proposer | 0.7 | 0% |  | 0.1 |
| sending: the block | 4.8 | 2% | 1.9 | 8.0 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.2 | 0% | 3.0 | 1.3 |
| computing: the check | 0.1 | 0% |  | 0.0 |
| on disk: before the prevote | 1.3 | 0% | 2.6 | 1.1 |
| waiting: for others to prevote | 32 | 12% | 1.1 | 11 |
| sending: prevotes | 62 | 23% | 1.1 | 58 |
| computing: prevotes, and their queues | 3.1 | 1% | 1.9 | 0.6 |
| on disk: before the precommit | 2.0 | 1% | 1.8 | 1.6 |
| waiting: for others to precommit | 12 | 4% | 1.0 | 13 |
| sending: precommits | 62 | 23% | 1.2 | 68 |
| computing: precommits, and their queues | 1.0 | 0% | 1.8 | 0.9 |
| on disk: the block | 2.0 | 1% | 2.4 | 1.8 |

That last prevoter was most often validator 13 (22%), 12 (14%), 14 (10%), 15 (10%), 10 (9%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.17 | 1.50 | 1.93 | 1.94 |
| Cores that the host used in programs | 0.92 | 1.21 | 1.58 | 1.64 |
| Cores that it used in the kernel | 0.48 | 0.71 | 0.98 | 1.17 |
| Cores stolen by other guests | 0.00 | 0.16 | 1.41 | 1.66 |
| Idle cores | 3.70 | 5.74 | 6.25 | 6.51 |
| % of the time that some thread waited for a core | 4.08 | 5.27 | 12 | 12 |
| % of the time that some thread waited for a disk | 0.37 | 0.80 | 1.57 | 1.57 |
| % of the time that the disk was busy | 4.17 | 5.64 | 9.00 | 9.78 |
| Writes to the disk a second | 270 | 291 | 323 | 325 |
| MB/s to the disk | 12 | 12 | 30 | 31 |
| MB/s to validators | 3.07 | 5.80 | 16 | 25 |
| MB/s to clients | 0.39 | 0.57 | 1.57 | 2.48 |
| Fixed work, ms | 52 | 72 | 96 | 108 |

### Why the last were last

The last tenth to commit a block were late for: distance (67%), a robbed host (17%), more work (12%), its own computing (3%), a slower host (1%), waiting for others (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 8 | europe | 24% | 48 | a robbed host (58%) | computing: prevotes, and their queues (53%) | 85 | 1.83 | 1.66 | 1.57 |
| 5 | singapore | 21% | 17 | distance (94%) | sending: the cut (94%) | 84 | 1.53 | 0.80 | 0.91 |
| 9 | europe | 14% | 48 | distance (55%) | computing: prevotes, and their queues (45%) | 73 | 1.93 | 0.23 | 0.79 |
| 11 | europe | 9% | 50 | more work (57%) | computing: prevotes, and their queues (57%) | 78 | 1.89 | 0.43 | 0.43 |
| 13 | us-east | 8% | 29 | distance (83%) | sending: the cut (83%) | 92 | 1.17 | 0.00 | 0.52 |
| 7 | singapore | 6% | 33 | distance (100%) | sending: the cut (100%) | 56 | 1.49 | 0.18 | 0.39 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 150 | 15 | 0 | 10 | 337 | 50 | 37 | 38 | 82 | 109 | 113 | 127 | 213 | 308 |
| 189 | 25 | 0 | 13 | 316 | -9.1 | 29 | 30 | 112 | 136 | 140 | 142 | 248 | 334 |
| 136 | 11 | 0 | 5 | 296 | -3.0 | 54 | 54 | 88 | 125 | 133 | 151 | 250 | 327 |
| 139 | 12 | 0 | 10 | 293 | 7.1 | 31 | 35 | 85 | 112 | 116 | 127 | 210 | 301 |
| 202 | 28 | 0 | 5 | 293 | 15 | 32 | 33 | 87 | 117 | 121 | 125 | 225 | 303 |

## From 30 to 90 s

### A crossing order

280021 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.7 | 0.0 | 1.6 | 0.0 |
| To the validator | it is admitted | 18 | 1.0 | 556 | 1.0 |
| Waiting for a batch | it is sealed | 11 | 0.0 | 118 | 0.0 |
| Gossip | the proposer has verified it | 86 | 57 | 153 | 63 |
| Waiting for a cut | the cut of its block | 178 | 116 | 774 | 116 |
| Match | the proposer has matched it | 152 | 2.5 | 312 | 4.0 |
| Waiting for the block before | it is proposed | 39 | 0.0 | 56 | 0.0 |
| Words and proposal | a quorum has prevoted | 128 | 81 | 141 | 78 |
| Prevotes | a quorum has precommitted | 88 | 82 | 85 | 78 |
| Precommits | the client's validator has a quorum's | 75 | 71 | 80 | 80 |
| Commit | that has stored the block | 5.3 | 0.0 | 12 | 0.0 |
| Delivery and proof | the client holds the fill | 8.9 | 1.0 | 19 | 1.0 |
| **All** |  | 792 | 411 | 2307 | 420 |

Typical is the mean of the middle tenth. The p99 is 1487. The slowest 1% lost most in: Waiting for a cut (56%), To the validator (30%), Gossip (7%), Match (6%). They heard from validators 0 (17%), 8 (13%), 11 (11%), and were sent in seconds 40 (37%), 32 (27%), 42 (15%).

### A block

182 blocks, of which 1 needed more than one round. They came 300 apart (p99 762), and were proposed 180 after their cuts (p99 449).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 15 | 104 | 144 | 204 | 254 | 271 |  |
| Has the cut | 16 | 49 | 79 | 108 | 112 | 120 | 75 |
| Has its book at the block before | 14 | 61 | 87 | 117 | 171 | 166 |  |
| Has the cut's batches | 14 | 87 | 122 | 183 | 267 | 248 |  |
| Has matched | 14 | 199 | 251 | 333 | 422 | 493 |  |
| Has saved the match | 14 | 218 | 274 | 357 | 449 | 544 | 78 |
| Has the block | 15 | 274 | 298 | 338 | 392 | 600 |  |
| Stops holding it | 15 | 273 | 304 | 340 | 370 | 604 |  |
| Has checked it | 15 | 273 | 304 | 344 | 396 | 604 |  |
| Has prevoted | 15 | 276 | 305 | 346 | 398 | 605 | 78 |
| Has a quorum's prevotes | 16 | 374 | 389 | 414 | 456 | 684 |  |
| Has precommitted | 16 | 377 | 394 | 418 | 465 | 687 | 154 |
| Has a quorum's precommits | 16 | 466 | 477 | 497 | 519 | 763 |  |
| Has committed | 16 | 470 | 485 | 504 | 529 | 772 | 243 |

### What held a validator up

The first 90% to commit a block took a mean of 490 from its cut: 25% computing, 43% sending, 6% on disk and 26% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 12% | 3.8 | 85 |
| waiting: for its book to reach the block before | 12 | 3% | 5.1 | 9.8 |
| waiting: for the cut's batches | 28 | 6% | 4.4 | 31 |
| computing: the match | 114 | 23% | 5.4 | 115 |
| on disk: batches and outcomes | 16 | 3% | 5.8 | 17 |
| waiting: for the proposer | 24 | 5% | 3.7 | 16 |
| sending: the block | 33 | 7% | 4.3 | 41 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.2 | 1% | 5.0 | 6.8 |
| computing: the check | 1.7 | 0% | 6.0 | 0.3 |
| on disk: before the prevote | 2.2 | 0% | 4.1 | 2.7 |
| waiting: for others to prevote | 40 | 8% | 3.5 | 6.7 |
| sending: prevotes | 55 | 11% | 4.1 | 40 |
| computing: prevotes, and their queues | 5.4 | 1% | 5.1 | 3.7 |
| on disk: before the precommit | 3.8 | 1% | 4.5 | 3.5 |
| waiting: for others to precommit | 20 | 4% | 4.1 | 35 |
| sending: precommits | 62 | 13% | 4.5 | 77 |
| computing: precommits, and their queues | 2.9 | 1% | 5.1 | 3.6 |
| on disk: the block | 5.1 | 1% | 4.8 | 4.8 |

That last prevoter was most often validator 12 (10%), 3 (8%), 7 (8%), 9 (8%), 13 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.79 | 4.40 | 5.08 | 5.19 |
| Cores that the host used in programs | 3.41 | 3.86 | 4.54 | 4.61 |
| Cores that it used in the kernel | 0.93 | 1.20 | 1.40 | 1.42 |
| Cores stolen by other guests | 0.01 | 0.08 | 0.59 | 0.73 |
| Idle cores | 1.69 | 2.80 | 3.38 | 3.55 |
| % of the time that some thread waited for a core | 12 | 16 | 26 | 26 |
| % of the time that some thread waited for a disk | 1.02 | 2.66 | 3.55 | 3.61 |
| % of the time that the disk was busy | 6.51 | 8.64 | 12 | 12 |
| Writes to the disk a second | 196 | 367 | 382 | 382 |
| MB/s to the disk | 38 | 90 | 97 | 97 |
| MB/s to validators | 8.83 | 38 | 54 | 59 |
| MB/s to clients | 0.59 | 2.44 | 4.11 | 6.54 |
| Fixed work, ms | 52 | 72 | 96 | 108 |

### Why the last were last

The last tenth to commit a block were late for: a fault (31%), distance (30%), waiting for others (20%), a slower host (9%), its own computing (9%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 30% | 91 | a fault (89%) | sending: the block (44%) | 78 | 4.26 | 0.22 | 0.59 |
| 8 | europe | 13% | 53 | distance (58%) | sending: precommits (29%) | 85 | 4.73 | 0.73 | 4.11 |
| 9 | europe | 10% | 53 | waiting for others (53%) | waiting: for its book to reach the block before (37%) | 73 | 5.08 | 0.14 | 2.82 |
| 5 | singapore | 10% | 35 | distance (50%) | computing: the match (22%) | 84 | 4.45 | 0.59 | 2.59 |
| 6 | singapore | 7% | 36 | a slower host (54%) | sending: the cut (23%) | 108 | 4.40 | 0.05 | 1.84 |
| 10 | europe | 6% | 46 | waiting for others (73%) | waiting: for its book to reach the block before (36%) | 62 | 4.61 | 0.14 | 3.50 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 216 | 33 | 1 | 8 | 878 | 139 | 396 | 396 | 143 | 493 | 544 | 571 | 653 | 767 |
| 305 | 64 | 0 | 3 | 762 | 58 | 448 | 449 | 136 | 307 | 331 | 556 | 635 | 715 |
| 379 | 86 | 0 | 8 | 758 | 206 | 267 | 267 | 127 | 246 | 267 | 397 | 474 | 556 |
| 299 | 62 | 0 | 10 | 745 | 91 | 277 | 277 | 140 | 381 | 404 | 431 | 549 | 663 |
| 240 | 42 | 0 | 11 | 737 | 81 | 371 | 371 | 127 | 298 | 322 | 492 | 581 | 668 |

## From 90 to 120 s

### A crossing order

28373 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.2 | 0.0 | 8.0 | 0.0 |
| To the validator | it is admitted | 7.4 | 1.0 | 17 | 1.0 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 18 | 0.0 |
| Gossip | the proposer has verified it | 61 | 53 | 104 | 82 |
| Waiting for a cut | the cut of its block | 130 | 112 | 281 | 113 |
| Match | the proposer has matched it | 34 | 0.4 | 42 | 0.4 |
| Waiting for the block before | it is proposed | 4.2 | 0.0 | 2.2 | 0.0 |
| Words and proposal | a quorum has prevoted | 87 | 76 | 97 | 78 |
| Prevotes | a quorum has precommitted | 81 | 77 | 85 | 80 |
| Precommits | the client's validator has a quorum's | 70 | 69 | 88 | 89 |
| Commit | that has stored the block | 1.6 | 0.0 | 2.5 | 0.0 |
| Delivery and proof | the client holds the fill | 3.7 | 1.0 | 3.5 | 1.0 |
| **All** |  | 493 | 389 | 748 | 445 |

Typical is the mean of the middle tenth. The p99 is 718. The slowest 1% lost most in: Waiting for a cut (83%), Gossip (7%), The lab is late (5%), To the validator (4%). They heard from validators 10 (31%), 8 (24%), 9 (10%), and were sent in seconds 117 (17%), 111 (8%), 110 (7%).

### A block

116 blocks, of which 0 needed more than one round. They came 255 apart (p99 332), and were proposed 36 after their cuts (p99 73).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 15 | 66 | 98 | 131 | 139 | 140 |  |
| Has the cut | 16 | 37 | 75 | 108 | 108 | 84 | 75 |
| Has its book at the block before | 15 | 37 | 75 | 108 | 108 | 85 |  |
| Has the cut's batches | 15 | 50 | 80 | 112 | 120 | 118 |  |
| Has matched | 15 | 84 | 109 | 143 | 151 | 146 |  |
| Has saved the match | 15 | 89 | 114 | 149 | 157 | 154 | 75 |
| Has the block | 15 | 111 | 124 | 157 | 181 | 170 |  |
| Stops holding it | 16 | 94 | 121 | 158 | 182 | 167 |  |
| Has checked it | 16 | 94 | 121 | 158 | 185 | 167 |  |
| Has prevoted | 16 | 95 | 122 | 159 | 187 | 171 | 76 |
| Has a quorum's prevotes | 16 | 191 | 197 | 227 | 238 | 257 |  |
| Has precommitted | 16 | 192 | 199 | 230 | 244 | 262 | 151 |
| Has a quorum's precommits | 16 | 271 | 277 | 306 | 309 | 343 |  |
| Has committed | 16 | 272 | 279 | 309 | 312 | 344 | 226 |

### What held a validator up

The first 90% to commit a block took a mean of 277 from its cut: 12% computing, 65% sending, 3% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 51 | 18% | 1.6 | 75 |
| waiting: for its book to reach the block before | 0.1 | 0% |  | 0.0 |
| waiting: for the cut's batches | 5.8 | 2% | 2.3 | 6.2 |
| computing: the match | 29 | 10% | 4.6 | 29 |
| on disk: batches and outcomes | 4.5 | 2% | 3.7 | 4.5 |
| waiting: for the proposer | 0.7 | 0% |  | 0.1 |
| sending: the block | 9.8 | 4% | 3.2 | 8.6 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.8 | 1% | 3.8 | 1.4 |
| computing: the check | 0.4 | 0% |  | 0.0 |
| on disk: before the prevote | 1.3 | 0% | 3.1 | 1.1 |
| waiting: for others to prevote | 35 | 13% | 1.2 | 12 |
| sending: prevotes | 59 | 21% | 1.3 | 57 |
| computing: prevotes, and their queues | 1.9 | 1% | 2.0 | 1.4 |
| on disk: before the precommit | 2.0 | 1% | 2.4 | 1.9 |
| waiting: for others to precommit | 12 | 4% | 1.2 | 15 |
| sending: precommits | 60 | 22% | 1.4 | 65 |
| computing: precommits, and their queues | 1.0 | 0% | 2.5 | 1.0 |
| on disk: the block | 1.7 | 1% | 2.8 | 1.8 |

That last prevoter was most often validator 12 (16%), 14 (15%), 13 (11%), 10 (8%), 0 (6%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.41 | 1.79 | 2.20 | 4.80 |
| Cores that the host used in programs | 1.15 | 1.47 | 1.87 | 4.25 |
| Cores that it used in the kernel | 0.49 | 0.77 | 1.07 | 1.10 |
| Cores stolen by other guests | 0.01 | 0.06 | 0.52 | 1.35 |
| Idle cores | 2.09 | 5.62 | 6.11 | 6.23 |
| % of the time that some thread waited for a core | 4.14 | 6.06 | 9.02 | 18 |
| % of the time that some thread waited for a disk | 0.47 | 0.73 | 2.65 | 2.66 |
| % of the time that the disk was busy | 4.14 | 5.27 | 7.66 | 13 |
| Writes to the disk a second | 297 | 303 | 367 | 423 |
| MB/s to the disk | 14 | 23 | 50 | 94 |
| MB/s to validators | 1.20 | 7.26 | 16 | 18 |
| MB/s to clients | 0.04 | 0.79 | 1.44 | 2.11 |
| Fixed work, ms | 52 | 72 | 96 | 108 |

### Why the last were last

The last tenth to commit a block were late for: distance (72%), more work (16%), its own computing (7%), a robbed host (3%), waiting for others (2%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 34% | 43 | distance (55%) | sending: the block (78%) | 78 | 4.80 | 0.50 | 0.09 |
| 5 | singapore | 31% | 33 | distance (92%) | sending: the cut (92%) | 84 | 1.79 | 1.35 | 0.86 |
| 9 | europe | 9% | 49 | distance (55%) | computing: prevotes, and their queues (45%) | 73 | 2.20 | 0.18 | 0.94 |
| 13 | us-east | 9% | 27 | distance (91%) | sending: the cut (91%) | 92 | 1.56 | 0.06 | 0.75 |
| 12 | us-east | 4% | 30 | distance (100%) | sending: the cut (100%) | 72 | 1.41 | 0.02 | 0.79 |
| 10 | europe | 3% | 36 | distance (50%) | computing: prevotes, and their queues (25%) | 62 | 1.94 | 0.31 | 1.29 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 498 | 118 | 0 | 11 | 395 | 79 | 53 | 54 | 118 | 145 | 151 | 175 | 256 | 334 |
| 401 | 93 | 0 | 5 | 332 | 14 | 72 | 73 | 91 | 120 | 125 | 168 | 262 | 344 |
| 487 | 115 | 0 | 11 | 319 | 12 | 46 | 47 | 88 | 114 | 117 | 140 | 224 | 312 |
| 493 | 116 | 0 | 5 | 317 | 18 | 60 | 60 | 85 | 114 | 118 | 152 | 235 | 318 |
| 411 | 95 | 0 | 5 | 309 | 9.9 | 44 | 44 | 84 | 119 | 123 | 139 | 229 | 316 |

## From 120 to 160 s

### A crossing order

36972 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.2 | 0.0 |
| To the validator | it is admitted | 7.4 | 1.0 | 7.6 | 1.0 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 15 | 0.0 |
| Gossip | the proposer has verified it | 61 | 54 | 103 | 81 |
| Waiting for a cut | the cut of its block | 130 | 112 | 286 | 114 |
| Match | the proposer has matched it | 32 | 0.4 | 41 | 0.4 |
| Waiting for the block before | it is proposed | 3.8 | 0.0 | 1.7 | 0.0 |
| Words and proposal | a quorum has prevoted | 88 | 77 | 96 | 79 |
| Prevotes | a quorum has precommitted | 81 | 79 | 85 | 82 |
| Precommits | the client's validator has a quorum's | 70 | 68 | 89 | 88 |
| Commit | that has stored the block | 1.6 | 0.0 | 2.0 | 0.0 |
| Delivery and proof | the client holds the fill | 3.3 | 1.0 | 4.4 | 1.0 |
| **All** |  | 492 | 392 | 731 | 447 |

Typical is the mean of the middle tenth. The p99 is 707. The slowest 1% lost most in: Waiting for a cut (94%), Gossip (5%), Precommits (1%). They heard from validators 10 (28%), 8 (24%), 9 (11%), and were sent in seconds 134 (21%), 148 (7%), 142 (6%).

### A block

157 blocks, of which 0 needed more than one round. They came 253 apart (p99 330), and were proposed 35 after their cuts (p99 64).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 70 | 97 | 135 | 143 | 127 |  |
| Has the cut | 16 | 42 | 75 | 107 | 108 | 83 | 75 |
| Has its book at the block before | 16 | 43 | 75 | 107 | 108 | 83 |  |
| Has the cut's batches | 16 | 54 | 80 | 114 | 122 | 117 |  |
| Has matched | 16 | 93 | 111 | 147 | 168 | 140 |  |
| Has saved the match | 16 | 97 | 116 | 153 | 176 | 144 | 75 |
| Has the block | 15 | 112 | 126 | 154 | 170 | 189 |  |
| Stops holding it | 16 | 99 | 121 | 154 | 161 | 169 |  |
| Has checked it | 16 | 100 | 121 | 154 | 161 | 169 |  |
| Has prevoted | 16 | 101 | 122 | 156 | 164 | 170 | 76 |
| Has a quorum's prevotes | 16 | 192 | 198 | 226 | 239 | 247 |  |
| Has precommitted | 16 | 193 | 203 | 228 | 243 | 249 | 151 |
| Has a quorum's precommits | 16 | 271 | 279 | 304 | 306 | 330 |  |
| Has committed | 16 | 272 | 281 | 306 | 309 | 333 | 226 |

### What held a validator up

The first 90% to commit a block took a mean of 276 from its cut: 12% computing, 64% sending, 3% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 53 | 19% | 1.4 | 75 |
| waiting: for its book to reach the block before | 0.1 | 0% |  | 0.1 |
| waiting: for the cut's batches | 6.6 | 2% | 2.1 | 7.2 |
| computing: the match | 29 | 11% | 4.5 | 29 |
| on disk: batches and outcomes | 4.5 | 2% | 3.5 | 4.7 |
| waiting: for the proposer | 0.7 | 0% |  | 0.0 |
| sending: the block | 5.7 | 2% | 1.8 | 5.3 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.3 | 0% | 2.9 | 1.5 |
| computing: the check | 0.1 | 0% |  | 0.1 |
| on disk: before the prevote | 1.3 | 0% | 2.7 | 1.4 |
| waiting: for others to prevote | 34 | 12% | 1.1 | 14 |
| sending: prevotes | 59 | 21% | 1.2 | 56 |
| computing: prevotes, and their queues | 2.6 | 1% | 1.9 | 0.8 |
| on disk: before the precommit | 2.2 | 1% | 2.0 | 1.9 |
| waiting: for others to precommit | 13 | 5% | 1.0 | 14 |
| sending: precommits | 61 | 22% | 1.3 | 69 |
| computing: precommits, and their queues | 1.0 | 0% |  | 1.1 |
| on disk: the block | 1.7 | 1% | 2.5 | 1.7 |

That last prevoter was most often validator 12 (14%), 13 (10%), 14 (8%), 7 (8%), 9 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.20 | 1.72 | 2.07 | 2.13 |
| Cores that the host used in programs | 1.04 | 1.41 | 1.72 | 1.77 |
| Cores that it used in the kernel | 0.42 | 0.80 | 0.90 | 1.16 |
| Cores stolen by other guests | 0.00 | 0.06 | 0.75 | 2.69 |
| Idle cores | 2.46 | 5.67 | 6.23 | 6.55 |
| % of the time that some thread waited for a core | 3.41 | 6.35 | 7.74 | 20 |
| % of the time that some thread waited for a disk | 0.77 | 0.86 | 1.43 | 3.08 |
| % of the time that the disk was busy | 4.00 | 5.62 | 9.48 | 17 |
| Writes to the disk a second | 309 | 314 | 331 | 344 |
| MB/s to the disk | 21 | 24 | 31 | 38 |
| MB/s to validators | 0.80 | 6.21 | 15 | 16 |
| MB/s to clients | 0.04 | 0.79 | 1.32 | 2.06 |
| Fixed work, ms | 52 | 72 | 96 | 108 |

### Why the last were last

The last tenth to commit a block were late for: distance (65%), its own computing (20%), a robbed host (10%), waiting for others (4%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 22% | 44 | its own computing (54%) | computing: prevotes, and their queues (54%) | 78 | 2.06 | 0.75 | 0.10 |
| 5 | singapore | 20% | 22 | distance (100%) | sending: the cut (97%) | 84 | 1.72 | 0.49 | 0.85 |
| 12 | us-east | 14% | 30 | distance (100%) | sending: the cut (95%) | 72 | 1.40 | 0.04 | 0.79 |
| 3 | tokyo | 12% | 42 | a robbed host (84%) | computing: prevotes, and their queues (74%) | 96 | 2.13 | 2.69 | 1.30 |
| 9 | europe | 7% | 43 | its own computing (82%) | computing: prevotes, and their queues (82%) | 73 | 2.07 | 0.09 | 0.91 |
| 7 | singapore | 6% | 25 | distance (89%) | sending: the cut (89%) | 56 | 1.65 | 0.01 | 0.52 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 564 | 134 | 0 | 11 | 389 | 82 | 54 | 54 | 117 | 142 | 146 | 171 | 253 | 333 |
| 597 | 143 | 0 | 11 | 330 | 7.5 | 60 | 61 | 91 | 118 | 122 | 158 | 241 | 325 |
| 619 | 149 | 0 | 11 | 327 | -1.3 | 64 | 64 | 86 | 117 | 139 | 153 | 238 | 338 |
| 553 | 132 | 0 | 11 | 324 | -3.9 | 34 | 72 | 82 | 113 | 117 | 164 | 246 | 331 |
| 608 | 146 | 0 | 11 | 320 | 14 | 56 | 56 | 117 | 138 | 141 | 167 | 249 | 332 |

