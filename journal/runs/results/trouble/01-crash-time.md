# Where the time went

16 validators, scale 1, seed 71. Times are in ms.

  commit 5b20359d557ca0bb23512da747c4c10464bf5a87
  settings: all default
  machines: 23; cores 8; fixed work 62 to 107 (median 78) ms
  round trips: 1 to 238 (median 105) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

37865 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.1 | 0.0 | 2.9 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 12 | 1.0 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 13 | 0.0 |
| Gossip | the proposer has verified it | 75 | 56 | 87 | 65 |
| Waiting for a cut | the cut of its block | 127 | 113 | 293 | 118 |
| Match | the proposer has matched it | 67 | 0.7 | 101 | 0.8 |
| Waiting for the block before | it is proposed | 17 | 0.0 | 13 | 0.0 |
| Words and proposal | a quorum has prevoted | 101 | 79 | 125 | 88 |
| Prevotes | a quorum has precommitted | 81 | 78 | 89 | 78 |
| Precommits | the client's validator has a quorum's | 73 | 71 | 88 | 73 |
| Commit | that has stored the block | 4.4 | 0.0 | 8.8 | 0.0 |
| Delivery and proof | the client holds the fill | 8.8 | 1.0 | 16 | 1.0 |
| **All** |  | 579 | 401 | 848 | 425 |

Typical is the mean of the middle tenth. The p99 is 815. The slowest 1% lost most in: Waiting for a cut (84%), Match (16%). They heard from validators 5 (47%), 9 (11%), 12 (8%), and were sent in seconds 39 (26%), 37 (18%), 21 (17%).

### A block

73 blocks, of which 0 needed more than one round. They came 261 apart (p99 438), and were proposed 77 after their cuts (p99 165).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 83 | 106 | 144 | 158 | 163 |  |
| Has the cut | 16 | 39 | 76 | 115 | 116 | 116 | 75 |
| Has its book at the block before | 16 | 46 | 77 | 115 | 116 | 116 |  |
| Has the cut's batches | 16 | 61 | 88 | 126 | 164 | 123 |  |
| Has matched | 16 | 124 | 151 | 192 | 235 | 190 |  |
| Has saved the match | 16 | 134 | 162 | 204 | 246 | 202 | 76 |
| Has the block | 15 | 153 | 171 | 205 | 231 | 267 |  |
| Stops holding it | 16 | 151 | 177 | 206 | 216 | 263 |  |
| Has checked it | 16 | 151 | 178 | 208 | 226 | 265 |  |
| Has prevoted | 16 | 153 | 179 | 209 | 227 | 266 | 76 |
| Has a quorum's prevotes | 16 | 243 | 260 | 277 | 304 | 343 |  |
| Has precommitted | 16 | 245 | 264 | 283 | 308 | 346 | 152 |
| Has a quorum's precommits | 16 | 327 | 342 | 365 | 367 | 425 |  |
| Has committed | 16 | 329 | 347 | 371 | 375 | 427 | 234 |

### What held a validator up

The first 90% to commit a block took a mean of 340 from its cut: 18% computing, 56% sending, 5% on disk and 22% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 16% | 2.1 | 81 |
| waiting: for its book to reach the block before | 0.6 | 0% |  | 0.7 |
| waiting: for the cut's batches | 13 | 4% | 3.0 | 14 |
| computing: the match | 55 | 16% | 4.8 | 58 |
| on disk: batches and outcomes | 9.7 | 3% | 4.6 | 10 |
| waiting: for the proposer | 4.3 | 1% | 2.2 | 0.0 |
| sending: the block | 15 | 4% | 2.5 | 17 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 2.0 | 1% | 4.1 | 2.1 |
| computing: the check | 0.8 | 0% |  | 0.5 |
| on disk: before the prevote | 1.4 | 0% | 3.5 | 1.3 |
| waiting: for others to prevote | 37 | 11% | 1.8 | 11 |
| sending: prevotes | 58 | 17% | 1.9 | 47 |
| computing: prevotes, and their queues | 2.5 | 1% | 3.0 | 1.5 |
| on disk: before the precommit | 2.2 | 1% | 2.7 | 2.6 |
| waiting: for others to precommit | 17 | 5% | 2.0 | 22 |
| sending: precommits | 61 | 18% | 2.6 | 73 |
| computing: precommits, and their queues | 1.6 | 0% | 3.2 | 2.2 |
| on disk: the block | 4.0 | 1% | 3.7 | 4.6 |

That last prevoter was most often validator 12 (18%), 5 (11%), 13 (11%), 1 (8%), 4 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.33 | 2.67 | 3.06 | 3.15 |
| Cores that the host used in programs | 1.93 | 2.24 | 2.51 | 2.63 |
| Cores that it used in the kernel | 0.81 | 1.03 | 1.23 | 1.23 |
| Cores stolen by other guests | 0.01 | 0.05 | 0.79 | 1.07 |
| Idle cores | 3.02 | 4.46 | 5.03 | 5.20 |
| % of the time that some thread waited for a core | 7.12 | 9.46 | 14 | 15 |
| % of the time that some thread waited for a disk | 0.66 | 0.92 | 1.52 | 1.54 |
| % of the time that the disk was busy | 4.67 | 5.93 | 9.08 | 9.54 |
| Writes to the disk a second | 295 | 324 | 344 | 356 |
| MB/s to the disk | 23 | 37 | 48 | 50 |
| MB/s to validators | 4.33 | 12 | 27 | 41 |
| MB/s to clients | 0.68 | 1.17 | 2.19 | 3.34 |
| Fixed work, ms | 62 | 78 | 104 | 107 |

### Why the last were last

The last tenth to commit a block were late for: distance (59%), its own computing (19%), a robbed host (15%), waiting for others (5%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 5 | singapore | 26% | 35 | a robbed host (58%) | sending: the cut (47%) | 63 | 3.15 | 1.07 | 3.34 |
| 10 | europe | 21% | 45 | distance (60%) | sending: the cut (60%) | 89 | 2.62 | 0.71 | 0.68 |
| 9 | europe | 10% | 61 | distance (43%) | computing: prevotes, and their queues (29%) | 84 | 2.81 | 0.06 | 1.63 |
| 11 | europe | 10% | 46 | distance (71%) | sending: the cut (43%) | 88 | 2.74 | 0.01 | 0.95 |
| 12 | us-east | 10% | 29 | distance (100%) | sending: the cut (100%) | 104 | 3.06 | 0.79 | 2.06 |
| 0 | tokyo | 5% | 29 | distance (100%) | sending: the cut (100%) | 67 | 2.67 | 0.42 | 1.35 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 257 | 37 | 0 | 11 | 438 | 71 | 82 | 82 | 122 | 183 | 195 | 207 | 286 | 369 |
| 231 | 30 | 0 | 3 | 360 | 33 | 80 | 80 | 83 | 156 | 166 | 171 | 251 | 334 |
| 209 | 24 | 0 | 3 | 357 | -66 | 164 | 165 | 88 | 158 | 171 | 266 | 346 | 427 |
| 247 | 35 | 0 | 11 | 333 | -51 | 54 | 126 | 120 | 190 | 202 | 216 | 304 | 400 |
| 197 | 21 | 0 | 8 | 333 | -73 | 50 | 131 | 122 | 165 | 176 | 253 | 331 | 411 |

## From 40 to 70 s

### A crossing order

181838 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 10.0 | 0.0 | 12 | 0.0 |
| To the validator | it is admitted | 52 | 14 | 2057 | 21 |
| Waiting for a batch | it is sealed | 14 | 0.0 | 242 | 0.0 |
| Gossip | the proposer has verified it | 115 | 56 | 96 | 72 |
| Waiting for a cut | the cut of its block | 266 | 115 | 1205 | 118 |
| Match | the proposer has matched it | 323 | 2.1 | 474 | 2.9 |
| Waiting for the block before | it is proposed | 124 | 0.0 | 117 | 0.0 |
| Words and proposal | a quorum has prevoted | 216 | 79 | 239 | 78 |
| Prevotes | a quorum has precommitted | 99 | 80 | 100 | 84 |
| Precommits | the client's validator has a quorum's | 86 | 71 | 88 | 74 |
| Commit | that has stored the block | 19 | 0.0 | 23 | 0.0 |
| Delivery and proof | the client holds the fill | 51 | 14 | 80 | 21 |
| **All** |  | 1375 | 430 | 4732 | 471 |

Typical is the mean of the middle tenth. The p99 is 4007. The slowest 1% lost most in: To the validator (64%), Waiting for a cut (29%), Waiting for a batch (6%). They heard from validators 3 (20%), 4 (19%), 12 (14%), and were sent in seconds 48 (37%), 49 (15%), 47 (14%).

### A block

56 blocks, of which 0 needed more than one round. They came 438 apart (p99 1603), and were proposed 412 after their cuts (p99 1157).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 112 | 154 | 267 | 355 | 332 |  |
| Has the cut | 16 | 60 | 82 | 117 | 121 | 126 | 80 |
| Has its book at the block before | 16 | 80 | 116 | 293 | 641 | 742 |  |
| Has the cut's batches | 16 | 90 | 144 | 315 | 697 | 769 |  |
| Has matched | 16 | 298 | 429 | 708 | 1140 | 1175 |  |
| Has saved the match | 16 | 321 | 475 | 812 | 1239 | 1229 | 81 |
| Has the block | 15 | 551 | 570 | 663 | 720 | 1523 |  |
| Stops holding it | 16 | 547 | 602 | 656 | 698 | 1532 |  |
| Has checked it | 16 | 553 | 607 | 697 | 801 | 1532 |  |
| Has prevoted | 16 | 548 | 608 | 695 | 803 | 1533 | 82 |
| Has a quorum's prevotes | 16 | 684 | 718 | 743 | 837 | 1620 |  |
| Has precommitted | 16 | 686 | 720 | 750 | 848 | 1629 | 162 |
| Has a quorum's precommits | 16 | 773 | 801 | 855 | 900 | 1711 |  |
| Has committed | 16 | 777 | 814 | 890 | 998 | 1720 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 867 from its cut: 30% computing, 32% sending, 6% on disk and 32% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 67 | 8% | 4.4 | 90 |
| waiting: for its book to reach the block before | 60 | 7% | 5.7 | 68 |
| waiting: for the cut's batches | 23 | 3% | 5.4 | 24 |
| computing: the match | 235 | 27% | 5.6 | 249 |
| on disk: batches and outcomes | 25 | 3% | 5.8 | 29 |
| waiting: for the proposer | 110 | 13% | 3.8 | 87 |
| sending: the block | 88 | 10% | 4.6 | 100 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 18 | 2% | 5.4 | 19 |
| computing: the check | 14 | 2% | 6.2 | 3.0 |
| on disk: before the prevote | 2.2 | 0% | 5.0 | 2.6 |
| waiting: for others to prevote | 48 | 6% | 4.0 | 4.3 |
| sending: prevotes | 58 | 7% | 4.2 | 42 |
| computing: prevotes, and their queues | 6.0 | 1% | 5.0 | 9.0 |
| on disk: before the precommit | 6.7 | 1% | 5.2 | 9.8 |
| waiting: for others to precommit | 22 | 3% | 4.5 | 37 |
| sending: precommits | 64 | 7% | 4.4 | 79 |
| computing: precommits, and their queues | 4.4 | 1% | 5.2 | 5.4 |
| on disk: the block | 15 | 2% | 5.2 | 17 |

That last prevoter was most often validator 13 (11%), 0 (9%), 3 (9%), 4 (9%), 8 (9%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.93 | 4.73 | 5.56 | 5.84 |
| Cores that the host used in programs | 3.25 | 3.80 | 4.26 | 4.52 |
| Cores that it used in the kernel | 1.23 | 1.62 | 2.02 | 2.08 |
| Cores stolen by other guests | 0.01 | 0.07 | 0.53 | 0.64 |
| Idle cores | 1.14 | 2.15 | 2.92 | 3.43 |
| % of the time that some thread waited for a core | 13 | 19 | 25 | 27 |
| % of the time that some thread waited for a disk | 1.15 | 1.84 | 2.87 | 4.09 |
| % of the time that the disk was busy | 6.82 | 8.23 | 13 | 21 |
| Writes to the disk a second | 302 | 323 | 334 | 336 |
| MB/s to the disk | 68 | 79 | 88 | 89 |
| MB/s to validators | 19 | 25 | 52 | 60 |
| MB/s to clients | 2.76 | 3.71 | 5.76 | 7.72 |
| Fixed work, ms | 62 | 78 | 104 | 107 |

### Why the last were last

The last tenth to commit a block were late for: its own computing (45%), waiting for others (38%), distance (12%), a slower host (4%), its disk (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 2 | tokyo | 23% | 381 | waiting for others (54%) | waiting: for its book to reach the block before (38%) | 92 | 5.84 | 0.05 | 3.30 |
| 5 | singapore | 14% | 142 | its own computing (62%) | computing: the match (50%) | 63 | 5.25 | 0.53 | 4.78 |
| 13 | us-east | 12% | 100 | its own computing (43%) | computing: the match (43%) | 62 | 5.56 | 0.05 | 3.51 |
| 1 | tokyo | 11% | 157 | its own computing (67%) | computing: the check (33%) | 92 | 5.38 | 0.64 | 5.05 |
| 3 | tokyo | 9% | 283 | its own computing (100%) | computing: the match (100%) | 62 | 5.22 | 0.04 | 5.34 |
| 11 | europe | 7% | 26 | waiting for others (75%) | sending: precommits (25%) | 88 | 4.56 | 0.04 | 2.87 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 277 | 47 | 0 | 2 | 1603 | -110 | 1156 | 1157 | 157 | 642 | 682 | 1533 | 1629 | 1720 |
| 273 | 44 | 0 | 3 | 1346 | 98 | 582 | 583 | 91 | 674 | 706 | 1042 | 1135 | 1268 |
| 280 | 50 | 0 | 1 | 1025 | -215 | 906 | 907 | 132 | 436 | 475 | 1069 | 1157 | 1245 |
| 291 | 56 | 0 | 0 | 1017 | 271 | 404 | 405 | 98 | 344 | 397 | 569 | 685 | 758 |
| 282 | 51 | 0 | 11 | 946 | -75 | 439 | 440 | 138 | 625 | 694 | 820 | 904 | 1034 |

## From 70 to 100 s

### A crossing order

148166 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 15 | 0.0 | 31 | 0.0 |
| To the validator | it is admitted | 121 | 41 | 2464 | 69 |
| Waiting for a batch | it is sealed | 14 | 0.0 | 214 | 0.0 |
| Gossip | the proposer has verified it | 120 | 53 | 157 | 70 |
| Waiting for a cut | the cut of its block | 603 | 115 | 1731 | 112 |
| Match | the proposer has matched it | 356 | 3.1 | 450 | 1.9 |
| Waiting for the block before | it is proposed | 42 | 0.0 | 105 | 0.0 |
| Words and proposal | a quorum has prevoted | 190 | 79 | 194 | 78 |
| Prevotes | a quorum has precommitted | 117 | 79 | 134 | 77 |
| Precommits | the client's validator has a quorum's | 104 | 68 | 86 | 75 |
| Commit | that has stored the block | 16 | 0.0 | 19 | 0.0 |
| Delivery and proof | the client holds the fill | 128 | 45 | 206 | 68 |
| **All** |  | 1828 | 482 | 5792 | 550 |

Typical is the mean of the middle tenth. The p99 is 5441. The slowest 1% lost most in: To the validator (66%), Waiting for a cut (30%), Waiting for a batch (4%), Delivery and proof (0%). They heard from validators 14 (18%), 8 (14%), 15 (11%), and were sent in seconds 94 (70%), 95 (13%), 81 (8%).

### A block

38 blocks, of which 8 needed more than one round. They came 413 apart (p99 5724), and were proposed 321 after their cuts (p99 1253).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 105 | 140 | 266 | 352 | 336 |  |
| Has the cut | 16 | 55 | 82 | 116 | 118 | 121 | 80 |
| Has its book at the block before | 16 | 75 | 90 | 142 | 265 | 320 |  |
| Has the cut's batches | 16 | 90 | 117 | 220 | 339 | 351 |  |
| Has matched | 16 | 309 | 354 | 594 | 713 | 1233 |  |
| Has saved the match | 16 | 334 | 383 | 609 | 761 | 1365 | 81 |
| Has the block | 15 | 428 | 452 | 480 | 554 | 1500 |  |
| Stops holding it | 16 | 419 | 458 | 487 | 567 | 1508 |  |
| Has checked it | 16 | 421 | 461 | 508 | 638 | 1586 |  |
| Has prevoted | 16 | 424 | 465 | 519 | 642 | 1587 | 82 |
| Has a quorum's prevotes | 16 | 531 | 586 | 618 | 654 | 1843 |  |
| Has precommitted | 16 | 532 | 588 | 627 | 656 | 1845 | 162 |
| Has a quorum's precommits | 16 | 697 | 716 | 762 | 808 | 2000 |  |
| Has committed | 16 | 698 | 720 | 774 | 816 | 2026 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 849 from its cut: 40% computing, 28% sending, 5% on disk and 26% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 63 | 7% | 3.8 | 100 |
| waiting: for its book to reach the block before | 32 | 4% | 5.3 | 18 |
| waiting: for the cut's batches | 25 | 3% | 5.3 | 19 |
| computing: the match | 266 | 31% | 5.5 | 250 |
| on disk: batches and outcomes | 28 | 3% | 5.7 | 29 |
| waiting: for the proposer | 74 | 9% | 3.6 | 75 |
| sending: the block | 63 | 7% | 4.4 | 91 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 1% | 5.2 | 13 |
| computing: the check | 13 | 2% | 6.3 | 14 |
| on disk: before the prevote | 4.4 | 1% | 4.7 | 3.9 |
| waiting: for others to prevote | 56 | 7% | 3.6 | 6.4 |
| sending: prevotes | 53 | 6% | 3.9 | 35 |
| computing: prevotes, and their queues | 36 | 4% | 4.0 | 51 |
| on disk: before the precommit | 4.5 | 1% | 4.9 | 3.4 |
| waiting: for others to precommit | 26 | 3% | 4.1 | 41 |
| sending: precommits | 58 | 7% | 4.2 | 71 |
| computing: precommits, and their queues | 26 | 3% | 4.2 | 31 |
| on disk: the block | 9.7 | 1% | 4.9 | 8.9 |

That last prevoter was most often validator 1 (11%), 8 (11%), 0 (8%), 4 (8%), 5 (8%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 4.02 | 4.57 | 5.26 | 5.35 |
| Cores that the host used in programs | 3.40 | 3.88 | 4.31 | 4.35 |
| Cores that it used in the kernel | 1.11 | 1.37 | 1.79 | 1.90 |
| Cores stolen by other guests | 0.02 | 0.08 | 0.40 | 0.42 |
| Idle cores | 1.39 | 2.39 | 3.12 | 3.13 |
| % of the time that some thread waited for a core | 13 | 20 | 24 | 25 |
| % of the time that some thread waited for a disk | 0.85 | 1.05 | 1.28 | 1.89 |
| % of the time that the disk was busy | 4.00 | 5.72 | 7.28 | 11 |
| Writes to the disk a second | 197 | 220 | 234 | 240 |
| MB/s to the disk | 46 | 53 | 55 | 58 |
| MB/s to validators | 20 | 31 | 40 | 43 |
| MB/s to clients | 3.04 | 5.07 | 6.08 | 6.95 |
| Fixed work, ms | 62 | 78 | 104 | 107 |

### Why the last were last

The last tenth to commit a block were late for: a fault (53%), its own computing (21%), waiting for others (13%), distance (11%), a slower host (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 3 | tokyo | 26% | 54 | a fault (100%) | computing: precommits, and their queues (30%) | 62 | 5.26 | 0.42 | 5.21 |
| 1 | tokyo | 13% | 49 | distance (40%) | computing: precommits, and their queues (40%) | 92 | 4.43 | 0.08 | 5.42 |
| 4 | tokyo | 13% | 109 | a fault (100%) | computing: prevotes, and their queues (20%) | 64 | 5.35 | 0.25 | 5.82 |
| 11 | europe | 13% | 55 | its own computing (40%) | computing: the match (40%) | 88 | 4.90 | 0.12 | 4.41 |
| 2 | tokyo | 8% | 140 | a fault (100%) | computing: precommits, and their queues (33%) | 92 | 4.74 | 0.04 | 4.32 |
| 9 | europe | 5% | 39 | waiting for others (100%) | waiting: for its book to reach the block before (50%) | 84 | 4.59 | 0.12 | 4.91 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 345 | 92 | 2 | 15 | 5724 | 4882 | 536 | 538 | 99 | 517 | 557 | 623 | 739 | 850 |
| 340 | 81 | 0 | 7 | 1745 | -268 | 1043 | 1048 | 143 | 926 | 1043 | 1513 | 1845 | 2026 |
| 335 | 78 | 1 | 1 | 1588 | 622 | 417 | 418 | 85 | 485 | 551 | 693 | 849 | 979 |
| 339 | 80 | 0 | 12 | 1441 | -401 | 662 | 662 | 98 | 1233 | 1365 | 1587 | 1718 | 1871 |
| 324 | 72 | 1 | 7 | 1412 | 784 | 272 | 274 | 88 | 325 | 348 | 429 | 534 | 632 |

## From 100 to 140 s

### A crossing order

91801 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.5 | 0.0 | 15 | 0.0 |
| To the validator | it is admitted | 74 | 64 | 136 | 77 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 11 | 0.0 |
| Gossip | the proposer has verified it | 81 | 56 | 148 | 66 |
| Waiting for a cut | the cut of its block | 171 | 114 | 477 | 112 |
| Match | the proposer has matched it | 115 | 0.9 | 180 | 1.1 |
| Waiting for the block before | it is proposed | 29 | 0.0 | 83 | 0.0 |
| Words and proposal | a quorum has prevoted | 103 | 79 | 124 | 76 |
| Prevotes | a quorum has precommitted | 82 | 80 | 81 | 76 |
| Precommits | the client's validator has a quorum's | 71 | 70 | 83 | 77 |
| Commit | that has stored the block | 3.2 | 0.0 | 7.2 | 0.0 |
| Delivery and proof | the client holds the fill | 72 | 64 | 92 | 77 |
| **All** |  | 819 | 529 | 1439 | 562 |

Typical is the mean of the middle tenth. The p99 is 1375. The slowest 1% lost most in: Waiting for a cut (71%), Waiting for the block before (12%), Gossip (11%), To the validator (6%). They heard from validators 14 (13%), 2 (13%), 4 (12%), and were sent in seconds 100 (47%), 108 (38%), 111 (5%).

### A block

142 blocks, of which 0 needed more than one round. They came 265 apart (p99 476), and were proposed 129 after their cuts (p99 338).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 90 | 115 | 156 | 186 | 197 |  |
| Has the cut | 16 | 47 | 80 | 110 | 114 | 103 | 80 |
| Has its book at the block before | 16 | 50 | 80 | 111 | 116 | 116 |  |
| Has the cut's batches | 16 | 71 | 90 | 120 | 137 | 124 |  |
| Has matched | 16 | 158 | 178 | 212 | 244 | 330 |  |
| Has saved the match | 16 | 167 | 188 | 228 | 257 | 351 | 81 |
| Has the block | 15 | 207 | 226 | 245 | 258 | 434 |  |
| Stops holding it | 16 | 202 | 223 | 252 | 258 | 440 |  |
| Has checked it | 16 | 203 | 225 | 254 | 266 | 441 |  |
| Has prevoted | 16 | 205 | 226 | 256 | 269 | 445 | 81 |
| Has a quorum's prevotes | 16 | 293 | 305 | 330 | 340 | 522 |  |
| Has precommitted | 16 | 297 | 306 | 333 | 344 | 527 | 162 |
| Has a quorum's precommits | 16 | 379 | 389 | 410 | 414 | 604 |  |
| Has committed | 16 | 381 | 391 | 415 | 421 | 607 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 394 from its cut: 23% computing, 52% sending, 5% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 14% | 2.7 | 81 |
| waiting: for its book to reach the block before | 1.4 | 0% | 4.3 | 1.8 |
| waiting: for the cut's batches | 10 | 3% | 3.8 | 9.7 |
| computing: the match | 85 | 22% | 4.8 | 86 |
| on disk: batches and outcomes | 12 | 3% | 5.3 | 12 |
| waiting: for the proposer | 14 | 3% | 2.8 | 5.6 |
| sending: the block | 30 | 8% | 3.2 | 37 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 2.6 | 1% | 4.4 | 3.0 |
| computing: the check | 1.0 | 0% |  | 0.4 |
| on disk: before the prevote | 1.6 | 0% | 3.9 | 1.6 |
| waiting: for others to prevote | 36 | 9% | 2.6 | 10 |
| sending: prevotes | 57 | 15% | 2.8 | 52 |
| computing: prevotes, and their queues | 2.3 | 1% | 3.8 | 1.8 |
| on disk: before the precommit | 2.5 | 1% | 3.5 | 2.4 |
| waiting: for others to precommit | 16 | 4% | 3.0 | 18 |
| sending: precommits | 61 | 15% | 3.5 | 74 |
| computing: precommits, and their queues | 2.0 | 1% | 4.1 | 2.1 |
| on disk: the block | 3.0 | 1% | 4.3 | 2.9 |

That last prevoter was most often validator 11 (11%), 13 (8%), 5 (7%), 7 (7%), 9 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.10 | 3.54 | 3.89 | 3.92 |
| Cores that the host used in programs | 2.73 | 3.10 | 3.48 | 3.51 |
| Cores that it used in the kernel | 0.79 | 1.15 | 1.36 | 1.36 |
| Cores stolen by other guests | 0.01 | 0.10 | 0.61 | 0.71 |
| Idle cores | 2.84 | 3.23 | 4.09 | 4.24 |
| % of the time that some thread waited for a core | 10 | 17 | 21 | 22 |
| % of the time that some thread waited for a disk | 0.88 | 1.21 | 2.48 | 3.33 |
| % of the time that the disk was busy | 5.49 | 7.35 | 11 | 13 |
| Writes to the disk a second | 341 | 349 | 357 | 357 |
| MB/s to the disk | 44 | 49 | 51 | 52 |
| MB/s to validators | 7.10 | 14 | 26 | 44 |
| MB/s to clients | 0.68 | 1.75 | 2.64 | 3.29 |
| Fixed work, ms | 62 | 78 | 104 | 107 |

### Why the last were last

The last tenth to commit a block were late for: distance (55%), a fault (23%), its own computing (11%), waiting for others (7%), a slower host (4%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | singapore | 18% | 33 | distance (77%) | sending: the cut (62%) | 107 | 3.48 | 0.61 | 1.68 |
| 9 | europe | 16% | 47 | distance (52%) | sending: the cut (43%) | 84 | 3.60 | 0.71 | 1.53 |
| 4 | tokyo | 13% | 28 | a fault (83%) | sending: the cut (39%) | 64 | 3.89 | 0.10 | 2.45 |
| 12 | us-east | 10% | 26 | distance (100%) | sending: the cut (93%) | 104 | 3.42 | 0.19 | 1.75 |
| 13 | us-east | 8% | 28 | a fault (91%) | sending: the cut (64%) | 62 | 3.22 | 0.03 | 1.39 |
| 11 | europe | 7% | 43 | distance (60%) | sending: the cut (60%) | 88 | 3.92 | 0.10 | 1.61 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 360 | 100 | 0 | 11 | 686 | -98 | 461 | 464 | 129 | 403 | 448 | 623 | 710 | 794 |
| 437 | 122 | 0 | 11 | 476 | 35 | 178 | 178 | 98 | 198 | 218 | 274 | 358 | 451 |
| 391 | 109 | 0 | 1 | 446 | -70 | 220 | 220 | 89 | 330 | 351 | 364 | 449 | 532 |
| 492 | 137 | 0 | 11 | 438 | -22 | 193 | 194 | 85 | 168 | 192 | 298 | 384 | 476 |
| 407 | 113 | 0 | 9 | 404 | -94 | 236 | 237 | 122 | 213 | 221 | 332 | 415 | 501 |

## From 140 to 180 s

### A crossing order

75594 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.9 | 0.0 | 2.3 | 0.0 |
| To the validator | it is admitted | 74 | 65 | 89 | 74 |
| Waiting for a batch | it is sealed | 13 | 0.0 | 13 | 0.0 |
| Gossip | the proposer has verified it | 81 | 57 | 92 | 63 |
| Waiting for a cut | the cut of its block | 166 | 114 | 693 | 113 |
| Match | the proposer has matched it | 96 | 0.7 | 179 | 1.5 |
| Waiting for the block before | it is proposed | 21 | 0.0 | 2.3 | 0.0 |
| Words and proposal | a quorum has prevoted | 102 | 79 | 114 | 79 |
| Prevotes | a quorum has precommitted | 83 | 81 | 91 | 84 |
| Precommits | the client's validator has a quorum's | 70 | 70 | 85 | 68 |
| Commit | that has stored the block | 2.8 | 0.0 | 8.5 | 0.0 |
| Delivery and proof | the client holds the fill | 71 | 65 | 91 | 74 |
| **All** |  | 781 | 531 | 1460 | 556 |

Typical is the mean of the middle tenth. The p99 is 1370. The slowest 1% lost most in: Waiting for a cut (95%), Match (5%). They heard from validators 8 (18%), 14 (15%), 4 (10%), and were sent in seconds 174 (44%), 175 (27%), 166 (22%).

### A block

139 blocks, of which 2 needed more than one round. They came 266 apart (p99 724), and were proposed 103 after their cuts (p99 289).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 16 | 87 | 110 | 147 | 173 | 171 |  |
| Has the cut | 16 | 47 | 80 | 109 | 112 | 92 | 80 |
| Has its book at the block before | 16 | 48 | 80 | 109 | 116 | 115 |  |
| Has the cut's batches | 16 | 66 | 90 | 122 | 139 | 124 |  |
| Has matched | 16 | 140 | 163 | 203 | 242 | 254 |  |
| Has saved the match | 16 | 150 | 175 | 213 | 261 | 269 | 81 |
| Has the block | 15 | 181 | 200 | 231 | 250 | 379 |  |
| Stops holding it | 16 | 177 | 200 | 230 | 246 | 378 |  |
| Has checked it | 16 | 178 | 200 | 233 | 254 | 378 |  |
| Has prevoted | 16 | 180 | 202 | 235 | 256 | 379 | 81 |
| Has a quorum's prevotes | 16 | 272 | 282 | 305 | 315 | 460 |  |
| Has precommitted | 16 | 275 | 285 | 308 | 325 | 465 | 162 |
| Has a quorum's precommits | 16 | 351 | 364 | 388 | 393 | 543 |  |
| Has committed | 16 | 354 | 367 | 392 | 396 | 544 | 242 |

### What held a validator up

The first 90% to commit a block took a mean of 365 from its cut: 20% computing, 54% sending, 5% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 56 | 15% | 2.4 | 78 |
| waiting: for its book to reach the block before | 1.1 | 0% | 3.7 | 1.0 |
| waiting: for the cut's batches | 10 | 3% | 3.4 | 12 |
| computing: the match | 70 | 19% | 4.7 | 70 |
| on disk: batches and outcomes | 9.8 | 3% | 4.9 | 10 |
| waiting: for the proposer | 9.6 | 3% | 2.6 | 3.7 |
| sending: the block | 25 | 7% | 2.8 | 30 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 2.0 | 1% | 4.0 | 2.2 |
| computing: the check | 0.8 | 0% |  | 0.6 |
| on disk: before the prevote | 1.6 | 0% | 3.6 | 1.9 |
| waiting: for others to prevote | 37 | 10% | 2.2 | 13 |
| sending: prevotes | 57 | 15% | 2.4 | 49 |
| computing: prevotes, and their queues | 2.0 | 1% | 3.2 | 1.6 |
| on disk: before the precommit | 2.5 | 1% | 3.0 | 3.0 |
| waiting: for others to precommit | 16 | 5% | 2.3 | 18 |
| sending: precommits | 60 | 16% | 3.0 | 72 |
| computing: precommits, and their queues | 1.7 | 0% | 3.6 | 1.5 |
| on disk: the block | 2.6 | 1% | 3.9 | 2.5 |

That last prevoter was most often validator 13 (10%), 1 (9%), 15 (9%), 14 (8%), 5 (7%).

### The machines of the 16 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.30 | 3.21 | 3.36 | 3.50 |
| Cores that the host used in programs | 2.12 | 2.77 | 2.97 | 2.99 |
| Cores that it used in the kernel | 0.62 | 1.18 | 1.30 | 1.30 |
| Cores stolen by other guests | 0.02 | 0.12 | 0.50 | 1.83 |
| Idle cores | 1.90 | 3.69 | 4.42 | 5.21 |
| % of the time that some thread waited for a core | 6.64 | 14 | 18 | 25 |
| % of the time that some thread waited for a disk | 0.79 | 1.04 | 1.94 | 2.67 |
| % of the time that the disk was busy | 5.39 | 6.48 | 11 | 15 |
| Writes to the disk a second | 315 | 321 | 340 | 344 |
| MB/s to the disk | 33 | 34 | 40 | 40 |
| MB/s to validators | 5.55 | 12 | 20 | 36 |
| MB/s to clients | 0.71 | 1.32 | 2.07 | 2.32 |
| Fixed work, ms | 62 | 78 | 104 | 107 |

### Why the last were last

The last tenth to commit a block were late for: distance (68%), a robbed host (17%), its own computing (6%), waiting for others (5%), a slower host (4%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 9 | europe | 29% | 51 | a robbed host (56%) | sending: the cut (39%) | 84 | 3.50 | 1.83 | 1.23 |
| 5 | singapore | 21% | 33 | distance (72%) | sending: the cut (76%) | 63 | 3.30 | 0.15 | 1.74 |
| 7 | singapore | 9% | 33 | distance (62%) | sending: the cut (62%) | 107 | 2.83 | 0.12 | 1.32 |
| 13 | us-east | 9% | 31 | distance (92%) | sending: the cut (85%) | 62 | 3.03 | 0.32 | 1.17 |
| 1 | tokyo | 6% | 27 | distance (100%) | sending: the cut (100%) | 92 | 3.21 | 0.50 | 1.96 |
| 2 | tokyo | 5% | 27 | distance (86%) | sending: the cut (86%) | 92 | 3.31 | 0.03 | 1.91 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 627 | 175 | 1 | 6 | 986 | 628 | 88 | 89 | 89 | 191 | 206 | 210 | 311 | 392 |
| 629 | 176 | 1 | 12 | 724 | 314 | 127 | 128 | 101 | 227 | 248 | 256 | 337 | 416 |
| 600 | 167 | 0 | 1 | 549 | -87 | 390 | 391 | 85 | 271 | 318 | 487 | 564 | 642 |
| 605 | 169 | 0 | 9 | 509 | 102 | 144 | 145 | 114 | 185 | 191 | 241 | 324 | 413 |
| 506 | 141 | 0 | 9 | 499 | 92 | 147 | 148 | 91 | 179 | 191 | 240 | 323 | 415 |

