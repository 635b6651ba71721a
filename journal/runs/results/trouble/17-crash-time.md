# Where the time went

16 validators, scale 1, seed 71. Times are in ms.

  commit unknown
  settings: all default
  machines: 24; cores 8; fixed work 56 to 111 (median 73) ms
  round trips: 1 to 245 (median 111) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

37891 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.1 | 0.0 | 3.9 | 0.0 |
| To the validator | it is admitted | 8.8 | 1.0 | 10 | 1.0 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 13 | 0.0 |
| Gossip | the proposer has verified it | 67 | 53 | 86 | 62 |
| Waiting for a cut | the cut of its block | 135 | 113 | 317 | 114 |
| Match | the proposer has matched it | 58 | 0.7 | 90 | 0.8 |
| Waiting for the block before | it is proposed | 12 | 0.0 | 9.5 | 0.0 |
| Words and proposal | a quorum has prevoted | 95 | 78 | 113 | 78 |
| Prevotes | a quorum has precommitted | 80 | 78 | 79 | 78 |
| Precommits | the client's validator has a quorum's | 70 | 70 | 84 | 76 |
| Commit | that has stored the block | 2.9 | 0.0 | 5.4 | 0.0 |
| Delivery and proof | the client holds the fill | 7.7 | 1.0 | 11 | 1.0 |
| **All** |  | 551 | 395 | 822 | 410 |

Typical is the mean of the middle tenth. The p99 is 775. The slowest 1% lost most in: Waiting for a cut (91%), Match (9%). They heard from validators 5 (41%), 9 (12%), 1 (9%), and were sent in seconds 39 (18%), 36 (16%), 24 (14%).

### A block

74 blocks, of which 0 needed more than one round. They came 262 apart (p99 353), and were proposed 66 after their cuts (p99 138).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 74 | 100 | 135 | 144 | 145 |  |
| Has the cut | 16 | 37 | 76 | 115 | 115 | 85 | 75 |
| Has its book at the block before | 16 | 37 | 76 | 115 | 115 | 109 |  |
| Has the cut's batches | 16 | 57 | 85 | 121 | 127 | 119 |  |
| Has matched | 16 | 117 | 137 | 173 | 197 | 168 |  |
| Has saved the match | 16 | 125 | 146 | 181 | 206 | 174 | 76 |
| Has the block | 15 | 143 | 159 | 187 | 202 | 250 |  |
| Stops holding it | 16 | 136 | 161 | 186 | 196 | 228 |  |
| Has checked it | 16 | 138 | 162 | 189 | 202 | 228 |  |
| Has prevoted | 16 | 139 | 163 | 191 | 203 | 229 | 76 |
| Has a quorum's prevotes | 16 | 228 | 241 | 260 | 272 | 305 |  |
| Has precommitted | 16 | 231 | 242 | 262 | 274 | 307 | 152 |
| Has a quorum's precommits | 16 | 309 | 319 | 340 | 342 | 387 |  |
| Has committed | 16 | 311 | 322 | 343 | 346 | 390 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 318 from its cut: 17% computing, 59% sending, 4% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 54 | 17% | 1.9 | 80 |
| waiting: for its book to reach the block before | 0.5 | 0% |  | 0.2 |
| waiting: for the cut's batches | 8.9 | 3% | 2.9 | 8.4 |
| computing: the match | 49 | 15% | 4.8 | 51 |
| on disk: batches and outcomes | 6.8 | 2% | 4.5 | 7.0 |
| waiting: for the proposer | 3.1 | 1% | 2.3 | 0.2 |
| sending: the block | 14 | 4% | 2.1 | 16 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.9 | 1% | 3.9 | 2.2 |
| computing: the check | 0.8 | 0% |  | 0.1 |
| on disk: before the prevote | 1.2 | 0% | 3.3 | 1.2 |
| waiting: for others to prevote | 36 | 11% | 1.6 | 11 |
| sending: prevotes | 58 | 18% | 1.7 | 51 |
| computing: prevotes, and their queues | 1.9 | 1% | 2.9 | 0.6 |
| on disk: before the precommit | 1.8 | 1% | 2.5 | 1.6 |
| waiting: for others to precommit | 15 | 5% | 1.7 | 18 |
| sending: precommits | 60 | 19% | 2.2 | 72 |
| computing: precommits, and their queues | 0.9 | 0% |  | 1.0 |
| on disk: the block | 2.9 | 1% | 3.2 | 2.8 |

That last prevoter was most often validator 12 (14%), 13 (12%), 1 (9%), 14 (8%), 15 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.24 | 2.38 | 3.06 | 3.27 |
| Cores that the host used in programs | 1.91 | 1.97 | 2.47 | 2.82 |
| Cores that it used in the kernel | 0.73 | 0.94 | 1.11 | 1.13 |
| Cores stolen by other guests | 0.02 | 0.06 | 0.32 | 0.51 |
| Idle cores | 3.87 | 4.87 | 5.16 | 5.17 |
| % of the time that some thread waited for a core | 6.88 | 8.59 | 12 | 14 |
| % of the time that some thread waited for a disk | 0.75 | 1.01 | 2.03 | 2.65 |
| % of the time that the disk was busy | 5.47 | 6.75 | 8.97 | 10 |
| Writes to the disk a second | 344 | 368 | 395 | 408 |
| MB/s to the disk | 46 | 54 | 70 | 71 |
| MB/s to validators | 4.56 | 12 | 27 | 41 |
| MB/s to clients | 0.72 | 1.21 | 2.18 | 3.34 |
| Fixed work, ms | 57 | 73 | 94 | 111 |

### Why the last were last

The last tenth to commit a block were late for: distance (74%), more work (12%), a slower host (5%), its own computing (5%), waiting for others (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 9 | europe | 20% | 48 | more work (60%) | computing: prevotes, and their queues (40%) | 75 | 3.27 | 0.05 | 2.05 |
| 11 | europe | 19% | 47 | distance (64%) | sending: the cut (57%) | 67 | 2.64 | 0.32 | 1.31 |
| 6 | singapore | 15% | 34 | distance (73%) | sending: the cut (64%) | 111 | 2.57 | 0.10 | 0.72 |
| 13 | us-east | 14% | 28 | distance (100%) | sending: the cut (100%) | 91 | 2.44 | 0.02 | 0.99 |
| 3 | tokyo | 8% | 28 | distance (100%) | sending: the cut (83%) | 91 | 3.06 | 0.06 | 1.21 |
| 5 | singapore | 5% | 35 | distance (75%) | sending: the cut (75%) | 94 | 2.36 | 0.20 | 3.34 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 266 | 31 | 0 | 7 | 353 | 33 | 68 | 69 | 83 | 143 | 150 | 167 | 250 | 332 |
| 257 | 29 | 0 | 15 | 325 | 21 | 66 | 66 | 77 | 137 | 148 | 152 | 226 | 310 |
| 230 | 22 | 0 | 6 | 323 | -14 | 72 | 76 | 100 | 159 | 164 | 195 | 284 | 360 |
| 292 | 38 | 0 | 8 | 320 | -35 | 41 | 100 | 85 | 133 | 139 | 190 | 273 | 357 |
| 289 | 37 | 0 | 11 | 318 | -61 | 50 | 127 | 91 | 136 | 146 | 220 | 302 | 386 |

## From 40 to 70 s

### A crossing order

178035 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 7.9 | 0.0 | 27 | 0.0 |
| To the validator | it is admitted | 19 | 1.0 | 638 | 2.6 |
| Waiting for a batch | it is sealed | 11 | 0.0 | 59 | 0.0 |
| Gossip | the proposer has verified it | 81 | 61 | 57 | 56 |
| Waiting for a cut | the cut of its block | 202 | 114 | 6510 | 124 |
| Match | the proposer has matched it | 166 | 1.4 | 559 | 11 |
| Waiting for the block before | it is proposed | 55 | 0.0 | 3.2 | 0.0 |
| Words and proposal | a quorum has prevoted | 149 | 79 | 1033 | 89 |
| Prevotes | a quorum has precommitted | 86 | 79 | 118 | 74 |
| Precommits | the client's validator has a quorum's | 76 | 74 | 184 | 60 |
| Commit | that has stored the block | 10 | 0.0 | 58 | 0.0 |
| Delivery and proof | the client holds the fill | 23 | 1.0 | 78 | 22 |
| **All** |  | 887 | 411 | 9324 | 438 |

Typical is the mean of the middle tenth. The p99 is 8726. The slowest 1% lost most in: Waiting for a cut (100%), To the validator (0%). They heard from validators 0 (18%), 1 (13%), 9 (12%), and were sent in seconds 67 (30%), 63 (24%), 66 (21%).

### A block

65 blocks, of which 3 needed more than one round. They came 306 apart (p99 3496), and were proposed 180 after their cuts (p99 1482).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 92 | 123 | 192 | 251 | 312 |  |
| Has the cut | 16 | 45 | 80 | 115 | 115 | 115 | 80 |
| Has its book at the block before | 16 | 73 | 81 | 116 | 169 | 121 |  |
| Has the cut's batches | 16 | 82 | 95 | 155 | 219 | 141 |  |
| Has matched | 16 | 195 | 220 | 313 | 439 | 1379 |  |
| Has saved the match | 16 | 208 | 234 | 327 | 452 | 1456 | 81 |
| Has the block | 15 | 290 | 294 | 346 | 375 | 1834 |  |
| Stops holding it | 16 | 284 | 309 | 351 | 394 | 1964 |  |
| Has checked it | 16 | 284 | 309 | 351 | 401 | 1965 |  |
| Has prevoted | 16 | 285 | 310 | 352 | 401 | 1967 | 82 |
| Has a quorum's prevotes | 16 | 376 | 395 | 422 | 468 | 2083 |  |
| Has precommitted | 16 | 383 | 398 | 425 | 472 | 2144 | 162 |
| Has a quorum's precommits | 16 | 454 | 479 | 490 | 539 | 2225 |  |
| Has committed | 16 | 467 | 486 | 501 | 552 | 2285 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 571 from its cut: 32% computing, 40% sending, 6% on disk and 22% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 10% | 2.8 | 85 |
| waiting: for its book to reach the block before | 11 | 2% | 5.4 | 13 |
| waiting: for the cut's batches | 15 | 3% | 4.1 | 12 |
| computing: the match | 171 | 30% | 5.2 | 177 |
| on disk: batches and outcomes | 16 | 3% | 5.7 | 19 |
| waiting: for the proposer | 30 | 5% | 2.4 | 14 |
| sending: the block | 53 | 9% | 3.3 | 62 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 2% | 4.2 | 14 |
| computing: the check | 2.9 | 1% | 5.7 | 0.4 |
| on disk: before the prevote | 2.6 | 0% | 3.7 | 2.6 |
| waiting: for others to prevote | 40 | 7% | 2.4 | 7.1 |
| sending: prevotes | 58 | 10% | 3.0 | 46 |
| computing: prevotes, and their queues | 4.4 | 1% | 4.7 | 3.9 |
| on disk: before the precommit | 3.6 | 1% | 4.3 | 1.8 |
| waiting: for others to precommit | 18 | 3% | 3.3 | 33 |
| sending: precommits | 61 | 11% | 3.6 | 73 |
| computing: precommits, and their queues | 4.0 | 1% | 4.8 | 3.7 |
| on disk: the block | 9.9 | 2% | 4.5 | 10 |

That last prevoter was most often validator 0 (12%), 12 (12%), 2 (11%), 14 (11%), 11 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.33 | 3.88 | 4.82 | 5.12 |
| Cores that the host used in programs | 2.78 | 3.23 | 4.22 | 4.29 |
| Cores that it used in the kernel | 1.06 | 1.31 | 1.47 | 1.54 |
| Cores stolen by other guests | 0.01 | 0.09 | 0.55 | 0.87 |
| Idle cores | 2.01 | 3.08 | 3.86 | 3.90 |
| % of the time that some thread waited for a core | 11 | 13 | 19 | 19 |
| % of the time that some thread waited for a disk | 0.87 | 1.08 | 1.45 | 1.48 |
| % of the time that the disk was busy | 4.27 | 5.90 | 7.33 | 7.92 |
| Writes to the disk a second | 253 | 263 | 270 | 272 |
| MB/s to the disk | 46 | 47 | 50 | 55 |
| MB/s to validators | 10 | 26 | 47 | 61 |
| MB/s to clients | 1.90 | 2.71 | 4.61 | 7.21 |
| Fixed work, ms | 57 | 73 | 94 | 111 |

### Why the last were last

The last tenth to commit a block were late for: distance (34%), more work (17%), waiting for others (15%), its own computing (12%), a slower host (11%), a robbed host (9%), its disk (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 3 | tokyo | 18% | 170 | more work (92%) | computing: the check (33%) | 91 | 5.12 | 0.09 | 2.39 |
| 10 | europe | 12% | 63 | a robbed host (75%) | computing: prevotes, and their queues (50%) | 73 | 3.80 | 0.87 | 1.90 |
| 6 | singapore | 11% | 36 | a slower host (57%) | sending: precommits (43%) | 111 | 4.13 | 0.14 | 2.21 |
| 9 | europe | 11% | 48 | its own computing (57%) | computing: the match (57%) | 75 | 4.82 | 0.08 | 3.73 |
| 11 | europe | 11% | 50 | distance (71%) | sending: the cut (57%) | 67 | 4.18 | 0.22 | 2.53 |
| 13 | us-east | 8% | 58 | distance (60%) | sending: the block (60%) | 91 | 3.88 | 0.01 | 2.79 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 359 | 62 | 1 | 13 | 3496 | 1339 | 1328 | 1329 | 124 | 1263 | 1365 | 1882 | 1998 | 2214 |
| 361 | 67 | 1 | 7 | 3257 | 1078 | 1367 | 1369 | 132 | 1360 | 1455 | 1905 | 2019 | 2223 |
| 360 | 64 | 0 | 4 | 1942 | -324 | 1476 | 1482 | 87 | 1379 | 1456 | 1967 | 2144 | 2285 |
| 319 | 48 | 1 | 10 | 847 | 223 | 230 | 230 | 97 | 383 | 418 | 460 | 561 | 641 |
| 313 | 45 | 0 | 9 | 701 | 75 | 250 | 251 | 102 | 298 | 316 | 430 | 543 | 665 |

## From 70 to 100 s

### A crossing order

174951 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 11 | 0.0 | 23 | 0.0 |
| To the validator | it is admitted | 62 | 39 | 1140 | 14 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 45 | 0.0 |
| Gossip | the proposer has verified it | 93 | 59 | 52 | 50 |
| Waiting for a cut | the cut of its block | 325 | 120 | 3709 | 113 |
| Match | the proposer has matched it | 217 | 2.0 | 520 | 3.8 |
| Waiting for the block before | it is proposed | 150 | 0.0 | 493 | 0.0 |
| Words and proposal | a quorum has prevoted | 156 | 86 | 446 | 78 |
| Prevotes | a quorum has precommitted | 148 | 83 | 281 | 76 |
| Precommits | the client's validator has a quorum's | 91 | 70 | 117 | 76 |
| Commit | that has stored the block | 9.6 | 0.0 | 39 | 0.0 |
| Delivery and proof | the client holds the fill | 66 | 39 | 103 | 33 |
| **All** |  | 1342 | 498 | 6969 | 444 |

Typical is the mean of the middle tenth. The p99 is 6391. The slowest 1% lost most in: Waiting for a cut (86%), To the validator (14%), Waiting for a batch (0%), Delivery and proof (0%). They heard from validators 3 (17%), 1 (14%), 0 (14%), and were sent in seconds 70 (83%), 76 (8%), 75 (3%).

### A block

47 blocks, of which 3 needed more than one round. They came 428 apart (p99 3126), and were proposed 314 after their cuts (p99 1104).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 15 | 101 | 140 | 249 | 373 | 354 |  |
| Has the cut | 16 | 54 | 82 | 116 | 121 | 116 | 80 |
| Has its book at the block before | 14 | 80 | 115 | 133 | 406 | 788 |  |
| Has the cut's batches | 14 | 88 | 124 | 201 | 462 | 811 |  |
| Has matched | 14 | 243 | 309 | 446 | 812 | 1222 |  |
| Has saved the match | 14 | 269 | 332 | 464 | 841 | 1335 | 81 |
| Has the block | 15 | 404 | 439 | 518 | 792 | 1737 |  |
| Stops holding it | 16 | 409 | 440 | 523 | 580 | 1492 |  |
| Has checked it | 16 | 410 | 452 | 580 | 688 | 1587 |  |
| Has prevoted | 15 | 411 | 454 | 531 | 660 | 1839 | 82 |
| Has a quorum's prevotes | 16 | 548 | 580 | 630 | 711 | 1953 |  |
| Has precommitted | 16 | 550 | 582 | 597 | 735 | 1957 | 162 |
| Has a quorum's precommits | 16 | 665 | 679 | 741 | 1042 | 2092 |  |
| Has committed | 16 | 671 | 687 | 753 | 1144 | 2119 | 243 |

### What held a validator up

The first 90% to commit a block took a mean of 883 from its cut: 33% computing, 28% sending, 7% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 7% | 3.7 | 92 |
| waiting: for its book to reach the block before | 47 | 5% | 5.2 | 53 |
| waiting: for the cut's batches | 31 | 4% | 5.3 | 20 |
| computing: the match | 198 | 22% | 5.3 | 206 |
| on disk: batches and outcomes | 20 | 2% | 5.4 | 26 |
| waiting: for the proposer | 100 | 11% | 3.5 | 81 |
| sending: the block | 72 | 8% | 4.1 | 88 |
| waiting: for the block before to commit | 0.2 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 10 | 1% | 5.1 | 12 |
| computing: the check | 24 | 3% | 5.9 | 16 |
| on disk: before the prevote | 22 | 2% | 3.9 | 28 |
| waiting: for others to prevote | 63 | 7% | 3.6 | 1.6 |
| sending: prevotes | 53 | 6% | 3.7 | 34 |
| computing: prevotes, and their queues | 43 | 5% | 4.0 | 53 |
| on disk: before the precommit | 5.9 | 1% | 4.5 | 3.9 |
| waiting: for others to precommit | 31 | 3% | 3.8 | 52 |
| sending: precommits | 59 | 7% | 3.9 | 77 |
| computing: precommits, and their queues | 27 | 3% | 4.0 | 31 |
| on disk: the block | 13 | 1% | 4.6 | 12 |

That last prevoter was most often validator 7 (13%), 13 (13%), 8 (11%), 5 (9%), 0 (6%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.57 | 4.06 | 5.37 | 5.45 |
| Cores that the host used in programs | 3.09 | 3.53 | 4.50 | 4.55 |
| Cores that it used in the kernel | 1.17 | 1.31 | 1.69 | 1.98 |
| Cores stolen by other guests | 0.02 | 0.07 | 1.22 | 2.74 |
| Idle cores | 0.78 | 2.54 | 3.30 | 3.60 |
| % of the time that some thread waited for a core | 13 | 17 | 28 | 32 |
| % of the time that some thread waited for a disk | 1.46 | 1.98 | 2.83 | 3.67 |
| % of the time that the disk was busy | 5.42 | 7.54 | 11 | 17 |
| Writes to the disk a second | 204 | 278 | 309 | 310 |
| MB/s to the disk | 60 | 71 | 78 | 80 |
| MB/s to validators | 13 | 36 | 58 | 60 |
| MB/s to clients | 2.24 | 6.10 | 9.80 | 11 |
| Fixed work, ms | 57 | 73 | 94 | 111 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (47%), a fault (38%), distance (11%), a slower host (4%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 10 | europe | 47% | 154 | a robbed host (95%) | computing: precommits, and their queues (32%) | 73 | 4.01 | 2.74 | 2.70 |
| 14 | us-west | 30% | 758 | a fault (100%) | computing: precommits, and their queues (64%) | 76 | 5.45 | 1.01 | 2.24 |
| 3 | tokyo | 6% | 63 | a fault (100%) | computing: the check (33%) | 91 | 5.37 | 0.06 | 8.52 |
| 5 | singapore | 6% | 153 | a slower host (67%) | computing: precommits, and their queues (33%) | 94 | 3.72 | 0.60 | 3.92 |
| 8 | europe | 4% | 40 | a robbed host (50%) | computing: the match (50%) | 65 | 4.03 | 1.22 | 5.61 |
| 0 | tokyo | 2% | 47 | distance (100%) | sending: the cut (100%) | 57 | 5.15 | 0.13 | 8.70 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 363 | 73 | 2 | 15 | 3126 | 1027 | 523 | 525 | 181 | 692 | 728 | 1839 | 1957 | 2119 |
| 362 | 71 | 1 | 8 | 3024 | 1478 | 621 | 627 | 166 | 810 | 887 | 1183 | 1301 | 1563 |
| 374 | 84 | 1 | 9 | 2288 | 1030 | 534 | 536 | 131 | 674 | 718 | 798 | 1139 | 1271 |
| 373 | 82 | 0 | 8 | 1309 | 23 | 717 | 718 | 136 | 713 | 784 | 939 | 1177 | 1314 |
| 371 | 80 | 0 | 5 | 1199 | -317 | 686 | 687 | 152 | 1147 | 1273 | 1252 | 1407 | 1543 |

## From 100 to 140 s

### A crossing order

91796 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.4 | 0.0 | 4.9 | 0.0 |
| To the validator | it is admitted | 47 | 39 | 55 | 42 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 75 | 56 | 189 | 79 |
| Waiting for a cut | the cut of its block | 139 | 114 | 319 | 118 |
| Match | the proposer has matched it | 95 | 0.8 | 235 | 1.4 |
| Waiting for the block before | it is proposed | 18 | 0.0 | 2.7 | 0.0 |
| Words and proposal | a quorum has prevoted | 104 | 78 | 121 | 83 |
| Prevotes | a quorum has precommitted | 81 | 78 | 76 | 80 |
| Precommits | the client's validator has a quorum's | 70 | 71 | 82 | 84 |
| Commit | that has stored the block | 3.2 | 0.0 | 4.5 | 0.0 |
| Delivery and proof | the client holds the fill | 45 | 39 | 57 | 42 |
| **All** |  | 693 | 476 | 1161 | 529 |

Typical is the mean of the middle tenth. The p99 is 1060. The slowest 1% lost most in: Waiting for a cut (41%), Match (30%), Gossip (28%), To the validator (1%). They heard from validators 1 (16%), 5 (12%), 7 (9%), and were sent in seconds 100 (69%), 109 (15%), 136 (10%).

### A block

143 blocks, of which 0 needed more than one round. They came 271 apart (p99 501), and were proposed 109 after their cuts (p99 287).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 87 | 107 | 147 | 179 | 170 |  |
| Has the cut | 16 | 50 | 80 | 111 | 115 | 100 | 80 |
| Has its book at the block before | 16 | 50 | 81 | 114 | 116 | 116 |  |
| Has the cut's batches | 16 | 67 | 88 | 122 | 138 | 123 |  |
| Has matched | 16 | 144 | 171 | 225 | 267 | 245 |  |
| Has saved the match | 16 | 153 | 181 | 237 | 289 | 256 | 81 |
| Has the block | 15 | 190 | 211 | 240 | 251 | 425 |  |
| Stops holding it | 16 | 186 | 209 | 242 | 257 | 400 |  |
| Has checked it | 16 | 187 | 211 | 245 | 264 | 429 |  |
| Has prevoted | 16 | 189 | 213 | 247 | 266 | 430 | 81 |
| Has a quorum's prevotes | 16 | 279 | 291 | 314 | 325 | 508 |  |
| Has precommitted | 16 | 282 | 293 | 317 | 331 | 509 | 162 |
| Has a quorum's precommits | 16 | 362 | 373 | 393 | 395 | 584 |  |
| Has committed | 16 | 366 | 375 | 398 | 401 | 590 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 375 from its cut: 23% computing, 53% sending, 4% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 15% | 2.3 | 78 |
| waiting: for its book to reach the block before | 1.5 | 0% | 3.9 | 5.1 |
| waiting: for the cut's batches | 11 | 3% | 3.4 | 13 |
| computing: the match | 81 | 22% | 4.8 | 82 |
| on disk: batches and outcomes | 9.6 | 3% | 5.2 | 9.5 |
| waiting: for the proposer | 8.3 | 2% | 2.3 | 1.7 |
| sending: the block | 24 | 6% | 2.6 | 28 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 2.3 | 1% | 4.0 | 2.4 |
| computing: the check | 1.4 | 0% | 5.5 | 1.1 |
| on disk: before the prevote | 1.6 | 0% | 3.6 | 1.6 |
| waiting: for others to prevote | 36 | 10% | 2.1 | 10 |
| sending: prevotes | 56 | 15% | 2.3 | 49 |
| computing: prevotes, and their queues | 2.4 | 1% | 3.7 | 1.5 |
| on disk: before the precommit | 2.4 | 1% | 3.3 | 3.0 |
| waiting: for others to precommit | 17 | 4% | 2.6 | 23 |
| sending: precommits | 60 | 16% | 3.2 | 67 |
| computing: precommits, and their queues | 1.7 | 0% | 4.0 | 2.3 |
| on disk: the block | 3.0 | 1% | 4.1 | 3.8 |

That last prevoter was most often validator 5 (13%), 12 (12%), 15 (10%), 4 (9%), 8 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.61 | 3.22 | 3.78 | 3.83 |
| Cores that the host used in programs | 2.30 | 2.76 | 3.44 | 3.47 |
| Cores that it used in the kernel | 0.65 | 1.04 | 1.21 | 1.29 |
| Cores stolen by other guests | 0.01 | 0.09 | 1.30 | 1.91 |
| Idle cores | 2.05 | 3.63 | 4.64 | 4.76 |
| % of the time that some thread waited for a core | 8.16 | 13 | 20 | 25 |
| % of the time that some thread waited for a disk | 0.62 | 0.93 | 1.81 | 2.51 |
| % of the time that the disk was busy | 4.27 | 6.23 | 10 | 13 |
| Writes to the disk a second | 303 | 322 | 349 | 352 |
| MB/s to the disk | 33 | 38 | 48 | 50 |
| MB/s to validators | 1.86 | 18 | 24 | 28 |
| MB/s to clients | 0.38 | 2.11 | 2.69 | 2.71 |
| Fixed work, ms | 57 | 73 | 94 | 111 |

### Why the last were last

The last tenth to commit a block were late for: distance (55%), a robbed host (19%), waiting for others (9%), a fault (8%), its own computing (8%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 5 | singapore | 25% | 28 | distance (56%) | sending: the cut (67%) | 94 | 3.22 | 1.30 | 1.98 |
| 8 | europe | 22% | 40 | distance (66%) | sending: the cut (47%) | 65 | 3.32 | 1.91 | 2.10 |
| 10 | europe | 10% | 44 | distance (57%) | sending: the cut (43%) | 73 | 2.78 | 0.66 | 0.51 |
| 9 | europe | 8% | 40 | its own computing (58%) | computing: the match (33%) | 75 | 3.83 | 0.09 | 2.16 |
| 3 | tokyo | 7% | 24 | a fault (70%) | sending: the cut (80%) | 91 | 3.78 | 0.21 | 2.26 |
| 7 | singapore | 6% | 27 | waiting for others (44%) | sending: the cut (44%) | 64 | 3.32 | 0.07 | 2.14 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 409 | 100 | 0 | 8 | 612 | 25 | 283 | 287 | 121 | 260 | 283 | 430 | 509 | 590 |
| 441 | 109 | 0 | 8 | 501 | -82 | 308 | 308 | 118 | 223 | 238 | 434 | 520 | 599 |
| 410 | 100 | 0 | 10 | 489 | -43 | 261 | 261 | 120 | 223 | 245 | 377 | 452 | 545 |
| 502 | 126 | 0 | 11 | 468 | 41 | 162 | 163 | 91 | 177 | 187 | 255 | 340 | 432 |
| 540 | 136 | 0 | 15 | 452 | 31 | 177 | 178 | 77 | 163 | 177 | 268 | 342 | 423 |

## From 140 to 180 s

### A crossing order

75519 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.0 | 0.0 | 2.4 | 0.0 |
| To the validator | it is admitted | 47 | 39 | 69 | 55 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 14 | 0.0 |
| Gossip | the proposer has verified it | 71 | 55 | 77 | 52 |
| Waiting for a cut | the cut of its block | 128 | 114 | 304 | 114 |
| Match | the proposer has matched it | 73 | 0.7 | 96 | 0.7 |
| Waiting for the block before | it is proposed | 13 | 0.0 | 11 | 0.0 |
| Words and proposal | a quorum has prevoted | 96 | 79 | 100 | 80 |
| Prevotes | a quorum has precommitted | 81 | 78 | 82 | 79 |
| Precommits | the client's validator has a quorum's | 70 | 70 | 69 | 68 |
| Commit | that has stored the block | 2.3 | 0.0 | 2.5 | 0.0 |
| Delivery and proof | the client holds the fill | 43 | 39 | 61 | 55 |
| **All** |  | 638 | 474 | 889 | 505 |

Typical is the mean of the middle tenth. The p99 is 858. The slowest 1% lost most in: Waiting for a cut (91%), Gossip (4%), Match (3%), To the validator (2%). They heard from validators 8 (14%), 15 (14%), 9 (13%), and were sent in seconds 164 (18%), 145 (11%), 174 (8%).

### A block

149 blocks, of which 0 needed more than one round. They came 269 apart (p99 366), and were proposed 86 after their cuts (p99 147).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 80 | 101 | 141 | 152 | 140 |  |
| Has the cut | 16 | 46 | 80 | 109 | 110 | 86 | 80 |
| Has its book at the block before | 16 | 50 | 80 | 109 | 112 | 98 |  |
| Has the cut's batches | 16 | 61 | 87 | 120 | 132 | 120 |  |
| Has matched | 16 | 128 | 149 | 191 | 225 | 181 |  |
| Has saved the match | 16 | 137 | 157 | 201 | 235 | 190 | 81 |
| Has the block | 15 | 160 | 178 | 207 | 224 | 269 |  |
| Stops holding it | 16 | 151 | 179 | 204 | 215 | 238 |  |
| Has checked it | 16 | 153 | 180 | 208 | 222 | 238 |  |
| Has prevoted | 16 | 154 | 181 | 210 | 225 | 242 | 81 |
| Has a quorum's prevotes | 16 | 250 | 258 | 284 | 294 | 328 |  |
| Has precommitted | 16 | 252 | 260 | 287 | 296 | 330 | 162 |
| Has a quorum's precommits | 16 | 330 | 342 | 362 | 363 | 420 |  |
| Has committed | 16 | 332 | 345 | 364 | 367 | 424 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 335 from its cut: 19% computing, 57% sending, 4% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 17% | 2.0 | 80 |
| waiting: for its book to reach the block before | 0.4 | 0% |  | 1.3 |
| waiting: for the cut's batches | 8.8 | 3% | 3.0 | 7.8 |
| computing: the match | 61 | 18% | 4.8 | 61 |
| on disk: batches and outcomes | 7.5 | 2% | 4.8 | 7.6 |
| waiting: for the proposer | 4.2 | 1% | 2.2 | 0.4 |
| sending: the block | 17 | 5% | 2.3 | 22 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 1.7 | 1% | 3.7 | 1.9 |
| computing: the check | 0.7 | 0% |  | 0.3 |
| on disk: before the prevote | 1.3 | 0% | 3.5 | 1.4 |
| waiting: for others to prevote | 36 | 11% | 1.8 | 10 |
| sending: prevotes | 57 | 17% | 1.9 | 53 |
| computing: prevotes, and their queues | 1.9 | 1% | 3.2 | 0.9 |
| on disk: before the precommit | 2.0 | 1% | 2.7 | 2.5 |
| waiting: for others to precommit | 15 | 5% | 1.9 | 17 |
| sending: precommits | 62 | 18% | 2.6 | 72 |
| computing: precommits, and their queues | 1.1 | 0% | 3.7 | 1.8 |
| on disk: the block | 2.2 | 1% | 3.6 | 2.2 |

That last prevoter was most often validator 5 (9%), 7 (9%), 12 (9%), 6 (9%), 11 (9%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.13 | 2.72 | 3.29 | 3.49 |
| Cores that the host used in programs | 1.93 | 2.34 | 2.92 | 3.16 |
| Cores that it used in the kernel | 0.60 | 1.04 | 1.11 | 1.21 |
| Cores stolen by other guests | 0.01 | 0.08 | 0.69 | 0.92 |
| Idle cores | 3.29 | 4.23 | 5.27 | 5.36 |
| % of the time that some thread waited for a core | 6.57 | 11 | 16 | 18 |
| % of the time that some thread waited for a disk | 0.76 | 1.10 | 1.40 | 1.44 |
| % of the time that the disk was busy | 4.26 | 6.09 | 8.61 | 9.00 |
| Writes to the disk a second | 328 | 336 | 349 | 350 |
| MB/s to the disk | 34 | 38 | 41 | 42 |
| MB/s to validators | 0.87 | 14 | 20 | 22 |
| MB/s to clients | 0.41 | 1.77 | 2.29 | 2.29 |
| Fixed work, ms | 57 | 73 | 94 | 111 |

### Why the last were last

The last tenth to commit a block were late for: distance (63%), its own computing (12%), a slower host (8%), a robbed host (7%), waiting for others (5%), more work (4%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 3 | tokyo | 14% | 26 | distance (86%) | sending: the cut (81%) | 91 | 3.19 | 0.69 | 1.92 |
| 5 | singapore | 14% | 32 | a robbed host (52%) | sending: the cut (57%) | 94 | 2.88 | 0.92 | 1.63 |
| 11 | europe | 14% | 42 | its own computing (48%) | computing: prevotes, and their queues (43%) | 67 | 3.29 | 0.31 | 1.68 |
| 6 | singapore | 11% | 25 | a slower host (75%) | sending: the cut (44%) | 111 | 3.27 | 0.10 | 1.18 |
| 13 | us-east | 9% | 27 | distance (100%) | sending: the cut (100%) | 91 | 2.56 | 0.04 | 1.77 |
| 9 | europe | 9% | 45 | distance (54%) | sending: the cut (38%) | 75 | 3.49 | 0.08 | 1.86 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 645 | 164 | 0 | 11 | 404 | -45 | 184 | 187 | 85 | 156 | 160 | 283 | 367 | 452 |
| 684 | 175 | 0 | 10 | 366 | 21 | 65 | 65 | 116 | 159 | 169 | 189 | 268 | 346 |
| 688 | 176 | 0 | 6 | 344 | -33 | 136 | 138 | 87 | 142 | 147 | 227 | 311 | 393 |
| 578 | 147 | 0 | 6 | 336 | -51 | 141 | 147 | 91 | 156 | 162 | 237 | 320 | 402 |
| 681 | 174 | 0 | 9 | 328 | -71 | 141 | 143 | 89 | 151 | 158 | 236 | 319 | 408 |

