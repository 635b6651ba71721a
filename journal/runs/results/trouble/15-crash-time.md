# Where the time went

16 validators, scale 1, seed 71. Times are in ms.

  commit 89cbd1494130146dde3421c0c5405ffa0c98ed82
  settings: all default
  machines: 24; cores 8; fixed work 52 to 92 (median 73) ms
  round trips: 1 to 248 (median 110) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

37874 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.9 | 0.0 | 3.0 | 0.0 |
| To the validator | it is admitted | 8.2 | 1.0 | 9.0 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 68 | 56 | 62 | 41 |
| Waiting for a cut | the cut of its block | 124 | 112 | 335 | 112 |
| Match | the proposer has matched it | 52 | 0.7 | 81 | 0.8 |
| Waiting for the block before | it is proposed | 8.2 | 0.0 | 5.5 | 0.0 |
| Words and proposal | a quorum has prevoted | 90 | 77 | 96 | 78 |
| Prevotes | a quorum has precommitted | 80 | 79 | 85 | 83 |
| Precommits | the client's validator has a quorum's | 74 | 71 | 77 | 70 |
| Commit | that has stored the block | 1.7 | 0.0 | 3.9 | 0.0 |
| Delivery and proof | the client holds the fill | 7.8 | 1.0 | 13 | 1.0 |
| **All** |  | 529 | 398 | 784 | 387 |

Typical is the mean of the middle tenth. The p99 is 736. The slowest 1% lost most in: Waiting for a cut (99%), Gossip (1%). They heard from validators 5 (21%), 9 (19%), 1 (14%), and were sent in seconds 39 (38%), 33 (12%), 30 (11%).

### A block

76 blocks, of which 0 needed more than one round. They came 256 apart (p99 362), and were proposed 56 after their cuts (p99 109).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 71 | 97 | 136 | 143 | 137 |  |
| Has the cut | 16 | 38 | 75 | 108 | 110 | 84 | 75 |
| Has its book at the block before | 16 | 41 | 75 | 108 | 110 | 84 |  |
| Has the cut's batches | 16 | 56 | 83 | 120 | 132 | 118 |  |
| Has matched | 16 | 110 | 131 | 169 | 204 | 159 |  |
| Has saved the match | 16 | 117 | 138 | 178 | 216 | 166 | 76 |
| Has the block | 15 | 124 | 143 | 177 | 198 | 217 |  |
| Stops holding it | 16 | 119 | 144 | 176 | 185 | 189 |  |
| Has checked it | 16 | 120 | 144 | 177 | 186 | 189 |  |
| Has prevoted | 16 | 121 | 146 | 178 | 188 | 190 | 76 |
| Has a quorum's prevotes | 16 | 213 | 222 | 248 | 272 | 270 |  |
| Has precommitted | 16 | 216 | 223 | 252 | 277 | 273 | 152 |
| Has a quorum's precommits | 16 | 293 | 304 | 329 | 332 | 350 |  |
| Has committed | 16 | 294 | 305 | 331 | 337 | 358 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 301 from its cut: 16% computing, 61% sending, 4% on disk and 19% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 53 | 18% | 1.9 | 74 |
| waiting: for its book to reach the block before | 0.5 | 0% |  | 2.2 |
| waiting: for the cut's batches | 8.9 | 3% | 2.7 | 10 |
| computing: the match | 45 | 15% | 4.8 | 45 |
| on disk: batches and outcomes | 7.0 | 2% | 4.3 | 6.8 |
| waiting: for the proposer | 1.4 | 0% | 2.2 | 0.0 |
| sending: the block | 7.3 | 2% | 2.2 | 8.4 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 0.8 | 0% |  | 0.9 |
| computing: the check | 0.3 | 0% |  | 0.2 |
| on disk: before the prevote | 1.2 | 0% | 3.2 | 1.1 |
| waiting: for others to prevote | 33 | 11% | 1.7 | 9.9 |
| sending: prevotes | 60 | 20% | 1.7 | 56 |
| computing: prevotes, and their queues | 2.7 | 1% | 2.5 | 1.8 |
| on disk: before the precommit | 2.3 | 1% | 2.4 | 3.2 |
| waiting: for others to precommit | 13 | 4% | 1.7 | 14 |
| sending: precommits | 62 | 21% | 2.0 | 70 |
| computing: precommits, and their queues | 1.0 | 0% | 2.8 | 0.8 |
| on disk: the block | 1.6 | 1% | 2.9 | 1.5 |

That last prevoter was most often validator 12 (20%), 8 (14%), 15 (11%), 13 (9%), 14 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.83 | 2.39 | 2.88 | 2.89 |
| Cores that the host used in programs | 1.50 | 1.95 | 2.31 | 2.43 |
| Cores that it used in the kernel | 0.69 | 0.93 | 1.13 | 1.27 |
| Cores stolen by other guests | 0.01 | 0.18 | 0.67 | 1.40 |
| Idle cores | 2.95 | 4.65 | 5.68 | 5.73 |
| % of the time that some thread waited for a core | 5.81 | 8.94 | 13 | 16 |
| % of the time that some thread waited for a disk | 0.71 | 1.46 | 2.37 | 2.66 |
| % of the time that the disk was busy | 5.60 | 7.91 | 10 | 13 |
| Writes to the disk a second | 370 | 395 | 411 | 411 |
| MB/s to the disk | 49 | 65 | 69 | 69 |
| MB/s to validators | 4.46 | 12 | 27 | 41 |
| MB/s to clients | 0.76 | 1.21 | 2.15 | 3.44 |
| Fixed work, ms | 52 | 71 | 91 | 92 |

### Why the last were last

The last tenth to commit a block were late for: distance (61%), a robbed host (18%), its own computing (11%), waiting for others (9%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 25% | 51 | a robbed host (74%) | computing: prevotes, and their queues (63%) | 92 | 2.88 | 1.40 | 1.30 |
| 13 | us-east | 14% | 32 | distance (100%) | sending: the cut (82%) | 64 | 2.39 | 0.59 | 1.00 |
| 7 | singapore | 13% | 32 | distance (80%) | sending: the cut (90%) | 81 | 2.29 | 0.21 | 0.80 |
| 9 | europe | 12% | 53 | its own computing (78%) | computing: prevotes, and their queues (78%) | 70 | 2.89 | 0.34 | 2.04 |
| 2 | tokyo | 8% | 21 | distance (83%) | sending: the cut (83%) | 71 | 2.68 | 0.67 | 1.03 |
| 5 | singapore | 8% | 21 | distance (83%) | sending: the cut (83%) | 75 | 2.56 | 0.18 | 3.44 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 257 | 33 | 0 | 7 | 362 | 43 | 83 | 84 | 87 | 137 | 145 | 173 | 255 | 337 |
| 280 | 39 | 0 | 7 | 345 | 24 | 82 | 82 | 84 | 140 | 149 | 172 | 273 | 339 |
| 249 | 31 | 0 | 3 | 338 | 36 | 70 | 70 | 81 | 125 | 132 | 153 | 231 | 308 |
| 279 | 39 | 0 | 12 | 324 | 5.3 | 43 | 43 | 83 | 151 | 160 | 158 | 247 | 335 |
| 211 | 21 | 0 | 9 | 313 | -37 | 96 | 96 | 116 | 146 | 151 | 185 | 268 | 351 |

## From 40 to 70 s

### A crossing order

190396 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 8.7 | 0.0 | 9.1 | 0.0 |
| To the validator | it is admitted | 15 | 1.0 | 69 | 1.0 |
| Waiting for a batch | it is sealed | 10 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 72 | 54 | 93 | 63 |
| Waiting for a cut | the cut of its block | 157 | 113 | 242 | 113 |
| Match | the proposer has matched it | 105 | 1.1 | 242 | 1.4 |
| Waiting for the block before | it is proposed | 13 | 0.0 | 40 | 0.0 |
| Words and proposal | a quorum has prevoted | 114 | 77 | 143 | 79 |
| Prevotes | a quorum has precommitted | 82 | 78 | 120 | 78 |
| Precommits | the client's validator has a quorum's | 74 | 71 | 219 | 75 |
| Commit | that has stored the block | 2.4 | 0.0 | 66 | 0.0 |
| Delivery and proof | the client holds the fill | 19 | 1.0 | 194 | 1.0 |
| **All** |  | 672 | 396 | 1451 | 411 |

Typical is the mean of the middle tenth. The p99 is 1240. The slowest 1% lost most in: Precommits (25%), Delivery and proof (19%), Waiting for a cut (16%), Match (14%). They heard from validators 5 (38%), 11 (34%), 8 (11%), and were sent in seconds 60 (44%), 42 (15%), 61 (14%).

### A block

101 blocks, of which 0 needed more than one round. They came 277 apart (p99 523), and were proposed 118 after their cuts (p99 366).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 91 | 121 | 175 | 236 | 279 |  |
| Has the cut | 16 | 48 | 76 | 115 | 117 | 115 | 75 |
| Has its book at the block before | 16 | 56 | 80 | 116 | 194 | 116 |  |
| Has the cut's batches | 16 | 79 | 92 | 133 | 233 | 150 |  |
| Has matched | 16 | 166 | 202 | 264 | 424 | 431 |  |
| Has saved the match | 16 | 179 | 210 | 284 | 447 | 453 | 76 |
| Has the block | 15 | 200 | 216 | 253 | 274 | 474 |  |
| Stops holding it | 16 | 200 | 224 | 257 | 286 | 475 |  |
| Has checked it | 16 | 200 | 227 | 274 | 337 | 481 |  |
| Has prevoted | 16 | 201 | 228 | 276 | 339 | 481 | 77 |
| Has a quorum's prevotes | 16 | 292 | 302 | 332 | 366 | 618 |  |
| Has precommitted | 16 | 295 | 308 | 343 | 374 | 622 | 152 |
| Has a quorum's precommits | 16 | 379 | 387 | 409 | 417 | 755 |  |
| Has committed | 16 | 381 | 388 | 411 | 426 | 756 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 414 from its cut: 28% computing, 47% sending, 4% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 56 | 14% | 2.6 | 78 |
| waiting: for its book to reach the block before | 8.2 | 2% | 5.1 | 6.1 |
| waiting: for the cut's batches | 13 | 3% | 3.7 | 18 |
| computing: the match | 103 | 25% | 5.0 | 114 |
| on disk: batches and outcomes | 10 | 2% | 5.6 | 11 |
| waiting: for the proposer | 8.9 | 2% | 3.5 | 1.3 |
| sending: the block | 18 | 4% | 3.7 | 20 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.8 | 0% | 5.1 | 1.1 |
| computing: the check | 6.6 | 2% | 5.8 | 1.5 |
| on disk: before the prevote | 1.5 | 0% | 4.5 | 1.7 |
| waiting: for others to prevote | 37 | 9% | 2.3 | 8.6 |
| sending: prevotes | 55 | 13% | 2.7 | 43 |
| computing: prevotes, and their queues | 3.8 | 1% | 4.0 | 4.9 |
| on disk: before the precommit | 3.5 | 1% | 3.8 | 2.9 |
| waiting: for others to precommit | 17 | 4% | 3.2 | 27 |
| sending: precommits | 63 | 15% | 3.5 | 72 |
| computing: precommits, and their queues | 3.2 | 1% | 5.0 | 2.9 |
| on disk: the block | 3.2 | 1% | 4.8 | 1.9 |

That last prevoter was most often validator 6 (12%), 13 (11%), 2 (10%), 1 (9%), 14 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.89 | 3.66 | 4.62 | 4.74 |
| Cores that the host used in programs | 2.58 | 3.27 | 4.10 | 4.21 |
| Cores that it used in the kernel | 0.75 | 0.98 | 1.14 | 1.28 |
| Cores stolen by other guests | 0.01 | 0.12 | 0.88 | 1.31 |
| Idle cores | 1.24 | 3.39 | 4.44 | 4.55 |
| % of the time that some thread waited for a core | 10 | 13 | 23 | 31 |
| % of the time that some thread waited for a disk | 1.54 | 1.89 | 2.97 | 3.07 |
| % of the time that the disk was busy | 6.09 | 8.27 | 13 | 16 |
| Writes to the disk a second | 373 | 395 | 408 | 408 |
| MB/s to the disk | 66 | 71 | 80 | 82 |
| MB/s to validators | 9.31 | 24 | 52 | 61 |
| MB/s to clients | 1.40 | 2.48 | 4.60 | 8.11 |
| Fixed work, ms | 52 | 71 | 91 | 92 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (48%), distance (33%), its own computing (8%), waiting for others (7%), a slower host (3%), its disk (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 50% | 66 | a robbed host (68%) | waiting: for its book to reach the block before (30%) | 92 | 4.74 | 1.31 | 2.48 |
| 5 | singapore | 18% | 35 | a robbed host (78%) | computing: the match (39%) | 75 | 4.31 | 0.88 | 8.11 |
| 9 | europe | 13% | 42 | its own computing (54%) | computing: prevotes, and their queues (31%) | 70 | 4.25 | 0.12 | 3.64 |
| 2 | tokyo | 4% | 21 | distance (50%) | computing: the check (25%) | 71 | 4.24 | 0.67 | 1.69 |
| 3 | tokyo | 4% | 19 | a slower host (75%) | computing: the check (25%) | 91 | 4.62 | 0.03 | 2.03 |
| 6 | singapore | 3% | 33 | distance (67%) | waiting: for others to precommit (67%) | 55 | 3.20 | 0.01 | 1.40 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 345 | 58 | 0 | 7 | 526 | -80 | 366 | 366 | 92 | 389 | 400 | 459 | 556 | 636 |
| 289 | 42 | 0 | 6 | 523 | -108 | 198 | 198 | 96 | 387 | 418 | 418 | 527 | 649 |
| 352 | 60 | 0 | 14 | 509 | -277 | 369 | 370 | 149 | 431 | 453 | 481 | 704 | 812 |
| 351 | 60 | 0 | 0 | 475 | -179 | 301 | 302 | 119 | 455 | 490 | 477 | 579 | 665 |
| 283 | 40 | 0 | 3 | 433 | -41 | 213 | 214 | 81 | 266 | 305 | 348 | 408 | 482 |

## From 70 to 100 s

### A crossing order

209180 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 7.9 | 0.0 | 9.0 | 0.0 |
| To the validator | it is admitted | 14 | 2.0 | 20 | 1.0 |
| Waiting for a batch | it is sealed | 11 | 0.0 | 10 | 0.0 |
| Gossip | the proposer has verified it | 81 | 59 | 106 | 66 |
| Waiting for a cut | the cut of its block | 226 | 115 | 1009 | 119 |
| Match | the proposer has matched it | 149 | 1.6 | 977 | 4.7 |
| Waiting for the block before | it is proposed | 27 | 0.0 | 0.1 | 0.0 |
| Words and proposal | a quorum has prevoted | 111 | 79 | 93 | 80 |
| Prevotes | a quorum has precommitted | 106 | 80 | 129 | 80 |
| Precommits | the client's validator has a quorum's | 96 | 73 | 121 | 78 |
| Commit | that has stored the block | 2.3 | 0.0 | 5.4 | 0.0 |
| Delivery and proof | the client holds the fill | 19 | 1.9 | 63 | 1.3 |
| **All** |  | 851 | 411 | 2544 | 431 |

Typical is the mean of the middle tenth. The p99 is 2418. The slowest 1% lost most in: Match (71%), Waiting for a cut (28%), Delivery and proof (0%), Precommits (0%). They heard from validators 5 (16%), 8 (10%), 4 (8%), and were sent in seconds 80 (97%), 81 (2%), 83 (1%).

### A block

71 blocks, of which 8 needed more than one round. They came 330 apart (p99 1542), and were proposed 154 after their cuts (p99 993).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 89 | 115 | 160 | 214 | 266 |  |
| Has the cut | 16 | 49 | 80 | 115 | 116 | 115 | 80 |
| Has its book at the block before | 16 | 51 | 81 | 116 | 121 | 120 |  |
| Has the cut's batches | 16 | 76 | 89 | 129 | 173 | 141 |  |
| Has matched | 16 | 179 | 211 | 279 | 368 | 725 |  |
| Has saved the match | 16 | 191 | 226 | 297 | 384 | 778 | 81 |
| Has the block | 15 | 230 | 261 | 279 | 311 | 1138 |  |
| Stops holding it | 16 | 232 | 258 | 287 | 313 | 1139 |  |
| Has checked it | 16 | 232 | 260 | 302 | 344 | 1139 |  |
| Has prevoted | 16 | 235 | 263 | 306 | 346 | 1140 | 81 |
| Has a quorum's prevotes | 16 | 338 | 357 | 390 | 410 | 1260 |  |
| Has precommitted | 16 | 343 | 359 | 394 | 413 | 1262 | 162 |
| Has a quorum's precommits | 16 | 456 | 468 | 502 | 505 | 1372 |  |
| Has committed | 16 | 458 | 470 | 503 | 506 | 1372 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 528 from its cut: 31% computing, 42% sending, 4% on disk and 23% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 11% | 2.6 | 87 |
| waiting: for its book to reach the block before | 6.3 | 1% | 4.3 | 0.4 |
| waiting: for the cut's batches | 13 | 2% | 3.6 | 11 |
| computing: the match | 133 | 25% | 5.0 | 143 |
| on disk: batches and outcomes | 14 | 3% | 5.6 | 14 |
| waiting: for the proposer | 24 | 5% | 2.9 | 12 |
| sending: the block | 39 | 7% | 2.8 | 48 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.0 | 0% | 4.5 | 1.0 |
| computing: the check | 6.9 | 1% | 5.8 | 3.7 |
| on disk: before the prevote | 1.6 | 0% | 4.2 | 1.8 |
| waiting: for others to prevote | 47 | 9% | 2.4 | 16 |
| sending: prevotes | 57 | 11% | 2.7 | 42 |
| computing: prevotes, and their queues | 15 | 3% | 3.2 | 13 |
| on disk: before the precommit | 3.1 | 1% | 3.4 | 4.1 |
| waiting: for others to precommit | 32 | 6% | 2.8 | 51 |
| sending: precommits | 66 | 12% | 3.3 | 84 |
| computing: precommits, and their queues | 8.1 | 2% | 3.3 | 7.4 |
| on disk: the block | 2.0 | 0% | 4.0 | 2.3 |

That last prevoter was most often validator 13 (11%), 5 (10%), 7 (8%), 0 (7%), 1 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.93 | 3.40 | 4.30 | 4.42 |
| Cores that the host used in programs | 2.59 | 3.02 | 3.78 | 3.97 |
| Cores that it used in the kernel | 0.85 | 0.98 | 1.20 | 1.21 |
| Cores stolen by other guests | 0.01 | 0.10 | 0.57 | 1.13 |
| Idle cores | 1.82 | 3.65 | 4.36 | 4.39 |
| % of the time that some thread waited for a core | 10 | 13 | 20 | 25 |
| % of the time that some thread waited for a disk | 1.13 | 1.79 | 2.27 | 2.85 |
| % of the time that the disk was busy | 5.31 | 6.93 | 9.37 | 13 |
| Writes to the disk a second | 332 | 337 | 356 | 356 |
| MB/s to the disk | 60 | 61 | 67 | 68 |
| MB/s to validators | 13 | 27 | 41 | 46 |
| MB/s to clients | 2.18 | 2.87 | 4.95 | 6.97 |
| Fixed work, ms | 52 | 71 | 91 | 92 |

### Why the last were last

The last tenth to commit a block were late for: a fault (25%), distance (24%), a robbed host (20%), more work (17%), waiting for others (8%), its own computing (6%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 28% | 70 | a robbed host (70%) | computing: the check (30%) | 92 | 4.30 | 1.13 | 2.18 |
| 9 | europe | 20% | 55 | more work (86%) | computing: prevotes, and their queues (29%) | 70 | 4.42 | 0.30 | 2.51 |
| 1 | tokyo | 11% | 38 | distance (50%) | sending: the cut (25%) | 77 | 3.84 | 0.18 | 3.42 |
| 3 | tokyo | 11% | 46 | a fault (100%) | waiting: for others to precommit (50%) | 91 | 3.84 | 0.04 | 2.36 |
| 0 | tokyo | 10% | 42 | distance (71%) | waiting: for others to precommit (57%) | 76 | 3.18 | 0.01 | 2.87 |
| 4 | tokyo | 8% | 34 | a fault (100%) | sending: the cut (33%) | 75 | 3.25 | 0.01 | 4.14 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 410 | 81 | 1 | 11 | 1542 | 223 | 1190 | 993 | 113 | 519 | 547 | 1081 | 1211 | 1333 |
| 418 | 87 | 0 | 2 | 1193 | -157 | 249 | 249 | 78 | 237 | 249 | 1140 | 1262 | 1372 |
| 405 | 78 | 1 | 10 | 1087 | 607 | 145 | 145 | 87 | 264 | 282 | 285 | 374 | 500 |
| 413 | 84 | 0 | 9 | 1062 | 285 | 448 | 449 | 115 | 402 | 428 | 574 | 663 | 810 |
| 412 | 83 | 1 | 5 | 897 | 121 | 451 | 451 | 121 | 433 | 462 | 548 | 681 | 788 |

## From 100 to 140 s

### A crossing order

91662 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.9 | 0.0 | 2.4 | 0.0 |
| To the validator | it is admitted | 9.5 | 1.0 | 10.0 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 74 | 58 | 85 | 59 |
| Waiting for a cut | the cut of its block | 141 | 114 | 735 | 114 |
| Match | the proposer has matched it | 84 | 0.8 | 119 | 2.1 |
| Waiting for the block before | it is proposed | 10 | 0.0 | 0.4 | 0.0 |
| Words and proposal | a quorum has prevoted | 101 | 79 | 95 | 79 |
| Prevotes | a quorum has precommitted | 80 | 80 | 92 | 79 |
| Precommits | the client's validator has a quorum's | 73 | 72 | 71 | 75 |
| Commit | that has stored the block | 2.0 | 0.0 | 2.6 | 0.0 |
| Delivery and proof | the client holds the fill | 10.0 | 1.0 | 15 | 1.0 |
| **All** |  | 601 | 405 | 1240 | 409 |

Typical is the mean of the middle tenth. The p99 is 1134. The slowest 1% lost most in: Waiting for a cut (100%). They heard from validators 5 (19%), 9 (11%), 12 (11%), and were sent in seconds 132 (59%), 133 (38%), 126 (3%).

### A block

139 blocks, of which 1 needed more than one round. They came 272 apart (p99 638), and were proposed 88 after their cuts (p99 198).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 79 | 103 | 143 | 168 | 161 |  |
| Has the cut | 16 | 48 | 81 | 115 | 116 | 104 | 80 |
| Has its book at the block before | 16 | 50 | 81 | 115 | 116 | 115 |  |
| Has the cut's batches | 16 | 77 | 88 | 121 | 134 | 121 |  |
| Has matched | 16 | 137 | 162 | 210 | 258 | 214 |  |
| Has saved the match | 16 | 144 | 170 | 223 | 276 | 223 | 81 |
| Has the block | 15 | 168 | 188 | 219 | 243 | 324 |  |
| Stops holding it | 16 | 164 | 188 | 217 | 234 | 290 |  |
| Has checked it | 16 | 165 | 190 | 220 | 245 | 290 |  |
| Has prevoted | 16 | 167 | 192 | 222 | 247 | 292 | 81 |
| Has a quorum's prevotes | 16 | 255 | 269 | 295 | 326 | 374 |  |
| Has precommitted | 16 | 258 | 271 | 300 | 330 | 379 | 162 |
| Has a quorum's precommits | 16 | 339 | 351 | 375 | 382 | 460 |  |
| Has committed | 16 | 341 | 353 | 377 | 388 | 467 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 349 from its cut: 21% computing, 55% sending, 4% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 16% | 1.9 | 82 |
| waiting: for its book to reach the block before | 0.7 | 0% |  | 1.6 |
| waiting: for the cut's batches | 9.1 | 3% | 3.0 | 9.9 |
| computing: the match | 69 | 20% | 4.7 | 70 |
| on disk: batches and outcomes | 8.8 | 3% | 4.9 | 9.0 |
| waiting: for the proposer | 5.6 | 2% | 2.1 | 0.5 |
| sending: the block | 16 | 5% | 2.2 | 21 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 0.9 | 0% |  | 1.0 |
| computing: the check | 1.0 | 0% |  | 0.4 |
| on disk: before the prevote | 1.3 | 0% | 3.8 | 1.4 |
| waiting: for others to prevote | 37 | 11% | 1.8 | 10 |
| sending: prevotes | 56 | 16% | 1.9 | 46 |
| computing: prevotes, and their queues | 2.1 | 1% | 2.8 | 1.3 |
| on disk: before the precommit | 2.5 | 1% | 2.7 | 2.4 |
| waiting: for others to precommit | 16 | 5% | 1.9 | 24 |
| sending: precommits | 62 | 18% | 2.5 | 69 |
| computing: precommits, and their queues | 1.2 | 0% | 3.5 | 1.5 |
| on disk: the block | 1.5 | 0% | 3.5 | 1.9 |

That last prevoter was most often validator 5 (14%), 15 (10%), 4 (9%), 14 (9%), 8 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.15 | 2.69 | 3.28 | 3.34 |
| Cores that the host used in programs | 1.92 | 2.32 | 2.78 | 2.89 |
| Cores that it used in the kernel | 0.65 | 0.91 | 1.16 | 1.19 |
| Cores stolen by other guests | 0.00 | 0.08 | 1.69 | 2.15 |
| Idle cores | 1.81 | 4.42 | 5.08 | 5.37 |
| % of the time that some thread waited for a core | 6.66 | 10 | 20 | 26 |
| % of the time that some thread waited for a disk | 0.93 | 1.09 | 2.11 | 2.78 |
| % of the time that the disk was busy | 5.07 | 6.50 | 13 | 15 |
| Writes to the disk a second | 331 | 350 | 352 | 354 |
| MB/s to the disk | 40 | 45 | 45 | 46 |
| MB/s to validators | 5.78 | 15 | 33 | 47 |
| MB/s to clients | 0.88 | 1.47 | 2.67 | 4.30 |
| Fixed work, ms | 52 | 71 | 91 | 92 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (52%), distance (28%), a fault (12%), its own computing (5%), waiting for others (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 40% | 50 | a robbed host (71%) | computing: prevotes, and their queues (41%) | 92 | 3.34 | 2.15 | 1.49 |
| 5 | singapore | 30% | 33 | a robbed host (76%) | computing: the match (43%) | 75 | 3.08 | 1.69 | 4.30 |
| 2 | tokyo | 6% | 26 | a fault (78%) | sending: the cut (89%) | 71 | 3.02 | 0.20 | 1.29 |
| 13 | us-east | 6% | 27 | a fault (62%) | sending: the cut (75%) | 64 | 2.51 | 0.07 | 1.22 |
| 9 | europe | 4% | 45 | its own computing (100%) | computing: prevotes, and their queues (80%) | 70 | 3.28 | 0.19 | 2.50 |
| 4 | tokyo | 3% | 24 | a fault (75%) | sending: the cut (75%) | 75 | 2.47 | 0.01 | 2.67 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 569 | 133 | 1 | 7 | 974 | 612 | 116 | 116 | 85 | 178 | 188 | 206 | 307 | 383 |
| 547 | 126 | 0 | 11 | 638 | 102 | 278 | 278 | 101 | 209 | 217 | 376 | 461 | 553 |
| 515 | 117 | 0 | 11 | 517 | 71 | 181 | 184 | 92 | 177 | 183 | 290 | 373 | 467 |
| 519 | 118 | 0 | 5 | 485 | 43 | 197 | 198 | 89 | 171 | 183 | 290 | 379 | 461 |
| 558 | 130 | 0 | 11 | 474 | 37 | 180 | 181 | 97 | 181 | 187 | 273 | 356 | 445 |

## From 140 to 180 s

### A crossing order

75467 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.0 | 0.0 | 3.5 | 0.0 |
| To the validator | it is admitted | 8.7 | 1.0 | 9.6 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 13 | 0.0 |
| Gossip | the proposer has verified it | 69 | 55 | 78 | 57 |
| Waiting for a cut | the cut of its block | 132 | 114 | 325 | 112 |
| Match | the proposer has matched it | 65 | 0.7 | 232 | 1.0 |
| Waiting for the block before | it is proposed | 7.6 | 0.0 | 2.8 | 0.0 |
| Words and proposal | a quorum has prevoted | 96 | 78 | 114 | 77 |
| Prevotes | a quorum has precommitted | 80 | 80 | 62 | 77 |
| Precommits | the client's validator has a quorum's | 70 | 71 | 80 | 74 |
| Commit | that has stored the block | 1.4 | 0.0 | 2.7 | 0.0 |
| Delivery and proof | the client holds the fill | 7.3 | 1.0 | 8.5 | 1.0 |
| **All** |  | 552 | 400 | 931 | 399 |

Typical is the mean of the middle tenth. The p99 is 841. The slowest 1% lost most in: Waiting for a cut (51%), Match (49%). They heard from validators 5 (24%), 4 (12%), 1 (9%), and were sent in seconds 144 (76%), 175 (18%), 147 (4%).

### A block

149 blocks, of which 0 needed more than one round. They came 267 apart (p99 499), and were proposed 68 after their cuts (p99 179).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 76 | 99 | 137 | 146 | 138 |  |
| Has the cut | 16 | 40 | 80 | 115 | 115 | 94 | 80 |
| Has its book at the block before | 16 | 45 | 80 | 115 | 115 | 115 |  |
| Has the cut's batches | 16 | 55 | 86 | 120 | 125 | 120 |  |
| Has matched | 16 | 118 | 141 | 179 | 203 | 228 |  |
| Has saved the match | 16 | 125 | 149 | 188 | 213 | 232 | 81 |
| Has the block | 15 | 146 | 169 | 191 | 203 | 297 |  |
| Stops holding it | 16 | 137 | 162 | 188 | 197 | 264 |  |
| Has checked it | 16 | 137 | 162 | 188 | 202 | 264 |  |
| Has prevoted | 16 | 138 | 164 | 189 | 203 | 265 | 81 |
| Has a quorum's prevotes | 16 | 229 | 245 | 263 | 277 | 345 |  |
| Has precommitted | 16 | 231 | 247 | 265 | 280 | 347 | 162 |
| Has a quorum's precommits | 16 | 308 | 326 | 341 | 345 | 429 |  |
| Has committed | 16 | 310 | 327 | 343 | 349 | 431 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 320 from its cut: 18% computing, 58% sending, 3% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 17% | 1.9 | 78 |
| waiting: for its book to reach the block before | 0.6 | 0% |  | 1.1 |
| waiting: for the cut's batches | 7.7 | 2% | 2.8 | 7.9 |
| computing: the match | 54 | 17% | 4.7 | 55 |
| on disk: batches and outcomes | 6.5 | 2% | 4.5 | 6.6 |
| waiting: for the proposer | 3.1 | 1% | 2.3 | 0.9 |
| sending: the block | 13 | 4% | 2.1 | 19 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 0.9 | 0% |  | 1.0 |
| computing: the check | 0.6 | 0% |  | 0.2 |
| on disk: before the prevote | 1.1 | 0% | 3.4 | 1.1 |
| waiting: for others to prevote | 37 | 12% | 1.6 | 10 |
| sending: prevotes | 57 | 18% | 1.6 | 47 |
| computing: prevotes, and their queues | 2.4 | 1% | 2.9 | 0.8 |
| on disk: before the precommit | 2.0 | 1% | 2.5 | 2.0 |
| waiting: for others to precommit | 17 | 5% | 1.7 | 22 |
| sending: precommits | 60 | 19% | 2.2 | 72 |
| computing: precommits, and their queues | 0.8 | 0% |  | 1.2 |
| on disk: the block | 1.3 | 0% | 3.1 | 1.3 |

That last prevoter was most often validator 15 (17%), 5 (13%), 12 (10%), 10 (8%), 11 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.97 | 2.37 | 2.90 | 3.06 |
| Cores that the host used in programs | 1.67 | 2.04 | 2.47 | 2.69 |
| Cores that it used in the kernel | 0.68 | 0.85 | 1.07 | 1.09 |
| Cores stolen by other guests | 0.01 | 0.08 | 0.96 | 1.07 |
| Idle cores | 3.44 | 4.82 | 5.44 | 5.48 |
| % of the time that some thread waited for a core | 6.98 | 8.52 | 15 | 16 |
| % of the time that some thread waited for a disk | 0.65 | 0.87 | 1.53 | 1.54 |
| % of the time that the disk was busy | 4.54 | 6.20 | 9.48 | 9.57 |
| Writes to the disk a second | 332 | 345 | 351 | 356 |
| MB/s to the disk | 33 | 37 | 38 | 38 |
| MB/s to validators | 4.51 | 12 | 25 | 41 |
| MB/s to clients | 0.73 | 1.27 | 2.19 | 3.37 |
| Fixed work, ms | 52 | 71 | 91 | 92 |

### Why the last were last

The last tenth to commit a block were late for: distance (64%), a robbed host (30%), waiting for others (5%), more work (1%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | europe | 20% | 45 | a robbed host (67%) | computing: prevotes, and their queues (50%) | 92 | 2.90 | 0.83 | 1.38 |
| 5 | singapore | 19% | 35 | a robbed host (54%) | sending: the cut (50%) | 75 | 2.73 | 1.07 | 3.37 |
| 13 | us-east | 14% | 31 | distance (95%) | sending: the cut (90%) | 64 | 2.31 | 0.30 | 1.06 |
| 10 | europe | 13% | 49 | distance (53%) | sending: the cut (37%) | 77 | 2.37 | 0.96 | 1.27 |
| 2 | tokyo | 6% | 28 | distance (89%) | sending: the cut (78%) | 71 | 2.61 | 0.08 | 1.18 |
| 1 | tokyo | 5% | 25 | distance (100%) | sending: the cut (86%) | 77 | 2.63 | 0.22 | 1.72 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 610 | 144 | 0 | 2 | 545 | 7.7 | 287 | 288 | 85 | 256 | 266 | 413 | 465 | 543 |
| 726 | 175 | 0 | 9 | 499 | 77 | 178 | 179 | 91 | 162 | 178 | 265 | 347 | 431 |
| 594 | 140 | 0 | 9 | 338 | -44 | 136 | 136 | 90 | 156 | 163 | 225 | 310 | 399 |
| 605 | 143 | 0 | 9 | 318 | -46 | 94 | 94 | 119 | 161 | 165 | 216 | 292 | 369 |
| 659 | 158 | 0 | 7 | 316 | 1.2 | 74 | 74 | 86 | 149 | 157 | 165 | 254 | 340 |

