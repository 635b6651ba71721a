# Where the time went: peak, before again

60 validators, scale 1, seed 6401. Times are in ms.

  commit b733ba25
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 56 to 114 (median 78) ms
  round trips: 1 to 233 (median 101) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 60 s

### A crossing order

41396 filled and were traced, and 652 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.9 | 0.0 | 38 | 0.0 |
| To the validator | it is admitted | 18 | 2.8 | 178 | 26 |
| Waiting for a batch | it is sealed | 25 | 0.0 | 71 | 0.0 |
| Gossip | the proposer has verified it | 79 | 55 | 99 | 50 |
| Waiting for a cut | the cut of its block | 201 | 115 | 467 | 132 |
| Match | the proposer has matched it | 135 | 1.2 | 231 | 1.7 |
| Waiting for the block before | it is proposed | 31 | 0.0 | 18 | 0.0 |
| Words and proposal | a quorum has prevoted | 152 | 79 | 394 | 95 |
| Prevotes | a quorum has precommitted | 98 | 80 | 156 | 101 |
| Precommits | the client's validator has a quorum's | 81 | 68 | 144 | 66 |
| Commit | that has stored the block | 9.7 | 0.0 | 28 | 0.0 |
| Delivery and proof | the client holds the fill | 16 | 2.8 | 120 | 41 |
| **All** |  | 848 | 405 | 1945 | 511 |

Typical is the mean of the middle tenth. The p99 is 1505. The slowest 1% lost most in: Waiting for a cut (33%), Words and proposal (22%), To the validator (17%), Delivery and proof (7%). They heard from validators 1 (8%), 43 (8%), 6 (5%), and were sent in seconds 59 (64%), 21 (5%), 19 (3%).

### A block

114 blocks, of which 0 needed more than one round. They came 368 apart (p99 826), and were proposed 162 after their cuts (p99 318).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 56 | 103 | 151 | 232 | 450 | 237 |  |
| Has the cut | 60 | 62 | 82 | 112 | 144 | 141 | 75 |
| Has its book at the block before | 55 | 73 | 95 | 118 | 409 | 127 |  |
| Has the cut's batches | 55 | 89 | 124 | 182 | 486 | 166 |  |
| Has matched | 54 | 199 | 249 | 352 | 709 | 306 |  |
| Has saved the match | 54 | 220 | 276 | 385 | 762 | 350 | 77 |
| Has the block | 59 | 259 | 288 | 340 | 481 | 425 |  |
| Stops holding it | 57 | 270 | 305 | 341 | 421 | 470 |  |
| Has checked it | 57 | 270 | 307 | 373 | 508 | 470 |  |
| Has prevoted | 57 | 273 | 311 | 381 | 519 | 474 | 77 |
| Has a quorum's prevotes | 59 | 387 | 406 | 436 | 546 | 569 |  |
| Has precommitted | 59 | 393 | 411 | 454 | 589 | 583 | 153 |
| Has a quorum's precommits | 60 | 492 | 503 | 517 | 704 | 672 |  |
| Has committed | 60 | 500 | 512 | 537 | 802 | 682 | 228 |

### What held a validator up

The first 90% to commit a block took a mean of 510 from its cut: 25% computing, 43% sending, 7% on disk and 25% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile |
|---|---|---|---|
| sending: the cut | 62 | 12% | 1.6 |
| waiting: for its book to reach the block before | 8.5 | 2% | 2.1 |
| waiting: for the cut's batches | 23 | 5% | 1.9 |
| computing: the match | 105 | 21% | 2.3 |
| on disk: batches and outcomes | 19 | 4% | 2.3 |
| waiting: for the proposer | 17 | 3% | 1.7 |
| sending: the block | 37 | 7% | 1.9 |
| waiting: for the block before to commit | 0.2 | 0% | 2.5 |
| waiting: for the others' word, its floors, or the engine's queue | 8.2 | 2% | 2.3 |
| computing: the check | 5.0 | 1% | 2.3 |
| on disk: before the prevote | 2.7 | 1% | 2.1 |
| waiting: for others to prevote | 44 | 9% | 1.5 |
| sending: prevotes | 60 | 12% | 1.6 |
| computing: prevotes, and their queues | 9.0 | 2% | 1.9 |
| on disk: before the precommit | 6.1 | 1% | 1.9 |
| waiting: for others to precommit | 24 | 5% | 1.6 |
| sending: precommits | 63 | 12% | 1.8 |
| computing: precommits, and their queues | 9.1 | 2% | 2.0 |
| on disk: the block | 8.0 | 2% | 2.0 |

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.41 | 1.90 | 2.11 | 2.44 |
| Cores that the host used in programs | 1.17 | 1.51 | 1.80 | 2.30 |
| Cores that it used in the kernel | 0.80 | 1.14 | 1.27 | 1.39 |
| Cores stolen by other guests | 0.01 | 0.25 | 0.76 | 1.66 |
| Idle cores | 0.29 | 0.86 | 1.57 | 1.83 |
| % of the time that some thread waited for a core | 26 | 44 | 49 | 53 |
| % of the time that some thread waited for a disk | 0.82 | 1.58 | 2.77 | 4.51 |
| % of the time that the disk was busy | 3.06 | 5.68 | 9.51 | 16 |
| Writes to the disk a second | 145 | 231 | 238 | 242 |
| MB/s to the disk | 18 | 29 | 31 | 31 |
| MB/s to validators | 0.50 | 8.52 | 16 | 42 |
| MB/s to clients | 0.19 | 0.40 | 0.60 | 1.46 |
| Fixed work, ms | 56 | 76 | 93 | 110 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (65%), more work (14%), distance (7%), waiting for others (7%), its own computing (6%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 1 | us-east | 70% | 136 | a robbed host (98%) | sending: the block (25%) | 96 | 1.78 | 1.66 | 0.31 |
| 54 | singapore | 66% | 143 | a robbed host (92%) | sending: the block (33%) | 78 | 2.36 | 0.42 | 0.38 |
| 20 | us-west | 61% | 139 | a robbed host (100%) | sending: the block (23%) | 72 | 2.15 | 0.76 | 0.23 |
| 12 | us-west | 46% | 89 | more work (100%) | sending: the block (26%) | 83 | 2.44 | 0.21 | 0.39 |
| 56 | singapore | 46% | 63 | a robbed host (90%) | sending: the block (27%) | 91 | 2.07 | 0.96 | 0.45 |
| 3 | us-east | 42% | 92 | more work (96%) | computing: prevotes, and their queues (19%) | 60 | 2.41 | 0.27 | 0.27 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 347 | 59 | 0 | 15 | 967 | -94 | 238 | 267 |  |  |  | 641 | 905 | 1129 |
| 248 | 21 | 0 | 10 | 826 | 152 | 341 | 353 | 112 | 282 | 311 | 474 | 583 | 682 |
| 300 | 42 | 0 | 25 | 734 | 135 | 270 | 280 | 131 | 290 | 321 | 414 | 509 | 609 |
| 257 | 25 | 0 | 13 | 671 | 51 | 263 | 282 | 112 | 306 | 329 | 410 | 520 | 627 |
| 262 | 27 | 0 | 32 | 638 | 75 | 196 | 197 | 122 | 275 | 291 | 355 | 473 | 576 |

## From 60 to 100 s

### A crossing order

37338 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.3 | 0.0 | 2.5 | 0.0 |
| To the validator | it is admitted | 79 | 49 | 336 | 52 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 116 | 0.0 |
| Gossip | the proposer has verified it | 79 | 55 | 553 | 64 |
| Waiting for a cut | the cut of its block | 510 | 146 | 1372 | 151 |
| Match | the proposer has matched it | 310 | 3.1 | 237 | 4.0 |
| Waiting for the block before | it is proposed | 144 | 0.0 | 152 | 0.0 |
| Words and proposal | a quorum has prevoted | 540 | 109 | 1485 | 110 |
| Prevotes | a quorum has precommitted | 179 | 112 | 194 | 110 |
| Precommits | the client's validator has a quorum's | 95 | 65 | 100 | 69 |
| Commit | that has stored the block | 9.3 | 0.0 | 12 | 0.0 |
| Delivery and proof | the client holds the fill | 86 | 47 | 297 | 61 |
| **All** |  | 2060 | 585 | 4856 | 622 |

Typical is the mean of the middle tenth. The p99 is 4257. The slowest 1% lost most in: Words and proposal (40%), Waiting for a cut (28%), Gossip (16%), To the validator (13%). They heard from validators 11 (5%), 20 (4%), 2 (4%), and were sent in seconds 99 (72%), 66 (5%), 63 (5%).

### A block

43 blocks, of which 2 needed more than one round. They came 881 apart (p99 1691), and were proposed 379 after their cuts (p99 1435).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 38 | 94 | 3382 | 186 | 1086 | 4145 |  |
| Has the cut | 41 | 53 | 128 | 113 | 128 | 590 | 108 |
| Has its book at the block before | 37 | 57 |  | 120 | 626 |  |  |
| Has the cut's batches | 37 | 93 |  | 170 | 679 |  |  |
| Has matched | 37 | 283 |  | 419 | 796 |  |  |
| Has saved the match | 37 | 308 |  | 470 | 852 |  | 112 |
| Has the block | 41 | 480 | 998 | 544 | 883 | 2046 |  |
| Stops holding it | 41 | 485 | 717 | 583 | 717 | 1732 |  |
| Has checked it | 41 | 485 | 876 | 641 | 876 | 2194 |  |
| Has prevoted | 41 | 487 | 891 | 643 | 891 | 2196 | 113 |
| Has a quorum's prevotes | 41 | 967 | 1027 | 1008 | 1027 | 2333 |  |
| Has precommitted | 41 | 973 | 1056 | 1012 | 1056 | 2336 | 221 |
| Has a quorum's precommits | 60 | 1167 | 1239 | 55133 | 57600 | 2484 |  |
| Has committed | 60 | 1173 | 1299 | 55253 | 57668 | 2506 | 328 |

### What held a validator up

The first 90% to commit a block took a mean of 1337 from its cut: 19% computing, 21% sending, 3% on disk and 57% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile |
|---|---|---|---|
| sending: the cut | 63 | 5% | 1.5 |
| waiting: for its book to reach the block before | 23 | 2% | 1.7 |
| waiting: for the cut's batches | 26 | 2% | 1.8 |
| computing: the match | 192 | 14% | 2.4 |
| on disk: batches and outcomes | 25 | 2% | 2.5 |
| waiting: for the proposer | 210 | 16% | 1.5 |
| sending: the block | 72 | 5% | 1.9 |
| waiting: for the block before to commit | 0.0 | 0% | 2.0 |
| waiting: for the others' word, its floors, or the engine's queue | 13 | 1% | 2.2 |
| computing: the check | 16 | 1% | 2.4 |
| on disk: before the prevote | 3.1 | 0% | 2.0 |
| waiting: for others to prevote | 401 | 30% | 1.5 |
| sending: prevotes | 60 | 5% | 1.6 |
| computing: prevotes, and their queues | 22 | 2% | 1.8 |
| on disk: before the precommit | 6.9 | 1% | 1.8 |
| waiting: for others to precommit | 89 | 7% | 1.6 |
| sending: precommits | 82 | 6% | 1.7 |
| computing: precommits, and their queues | 21 | 2% | 1.8 |
| on disk: the block | 9.7 | 1% | 1.9 |

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.33 | 1.70 | 2.04 | 2.51 |
| Cores that the host used in programs | 1.16 | 1.49 | 1.72 | 2.39 |
| Cores that it used in the kernel | 0.79 | 0.95 | 1.05 | 1.17 |
| Cores stolen by other guests | 0.02 | 0.21 | 0.81 | 1.75 |
| Idle cores | 0.30 | 1.22 | 1.71 | 1.92 |
| % of the time that some thread waited for a core | 23 | 37 | 44 | 52 |
| % of the time that some thread waited for a disk | 0.40 | 0.60 | 1.23 | 3.05 |
| % of the time that the disk was busy | 1.36 | 2.68 | 4.18 | 11 |
| Writes to the disk a second | 80 | 82 | 91 | 97 |
| MB/s to the disk | 15 | 16 | 20 | 24 |
| MB/s to validators | 6.65 | 11 | 13 | 19 |
| MB/s to clients | 0.72 | 0.87 | 1.09 | 1.88 |
| Fixed work, ms | 56 | 78 | 93 | 106 |

### Why the last were last

The last tenth to commit a block were late for: a fault (100%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 30 | europe | 100% | 55267 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 46 | tokyo | 100% | 54979 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 59 | singapore | 100% | 56331 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 47 | tokyo | 98% | 54157 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 13 | us-west | 79% | 49608 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 48 | singapore | 74% | 53987 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 350 | 63 | 2 | 9 | 1691 | 232 | 553 | 557 |  |  |  | 1174 | 1308 | 1613 |
| 370 | 83 | 0 | 4 | 1615 | -379 | 191 | 400 |  |  |  | 1721 | 1895 | 2052 |
| 354 | 67 | 0 | 55 | 1584 | -863 | 265 | 885 |  |  |  | 2196 | 2336 | 2506 |
| 372 | 85 | 0 | 56 | 1468 | -161 | 664 | 686 |  |  |  | 1242 | 1495 | 1734 |
| 351 | 64 | 0 | 16 | 1460 | -807 | 209 | 773 |  |  |  | 1948 | 2151 | 2327 |

## From 100 to 130 s

### A crossing order

25244 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 5.6 | 0.0 | 97 | 0.0 |
| To the validator | it is admitted | 88 | 58 | 137 | 51 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 38 | 0.0 |
| Gossip | the proposer has verified it | 81 | 53 | 66 | 64 |
| Waiting for a cut | the cut of its block | 634 | 145 | 3340 | 151 |
| Match | the proposer has matched it | 290 | 2.9 | 370 | 2.3 |
| Waiting for the block before | it is proposed | 114 | 0.0 | 136 | 0.0 |
| Words and proposal | a quorum has prevoted | 544 | 105 | 802 | 109 |
| Prevotes | a quorum has precommitted | 194 | 111 | 224 | 110 |
| Precommits | the client's validator has a quorum's | 90 | 69 | 112 | 72 |
| Commit | that has stored the block | 9.6 | 0.0 | 25 | 0.0 |
| Delivery and proof | the client holds the fill | 109 | 53 | 555 | 60 |
| **All** |  | 2184 | 596 | 5901 | 620 |

Typical is the mean of the middle tenth. The p99 is 5693. The slowest 1% lost most in: Waiting for a cut (87%), Delivery and proof (9%), The lab is late (3%), To the validator (1%). They heard from validators 1 (7%), 58 (6%), 20 (5%), and were sent in seconds 101 (58%), 100 (29%), 128 (5%).

### A block

30 blocks, of which 2 needed more than one round. They came 908 apart (p99 3156), and were proposed 388 after their cuts (p99 1164).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 39 | 100 | 1900 | 285 | 1833 | 8984 |  |
| Has the cut | 41 | 55 | 134 | 112 | 134 | 599 | 108 |
| Has its book at the block before | 38 | 65 | 842 | 129 | 1011 | 842 |  |
| Has the cut's batches | 38 | 94 | 1685 | 235 | 1322 | 1685 |  |
| Has matched | 37 | 298 |  | 582 | 1456 |  |  |
| Has saved the match | 37 | 328 |  | 662 | 1593 |  | 111 |
| Has the block | 41 | 500 | 967 | 607 | 967 | 1439 |  |
| Stops holding it | 41 | 522 | 767 | 647 | 767 | 3009 |  |
| Has checked it | 41 | 523 | 911 | 760 | 911 | 3009 |  |
| Has prevoted | 41 | 528 | 914 | 766 | 914 | 3011 | 112 |
| Has a quorum's prevotes | 41 | 1016 | 1077 | 1044 | 1077 | 3192 |  |
| Has precommitted | 41 | 1024 | 1125 | 1051 | 1125 | 3221 | 220 |
| Has a quorum's precommits | 60 | 1242 | 1287 | 25994 | 28006 | 3413 |  |
| Has committed | 60 | 1251 | 1317 | 26036 | 28242 | 3420 | 327 |

### What held a validator up

The first 90% to commit a block took a mean of 2833 from its cut: 60% computing, 9% sending, 2% on disk and 28% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile |
|---|---|---|---|
| sending: the cut | 58 | 2% | 1.6 |
| waiting: for its book to reach the block before | 38 | 1% | 2.2 |
| waiting: for the cut's batches | 80 | 3% | 1.4 |
| computing: the match | 185 | 7% | 2.5 |
| on disk: batches and outcomes | 23 | 1% | 2.4 |
| waiting: for the proposer | 163 | 6% | 0.7 |
| sending: the block | 60 | 2% | 2.0 |
| waiting: for the block before to commit | 47 | 2% | -2.0 |
| waiting: for the others' word, its floors, or the engine's queue | 21 | 1% | 2.2 |
| computing: the check | 17 | 1% | 2.4 |
| on disk: before the prevote | 3.3 | 0% | 2.0 |
| waiting: for others to prevote | 357 | 13% | 1.5 |
| sending: prevotes | 68 | 2% | 1.4 |
| computing: prevotes, and their queues | 22 | 1% | 1.9 |
| on disk: before the precommit | 7.1 | 0% | 2.0 |
| waiting: for others to precommit | 97 | 3% | 1.4 |
| sending: precommits | 79 | 3% | 1.5 |
| computing: precommits, and their queues | 1489 | 53% | 0.8 |
| on disk: the block | 19 | 1% | 2.4 |

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.25 | 1.71 | 2.07 | 2.41 |
| Cores that the host used in programs | 1.10 | 1.51 | 1.79 | 2.28 |
| Cores that it used in the kernel | 0.81 | 0.98 | 1.08 | 1.13 |
| Cores stolen by other guests | 0.01 | 0.29 | 0.68 | 1.42 |
| Idle cores | 0.30 | 1.07 | 1.49 | 2.04 |
| % of the time that some thread waited for a core | 22 | 39 | 44 | 49 |
| % of the time that some thread waited for a disk | 0.36 | 0.94 | 1.35 | 2.28 |
| % of the time that the disk was busy | 1.32 | 3.28 | 4.64 | 7.92 |
| Writes to the disk a second | 79 | 91 | 97 | 103 |
| MB/s to the disk | 15 | 20 | 20 | 23 |
| MB/s to validators | 8.65 | 15 | 18 | 21 |
| MB/s to clients | 0.88 | 0.99 | 1.07 | 1.11 |
| Fixed work, ms | 56 | 78 | 93 | 106 |

### Why the last were last

The last tenth to commit a block were late for: a fault (100%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 30 | europe | 100% | 26250 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 46 | tokyo | 100% | 27086 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 48 | singapore | 100% | 26806 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 6 | us-east | 87% | 24003 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 59 | singapore | 83% | 28104 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 47 | tokyo | 73% | 22819 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 391 | 100 | 0 | 51 | 3156 | -225 | 180 | 213 |  |  |  | 3011 | 3221 | 3420 |
| 419 | 128 | 1 | 55 | 1650 | 175 | 476 | 480 | 1685 |  |  | 1194 | 1337 | 1598 |
| 393 | 104 | 1 | 28 | 1344 | 95 | 304 | 308 |  |  |  | 907 | 1116 | 1341 |
| 394 | 105 | 0 | 52 | 1291 | -670 | 434 | 609 |  |  |  | 1575 | 1810 | 2164 |
| 409 | 119 | 0 | 44 | 1228 | -72 | 381 | 387 |  |  |  | 980 | 1190 | 1391 |

## From 130 to 160 s

### A crossing order

27307 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.5 | 0.0 | 2.6 | 0.0 |
| To the validator | it is admitted | 88 | 50 | 471 | 65 |
| Waiting for a batch | it is sealed | 30 | 0.0 | 120 | 0.0 |
| Gossip | the proposer has verified it | 90 | 52 | 56 | 47 |
| Waiting for a cut | the cut of its block | 521 | 139 | 2430 | 114 |
| Match | the proposer has matched it | 334 | 2.7 | 1284 | 6.4 |
| Waiting for the block before | it is proposed | 58 | 0.0 | 27 | 0.0 |
| Words and proposal | a quorum has prevoted | 453 | 99 | 330 | 74 |
| Prevotes | a quorum has precommitted | 155 | 105 | 122 | 75 |
| Precommits | the client's validator has a quorum's | 95 | 69 | 116 | 74 |
| Commit | that has stored the block | 8.7 | 0.0 | 33 | 0.0 |
| Delivery and proof | the client holds the fill | 78 | 51 | 193 | 64 |
| **All** |  | 1913 | 568 | 5184 | 520 |

Typical is the mean of the middle tenth. The p99 is 4840. The slowest 1% lost most in: Waiting for a cut (84%), To the validator (12%), Waiting for a batch (2%), Delivery and proof (1%). They heard from validators 20 (6%), 30 (5%), 24 (5%), and were sent in seconds 155 (57%), 153 (19%), 154 (11%).

### A block

32 blocks, of which 3 needed more than one round. They came 749 apart (p99 3467), and were proposed 341 after their cuts (p99 1427).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 39 | 101 | 959 | 282 | 984 | 2731 |  |
| Has the cut | 60 | 64 | 89 | 116 | 182 | 157 | 85 |
| Has its book at the block before | 38 | 63 |  | 121 | 717 |  |  |
| Has the cut's batches | 38 | 94 |  | 215 | 1072 |  |  |
| Has matched | 37 | 308 |  | 600 | 1395 |  |  |
| Has saved the match | 37 | 340 |  | 651 | 1467 |  | 87 |
| Has the block | 59 | 489 | 610 | 1749 | 4672 | 1637 |  |
| Stops holding it | 49 | 480 | 634 | 617 | 765 | 1683 |  |
| Has checked it | 49 | 480 | 782 | 695 | 846 | 1749 |  |
| Has prevoted | 49 | 482 | 802 | 698 | 848 | 1750 | 88 |
| Has a quorum's prevotes | 49 | 886 | 909 | 909 | 974 | 1871 |  |
| Has precommitted | 49 | 897 | 923 | 921 | 1032 | 1878 | 196 |
| Has a quorum's precommits | 60 | 1028 | 1038 | 2655 | 5341 | 1975 |  |
| Has committed | 60 | 1034 | 1050 | 2680 | 5419 | 1997 | 306 |

### What held a validator up

The first 90% to commit a block took a mean of 1695 from its cut: 51% computing, 19% sending, 3% on disk and 27% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile |
|---|---|---|---|
| sending: the cut | 69 | 4% | 1.8 |
| waiting: for its book to reach the block before | 17 | 1% | 2.0 |
| waiting: for the cut's batches | 30 | 2% | 1.9 |
| computing: the match | 178 | 11% | 2.4 |
| on disk: batches and outcomes | 22 | 1% | 2.4 |
| waiting: for the proposer | 167 | 10% | 2.1 |
| sending: the block | 121 | 7% | 2.4 |
| waiting: for the block before to commit | 12 | 1% | -0.7 |
| waiting: for the others' word, its floors, or the engine's queue | 18 | 1% | 2.4 |
| computing: the check | 20 | 1% | 2.4 |
| on disk: before the prevote | 3.4 | 0% | 2.0 |
| waiting: for others to prevote | 174 | 10% | 1.5 |
| sending: prevotes | 55 | 3% | 1.9 |
| computing: prevotes, and their queues | 21 | 1% | 2.0 |
| on disk: before the precommit | 7.7 | 0% | 2.0 |
| waiting: for others to precommit | 38 | 2% | 1.9 |
| sending: precommits | 81 | 5% | 2.0 |
| computing: precommits, and their queues | 644 | 38% | 2.7 |
| on disk: the block | 15 | 1% | 2.3 |

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.49 | 1.93 | 2.71 | 2.82 |
| Cores that the host used in programs | 1.34 | 1.74 | 2.29 | 2.40 |
| Cores that it used in the kernel | 0.75 | 1.05 | 1.19 | 1.28 |
| Cores stolen by other guests | 0.04 | 0.31 | 0.85 | 1.40 |
| Idle cores | 0.18 | 0.65 | 1.22 | 1.61 |
| % of the time that some thread waited for a core | 31 | 40 | 46 | 53 |
| % of the time that some thread waited for a disk | 0.73 | 1.29 | 1.82 | 3.04 |
| % of the time that the disk was busy | 2.81 | 5.07 | 7.01 | 10 |
| Writes to the disk a second | 77 | 135 | 147 | 172 |
| MB/s to the disk | 12 | 28 | 35 | 36 |
| MB/s to validators | 2.93 | 20 | 27 | 31 |
| MB/s to clients | 0.15 | 0.82 | 0.93 | 0.96 |
| Fixed work, ms | 56 | 76 | 93 | 110 |

### Why the last were last

The last tenth to commit a block were late for: a fault (95%), waiting for others (2%), its own computing (2%), a robbed host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 46 | tokyo | 84% | 6427 | a fault (100%) | computing: precommits, and their queues (100%) | 97 | 2.53 | 0.59 | 0.28 |
| 6 | us-east | 81% | 5087 | a fault (100%) | computing: precommits, and their queues (96%) | 79 | 2.33 | 0.85 | 0.22 |
| 48 | singapore | 78% | 6503 | a fault (100%) | computing: precommits, and their queues (92%) | 110 | 2.49 | 0.58 | 0.28 |
| 30 | europe | 69% | 6969 | a fault (100%) | computing: precommits, and their queues (95%) | 56 | 2.63 | 0.40 | 0.25 |
| 36 | tokyo | 66% | 5014 | a fault (100%) | computing: precommits, and their queues (90%) | 93 | 2.32 | 1.02 | 0.23 |
| 13 | us-west | 50% | 7677 | a fault (100%) | computing: precommits, and their queues (75%) | 87 | 2.75 | 0.22 | 0.24 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 450 | 156 | 1 | 43 | 3467 | 1877 | 1059 | 1068 |  |  |  | 1387 | 1484 | 1602 |
| 448 | 152 | 1 | 39 | 2812 | 1190 | 992 | 995 |  |  |  | 1420 | 1512 | 1627 |
| 451 | 158 | 0 | 12 | 2349 | 378 | 1395 | 1427 |  |  |  | 1750 | 1878 | 1997 |
| 434 | 142 | 1 | 39 | 1346 | 278 | 386 | 398 |  |  |  | 818 | 949 | 1090 |
| 421 | 130 | 0 | 15 | 1039 | -75 | 252 | 253 |  |  |  | 809 | 1032 | 1304 |

