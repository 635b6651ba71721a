# Where the time went in 0.3.0: sixty

60 validators, scale 1, seed 8005. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 57 to 161 (median 88) ms
  round trips: 1 to 256 (median 107) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 8 to 53 s

### A crossing order

39199 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 9.3 | 0.0 | 2351 | 0.0 |
| To the validator | it is admitted | 31 | 1.4 | 3302 | 3.9 |
| Waiting for a batch | it is sealed | 25 | 0.0 | 298 | 0.0 |
| Gossip | the proposer has verified it | 130 | 57 | 106 | 77 |
| Waiting for a cut | the cut of its block | 923 | 116 | 2463 | 120 |
| Match | the proposer has matched it | 364 | 4.9 | 538 | 9.6 |
| Waiting for the block before | it is proposed | 68 | 0.0 | 38 | 0.0 |
| Words and proposal | a quorum has prevoted | 306 | 78 | 603 | 82 |
| Prevotes | a quorum has precommitted | 64 | 80 | 49 | 83 |
| Precommits | the client's validator has a quorum's | 73 | 72 | 92 | 77 |
| Commit | that has stored the block | 20 | 0.0 | 90 | 0.0 |
| Delivery and proof | the client holds the fill | 64 | 1.6 | 864 | 3.6 |
| **All** |  | 2078 | 410 | 10793 | 457 |

Typical is the mean of the middle tenth. The p99 is 9152. The slowest 1% lost most in: Waiting for a cut (37%), The lab is late (30%), To the validator (29%), Waiting for a batch (3%). They heard from validators 5 (43%), 11 (11%), 4 (9%), and were sent in seconds 29 (26%), 30 (24%), 43 (8%).

### A block

43 blocks, of which 15 needed more than one round. They came 437 apart (p99 5310), and were proposed 275 after their cuts (p99 904).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 117 | 171 | 333 | 1325 | 3061 |  |
| Has the cut | 60 | 70 | 86 | 117 | 262 | 129 | 75 |
| Has its book at the block before | 57 | 78 | 94 | 119 | 441 | 1233 |  |
| Has the cut's batches | 57 | 109 | 148 | 288 | 889 | 3033 |  |
| Has matched | 55 | 253 | 309 | 472 | 1077 | 1924 |  |
| Has saved the match | 55 | 281 | 334 | 492 | 1108 | 2056 | 81 |
| Has the block | 60 | 384 | 401 | 469 | 1037 | 1244 |  |
| Stops holding it | 58 | 440 | 468 | 512 | 626 | 1351 |  |
| Has checked it | 58 | 441 | 472 | 514 | 709 | 1567 |  |
| Has prevoted | 58 | 444 | 476 | 525 | 713 | 1601 | 81 |
| Has a quorum's prevotes | 58 | 557 | 564 | 595 | 713 | 1610 |  |
| Has precommitted | 58 | 562 | 568 | 612 | 766 | 1619 | 156 |
| Has a quorum's precommits | 60 | 638 | 646 | 713 | 1384 | 1704 |  |
| Has committed | 60 | 655 | 660 | 729 | 1529 | 1845 | 233 |

### What held a validator up

The first 90% to commit a block took a mean of 733 from its cut: 29% computing, 32% sending, 7% on disk and 33% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 66 | 9% | 1.6 | 71 |
| waiting: for its book to reach the block before | 33 | 4% | 2.2 | 29 |
| waiting: for the cut's batches | 51 | 7% | 2.0 | 46 |
| computing: the match | 190 | 26% | 2.4 | 206 |
| on disk: batches and outcomes | 19 | 3% | 2.3 | 14 |
| waiting: for the proposer | 55 | 8% | 1.4 | 77 |
| sending: the block | 68 | 9% | 1.7 | 68 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 16 | 2% | 2.1 | 32 |
| computing: the check | 18 | 2% | 2.4 | 26 |
| on disk: before the prevote | 6.0 | 1% | 2.0 | 7.0 |
| waiting: for others to prevote | 61 | 8% | 1.5 | 5.5 |
| sending: prevotes | 43 | 6% | 1.5 | 43 |
| computing: prevotes, and their queues | 3.3 | 0% | 1.9 | 4.2 |
| on disk: before the precommit | 6.2 | 1% | 1.9 | 10 |
| waiting: for others to precommit | 24 | 3% | 1.6 | 18 |
| sending: precommits | 54 | 7% | 1.7 | 56 |
| computing: precommits, and their queues | 3.6 | 0% | 2.1 | 4.2 |
| on disk: the block | 17 | 2% | 2.1 | 18 |

That last prevoter was most often validator 1 (9%), 47 (7%), 2 (5%), 9 (5%), 12 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.36 | 1.71 | 1.87 | 2.17 |
| Cores that the host used in programs | 0.86 | 1.41 | 1.58 | 1.75 |
| Cores that it used in the kernel | 0.80 | 1.00 | 1.13 | 1.19 |
| Cores stolen by other guests | 0.03 | 0.38 | 0.86 | 2.09 |
| Idle cores | 0.20 | 1.13 | 1.55 | 1.93 |
| % of the time that some thread waited for a core | 23 | 37 | 46 | 56 |
| % of the time that some thread waited for a disk | 0.64 | 1.22 | 2.22 | 3.68 |
| % of the time that the disk was busy | 2.17 | 4.03 | 6.71 | 12 |
| Writes to the disk a second | 66 | 139 | 152 | 168 |
| MB/s to the disk | 11 | 20 | 26 | 27 |
| MB/s to validators | 4.84 | 19 | 28 | 38 |
| MB/s to clients | 0.03 | 0.45 | 1.02 | 1.68 |
| Fixed work, ms | 57 | 86 | 104 | 161 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (52%), a fault (41%), distance (5%), waiting for others (1%), its own computing (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | us-east | 98% | 739 | a robbed host (100%) | computing: precommits, and their queues (62%) | 125 | 1.52 | 2.09 | 0.26 |
| 33 | europe | 93% | 666 | a robbed host (52%) | computing: precommits, and their queues (62%) | 161 | 1.80 | 1.26 | 0.12 |
| 26 | europe | 84% | 185 | a robbed host (97%) | sending: the block (33%) | 96 | 1.74 | 1.72 | 0.26 |
| 18 | us-west | 30% | 380 | a fault (100%) | computing: precommits, and their queues (31%) | 67 | 1.87 | 0.75 | 0.33 |
| 23 | us-west | 26% | 132 | a robbed host (100%) | computing: the match (36%) | 88 | 1.71 | 1.18 | 0.71 |
| 25 | europe | 19% | 96 | a fault (100%) | waiting: for the cut's batches (38%) | 97 | 2.07 | 0.35 | 0.07 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 139 | 36 | 3 | 59 | 5310 | 3584 | 684 | 692 | 292 | 1677 | 1989 | 1601 | 1619 | 1845 |
| 147 | 49 | 1 | 44 | 3845 | 3030 | 444 | 455 | 158 | 612 | 676 | 660 | 727 | 832 |
| 142 | 41 | 1 | 37 | 3269 | 1652 | 798 | 904 | 232 | 929 | 990 | 1378 | 1489 | 1664 |
| 120 | 16 | 4 | 19 | 3161 | 2219 | 573 | 579 | 158 | 592 | 659 | 766 | 844 | 951 |
| 131 | 26 | 2 | 13 | 2865 | 1725 | 636 | 651 | 2989 |  |  | 983 | 1045 | 1155 |

## From 53 to 70 s

### A crossing order

16099 filled and were traced, and 41 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.1 | 0.0 | 114 | 0.0 |
| To the validator | it is admitted | 16 | 5.3 | 278 | 5.5 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 60 | 0.0 |
| Gossip | the proposer has verified it | 84 | 54 | 81 | 32 |
| Waiting for a cut | the cut of its block | 149 | 114 | 391 | 117 |
| Match | the proposer has matched it | 87 | 0.9 | 155 | 1.7 |
| Waiting for the block before | it is proposed | 24 | 0.0 | 26 | 0.0 |
| Words and proposal | a quorum has prevoted | 115 | 78 | 141 | 80 |
| Prevotes | a quorum has precommitted | 83 | 79 | 97 | 80 |
| Precommits | the client's validator has a quorum's | 71 | 70 | 90 | 70 |
| Commit | that has stored the block | 4.7 | 0.0 | 11 | 0.0 |
| Delivery and proof | the client holds the fill | 17 | 5.3 | 360 | 7.1 |
| **All** |  | 673 | 408 | 1803 | 393 |

Typical is the mean of the middle tenth. The p99 is 1396. The slowest 1% lost most in: Delivery and proof (53%), To the validator (20%), Waiting for a cut (16%), Precommits (6%). They heard from validators 5 (14%), 14 (10%), 6 (7%), and were sent in seconds 54 (55%), 53 (22%), 55 (11%).

### A block

56 blocks, of which 2 needed more than one round. They came 276 apart (p99 1019), and were proposed 107 after their cuts (p99 363).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 100 | 129 | 162 | 292 | 286 |  |
| Has the cut | 60 | 52 | 77 | 111 | 235 | 116 | 75 |
| Has its book at the block before | 56 | 52 | 78 | 112 | 196 | 116 |  |
| Has the cut's batches | 56 | 67 | 104 | 126 | 263 | 147 |  |
| Has matched | 56 | 141 | 171 | 211 | 397 | 412 |  |
| Has saved the match | 56 | 152 | 182 | 228 | 434 | 445 | 76 |
| Has the block | 60 | 179 | 201 | 233 | 2104 | 614 |  |
| Stops holding it | 57 | 187 | 216 | 238 | 296 | 633 |  |
| Has checked it | 57 | 190 | 218 | 242 | 338 | 677 |  |
| Has prevoted | 57 | 192 | 220 | 245 | 348 | 678 | 76 |
| Has a quorum's prevotes | 57 | 283 | 301 | 316 | 375 | 678 |  |
| Has precommitted | 57 | 288 | 306 | 320 | 399 | 683 | 152 |
| Has a quorum's precommits | 60 | 369 | 384 | 402 | 2164 | 867 |  |
| Has committed | 60 | 375 | 388 | 408 | 2174 | 870 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 399 from its cut: 20% computing, 53% sending, 5% on disk and 22% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 14% | 1.3 | 79 |
| waiting: for its book to reach the block before | 3.0 | 1% | 2.0 | 10 |
| waiting: for the cut's batches | 15 | 4% | 1.8 | 21 |
| computing: the match | 70 | 18% | 2.3 | 71 |
| on disk: batches and outcomes | 11 | 3% | 2.3 | 11 |
| waiting: for the proposer | 10 | 3% | 1.4 | 1.0 |
| sending: the block | 33 | 8% | 1.5 | 40 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.4 | 1% | 2.1 | 4.8 |
| computing: the check | 1.7 | 0% | 2.4 | 1.8 |
| on disk: before the prevote | 2.5 | 1% | 1.9 | 2.6 |
| waiting: for others to prevote | 35 | 9% | 1.2 | 6.9 |
| sending: prevotes | 57 | 14% | 1.3 | 54 |
| computing: prevotes, and their queues | 4.6 | 1% | 1.6 | 4.2 |
| on disk: before the precommit | 4.0 | 1% | 1.7 | 4.6 |
| waiting: for others to precommit | 18 | 5% | 1.4 | 16 |
| sending: precommits | 63 | 16% | 1.6 | 68 |
| computing: precommits, and their queues | 4.4 | 1% | 1.9 | 5.3 |
| on disk: the block | 4.4 | 1% | 2.0 | 5.2 |

That last prevoter was most often validator 2 (5%), 8 (5%), 20 (5%), 48 (5%), 0 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.20 | 1.61 | 1.94 | 2.17 |
| Cores that the host used in programs | 1.00 | 1.42 | 1.73 | 1.94 |
| Cores that it used in the kernel | 0.62 | 0.89 | 1.05 | 1.15 |
| Cores stolen by other guests | 0.02 | 0.15 | 0.69 | 2.11 |
| Idle cores | 0.18 | 1.40 | 1.89 | 2.25 |
| % of the time that some thread waited for a core | 20 | 35 | 45 | 56 |
| % of the time that some thread waited for a disk | 0.78 | 1.56 | 2.71 | 5.87 |
| % of the time that the disk was busy | 2.82 | 5.71 | 9.72 | 20 |
| Writes to the disk a second | 63 | 242 | 272 | 276 |
| MB/s to the disk | 15 | 27 | 38 | 49 |
| MB/s to validators | 0.91 | 12 | 21 | 29 |
| MB/s to clients | 0.00 | 0.34 | 0.72 | 1.01 |
| Fixed work, ms | 57 | 86 | 104 | 161 |

### Why the last were last

The last tenth to commit a block were late for: a fault (53%), a robbed host (33%), distance (11%), waiting for others (2%), a slower host (1%), its own computing (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 33 | europe | 98% | 938 | a fault (89%) | computing: precommits, and their queues (84%) | 161 | 1.86 | 1.33 | 0.02 |
| 26 | europe | 77% | 211 | a robbed host (95%) | computing: precommits, and their queues (49%) | 96 | 1.73 | 1.71 | 0.26 |
| 7 | us-east | 57% | 3912 | a robbed host (100%) | computing: precommits, and their queues (100%) | 125 | 1.53 | 2.11 | 0.10 |
| 58 | singapore | 45% | 39 | a fault (96%) | sending: the cut (28%) | 103 | 2.01 | 0.69 | 0.28 |
| 55 | singapore | 41% | 45 | a robbed host (74%) | sending: the cut (39%) | 89 | 1.50 | 1.53 | 0.20 |
| 25 | europe | 27% | 44 | a fault (100%) | sending: the cut (80%) | 97 | 2.00 | 0.42 | 0.07 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 150 | 53 | 1 | 5 | 1019 | 302 | 360 | 363 | 147 | 412 | 445 | 533 | 630 | 722 |
| 154 | 54 | 1 | 4 | 738 | 239 | 166 | 167 | 96 | 252 | 280 | 311 | 409 | 507 |
| 205 | 69 | 0 | 57 | 660 | -112 | 58 | 116 | 131 |  |  | 678 | 683 | 820 |
| 156 | 55 | 0 | 49 | 441 | -20 | 173 | 173 | 111 | 175 | 187 | 300 | 390 | 477 |
| 163 | 57 | 0 | 55 | 431 | -40 | 165 | 192 | 101 | 177 | 195 | 307 | 400 | 491 |

## From 70 to 110 s

### A crossing order

36755 filled and were traced, and 347 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.3 | 0.0 | 2.2 | 0.0 |
| To the validator | it is admitted | 23 | 9.6 | 221 | 15 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 60 | 0.0 |
| Gossip | the proposer has verified it | 84 | 47 | 91 | 54 |
| Waiting for a cut | the cut of its block | 338 | 140 | 761 | 140 |
| Match | the proposer has matched it | 245 | 2.8 | 233 | 2.9 |
| Waiting for the block before | it is proposed | 179 | 0.0 | 368 | 0.0 |
| Words and proposal | a quorum has prevoted | 360 | 104 | 810 | 113 |
| Prevotes | a quorum has precommitted | 164 | 105 | 212 | 108 |
| Precommits | the client's validator has a quorum's | 86 | 62 | 116 | 59 |
| Commit | that has stored the block | 8.1 | 0.0 | 17 | 0.0 |
| Delivery and proof | the client holds the fill | 26 | 10 | 463 | 17 |
| **All** |  | 1538 | 481 | 3354 | 508 |

Typical is the mean of the middle tenth. The p99 is 3029. The slowest 1% lost most in: Delivery and proof (32%), Words and proposal (31%), Waiting for a cut (21%), To the validator (9%). They heard from validators 19 (15%), 4 (8%), 18 (8%), and were sent in seconds 90 (29%), 76 (14%), 75 (10%).

### A block

64 blocks, of which 5 needed more than one round. They came 432 apart (p99 1797), and were proposed 197 after their cuts (p99 1449).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 40 | 105 | 4289 | 188 | 496 | 32260 |  |
| Has the cut | 60 | 56 | 91 | 117 | 214 | 945 | 85 |
| Has its book at the block before | 40 | 53 | 1061 | 116 | 298 | 4468 |  |
| Has the cut's batches | 40 | 83 | 2564 | 139 | 364 | 4904 |  |
| Has matched | 40 | 194 |  | 302 | 628 |  |  |
| Has saved the match | 40 | 209 |  | 336 | 679 |  | 86 |
| Has the block | 59 | 290 | 322 | 518 | 23083 | 1595 |  |
| Stops holding it | 52 | 306 | 355 | 370 | 495 | 1610 |  |
| Has checked it | 52 | 306 | 362 | 393 | 552 | 1624 |  |
| Has prevoted | 50 | 308 | 369 | 395 | 560 | 2226 | 87 |
| Has a quorum's prevotes | 52 | 437 | 460 | 463 | 603 | 2384 |  |
| Has precommitted | 50 | 443 | 463 | 467 | 674 | 2403 | 173 |
| Has a quorum's precommits | 60 | 551 | 569 | 907 | 23486 | 2526 |  |
| Has committed | 60 | 556 | 575 | 910 | 23592 | 2535 | 260 |

### What held a validator up

The first 90% to commit a block took a mean of 830 from its cut: 21% computing, 33% sending, 4% on disk and 43% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 8% | 1.6 | 101 |
| waiting: for its book to reach the block before | 6.6 | 1% | 1.8 | 10 |
| waiting: for the cut's batches | 17 | 2% | 2.0 | 28 |
| computing: the match | 107 | 13% | 2.4 | 95 |
| on disk: batches and outcomes | 14 | 2% | 2.4 | 10 |
| waiting: for the proposer | 132 | 16% | 1.4 | 145 |
| sending: the block | 68 | 8% | 2.0 | 119 |
| waiting: for the block before to commit | 1.4 | 0% | 2.6 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 14 | 2% | 2.4 | 50 |
| computing: the check | 6.6 | 1% | 2.5 | 49 |
| on disk: before the prevote | 3.3 | 0% | 2.0 | 14 |
| waiting: for others to prevote | 153 | 18% | 1.5 | 3.1 |
| sending: prevotes | 63 | 8% | 1.6 | 35 |
| computing: prevotes, and their queues | 17 | 2% | 1.7 | 23 |
| on disk: before the precommit | 5.8 | 1% | 1.8 | 26 |
| waiting: for others to precommit | 34 | 4% | 1.6 | 48 |
| sending: precommits | 76 | 9% | 1.7 | 89 |
| computing: precommits, and their queues | 40 | 5% | 2.2 | 27 |
| on disk: the block | 8.4 | 1% | 2.0 | 27 |

That last prevoter was most often validator 33 (23%), 48 (9%), 30 (5%), 44 (5%), 51 (5%).

### The machines of the 47 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.35 | 1.62 | 2.71 | 2.75 |
| Cores that the host used in programs | 1.16 | 1.44 | 2.20 | 2.38 |
| Cores that it used in the kernel | 0.73 | 0.90 | 1.12 | 1.34 |
| Cores stolen by other guests | 0.02 | 0.30 | 0.89 | 1.39 |
| Idle cores | 0.25 | 1.27 | 1.66 | 1.85 |
| % of the time that some thread waited for a core | 27 | 35 | 45 | 52 |
| % of the time that some thread waited for a disk | 0.63 | 0.95 | 1.67 | 2.74 |
| % of the time that the disk was busy | 2.34 | 3.74 | 5.60 | 11 |
| Writes to the disk a second | 92 | 104 | 173 | 265 |
| MB/s to the disk | 18 | 25 | 29 | 41 |
| MB/s to validators | 0.96 | 19 | 24 | 29 |
| MB/s to clients | 0.01 | 0.53 | 1.01 | 1.38 |
| Fixed work, ms | 57 | 84 | 104 | 161 |

### Why the last were last

The last tenth to commit a block were late for: a fault (69%), a robbed host (24%), distance (4%), waiting for others (2%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 13 | us-west | 67% | 7367 | a fault (100%) | computing: precommits, and their queues (100%) | 75 | 2.26 | 0.89 | 0.02 |
| 7 | us-east | 62% | 23808 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 6 | us-east | 53% | 4156 | a fault (100%) | computing: precommits, and their queues (94%) | 102 | 2.72 | 0.22 | 0.01 |
| 33 | europe | 53% | 351 | a robbed host (97%) | computing: precommits, and their queues (50%) | 161 | 1.87 | 1.39 | 0.05 |
| 32 | europe | 39% | 3573 | a fault (100%) | computing: precommits, and their queues (96%) | 93 | 2.73 | 0.15 | 0.01 |
| 17 | us-west | 38% | 3713 | a fault (100%) | computing: precommits, and their queues (100%) | 79 | 2.71 | 0.14 | 0.02 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 230 | 90 | 1 | 3 | 1797 | 401 | 209 | 210 |  |  |  | 1129 | 1292 | 1450 |
| 231 | 91 | 0 | 37 | 1599 | -924 | 149 | 929 |  |  |  | 2226 | 2403 | 2535 |
| 221 | 82 | 0 | 41 | 1504 | 7.5 | 460 | 478 |  |  |  | 1167 | 1395 | 1617 |
| 215 | 76 | 0 | 43 | 1308 | -563 | 217 | 519 |  |  |  | 1343 | 1687 | 1953 |
| 219 | 80 | 0 | 11 | 1270 | -383 | 297 | 352 |  |  |  | 1370 | 1515 | 1732 |

## From 110 to 147 s

### A crossing order

1687 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 5.4 | 0.0 | 1.8 | 0.0 |
| To the validator | it is admitted | 86 | 36 | 1289 | 43 |
| Waiting for a batch | it is sealed | 33 | 0.0 | 41 | 0.0 |
| Gossip | the proposer has verified it | 98 | 47 | 133 | 58 |
| Waiting for a cut | the cut of its block | 425 | 113 | 362 | 114 |
| Match | the proposer has matched it | 237 | 1.6 | 235 | 1.5 |
| Waiting for the block before | it is proposed | 73 | 0.0 | 63 | 0.0 |
| Words and proposal | a quorum has prevoted | 235 | 77 | 245 | 78 |
| Prevotes | a quorum has precommitted | 100 | 77 | 100 | 78 |
| Precommits | the client's validator has a quorum's | 120 | 66 | 860 | 72 |
| Commit | that has stored the block | 9.8 | 0.0 | 632 | 0.0 |
| Delivery and proof | the client holds the fill | 61 | 36 | 7025 | 45 |
| **All** |  | 1483 | 454 | 10987 | 489 |

Typical is the mean of the middle tenth. The p99 is 5892. The slowest 1% lost most in: Delivery and proof (76%), To the validator (12%), Commit (6%), Precommits (6%). They heard from validators 13 (24%), 27 (18%), 25 (12%), and were sent in seconds 145 (35%), 143 (29%), 144 (18%).

### A block

18 blocks, of which 6 needed more than one round. They came 563 apart (p99 2783), and were proposed 339 after their cuts (p99 1112).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 37 | 119 | 644 | 2672 | 10907 | 16614 |  |
| Has the cut | 60 | 74 | 91 | 131 | 435 | 136 | 75 |
| Has its book at the block before | 34 | 78 | 262 | 342 | 640 | 555 |  |
| Has the cut's batches | 34 | 144 | 688 | 480 | 847 | 722 |  |
| Has matched | 28 | 345 | 737 | 613 | 932 | 11390 |  |
| Has saved the match | 28 | 377 | 741 | 702 | 973 | 11476 | 80 |
| Has the block | 59 | 449 | 480 | 606 | 2860 | 1237 |  |
| Stops holding it | 56 | 548 | 589 | 690 | 805 | 1708 |  |
| Has checked it | 56 | 550 | 589 | 690 | 856 | 1709 |  |
| Has prevoted | 56 | 592 | 621 | 700 | 877 | 1718 | 80 |
| Has a quorum's prevotes | 57 | 702 | 709 | 732 | 898 | 1816 |  |
| Has precommitted | 56 | 709 | 719 | 747 | 926 | 1825 | 155 |
| Has a quorum's precommits | 60 | 809 | 816 | 933 | 4213 | 1933 |  |
| Has committed | 60 | 815 | 831 | 955 | 4897 | 1942 | 231 |

### What held a validator up

The first 90% to commit a block took a mean of 1008 from its cut: 15% computing, 28% sending, 6% on disk and 51% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 75 | 7% | 2.1 | 84 |
| waiting: for its book to reach the block before | 36 | 4% | 2.4 | 70 |
| waiting: for the cut's batches | 76 | 8% | 2.2 | 61 |
| computing: the match | 102 | 10% | 2.6 | 22 |
| on disk: batches and outcomes | 18 | 2% | 1.8 | 1.5 |
| waiting: for the proposer | 168 | 17% | 2.2 | 189 |
| sending: the block | 78 | 8% | 2.1 | 91 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 108 | 11% | 2.4 | 223 |
| computing: the check | 4.1 | 0% | 2.3 | 5.3 |
| on disk: before the prevote | 27 | 3% | 1.6 | 38 |
| waiting: for others to prevote | 98 | 10% | 1.6 | 7.2 |
| sending: prevotes | 60 | 6% | 2.0 | 50 |
| computing: prevotes, and their queues | 23 | 2% | 2.2 | 28 |
| on disk: before the precommit | 8.9 | 1% | 2.1 | 13 |
| waiting: for others to precommit | 29 | 3% | 2.1 | 30 |
| sending: precommits | 66 | 7% | 2.0 | 75 |
| computing: precommits, and their queues | 21 | 2% | 2.2 | 21 |
| on disk: the block | 8.5 | 1% | 2.1 | 7.5 |

That last prevoter was most often validator 28 (11%), 36 (11%), 50 (11%), 1 (6%), 4 (6%).

### The machines of the 59 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.34 | 1.77 | 2.56 | 2.67 |
| Cores that the host used in programs | 0.65 | 1.46 | 2.16 | 2.37 |
| Cores that it used in the kernel | 0.55 | 1.06 | 1.28 | 1.45 |
| Cores stolen by other guests | 0.06 | 0.28 | 0.65 | 2.57 |
| Idle cores | 0.19 | 0.94 | 1.60 | 1.96 |
| % of the time that some thread waited for a core | 23 | 37 | 43 | 56 |
| % of the time that some thread waited for a disk | 0.49 | 1.48 | 2.22 | 3.08 |
| % of the time that the disk was busy | 1.78 | 2.79 | 4.89 | 11 |
| Writes to the disk a second | 54 | 89 | 126 | 157 |
| MB/s to the disk | 4.13 | 18 | 27 | 44 |
| MB/s to validators | 4.07 | 20 | 26 | 32 |
| MB/s to clients | 0.08 | 1.24 | 2.28 | 2.38 |
| Fixed work, ms | 57 | 86 | 104 | 126 |

### Why the last were last

The last tenth to commit a block were late for: a fault (44%), a robbed host (40%), its own computing (6%), waiting for others (6%), distance (2%), its disk (1%), more work (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | us-east | 100% | 1702 | a robbed host (100%) | computing: precommits, and their queues (89%) | 125 | 1.44 | 2.57 | 0.08 |
| 33 | europe | 100% | 2469 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 27 | europe | 39% | 102 | a robbed host (86%) | waiting: for its book to reach the block before (29%) | 69 | 2.10 | 0.55 | 0.87 |
| 42 | tokyo | 33% | 747 | a robbed host (100%) | computing: precommits, and their queues (83%) | 90 | 1.53 | 0.59 | 1.52 |
| 13 | us-west | 28% | 81 | a robbed host (100%) | computing: precommits, and their queues (40%) | 75 | 1.92 | 1.35 | 1.02 |
| 39 | tokyo | 22% | 89 | a fault (100%) | computing: the check (25%) | 93 | 2.35 | 0.61 | 1.10 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 275 | 135 | 4 | 23 | 2783 | 1099 | 304 | 308 |  |  |  | 1482 | 1584 | 1700 |
| 274 | 132 | 3 | 45 | 2585 | 653 | 920 | 988 |  |  |  | 1718 | 1825 | 1942 |
| 278 | 138 | 1 | 59 | 1510 | 186 | 512 | 514 |  |  |  | 1138 | 1233 | 1338 |
| 272 | 130 | 2 | 29 | 1465 | 302 | 513 | 530 |  |  |  | 816 | 1086 | 1195 |
| 279 | 140 | 1 | 55 | 1358 | 378 | 376 | 378 |  |  |  | 787 | 881 | 995 |

## From 147 to 182 s

### A crossing order

16505 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.3 | 0.0 | 2.2 | 0.0 |
| To the validator | it is admitted | 59 | 44 | 3668 | 43 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 173 | 0.0 |
| Gossip | the proposer has verified it | 92 | 60 | 266 | 62 |
| Waiting for a cut | the cut of its block | 227 | 116 | 846 | 116 |
| Match | the proposer has matched it | 131 | 1.3 | 310 | 2.0 |
| Waiting for the block before | it is proposed | 36 | 0.0 | 43 | 0.0 |
| Words and proposal | a quorum has prevoted | 142 | 81 | 158 | 80 |
| Prevotes | a quorum has precommitted | 98 | 82 | 108 | 82 |
| Precommits | the client's validator has a quorum's | 77 | 69 | 120 | 69 |
| Commit | that has stored the block | 4.9 | 0.0 | 8.1 | 0.0 |
| Delivery and proof | the client holds the fill | 53 | 44 | 80 | 42 |
| **All** |  | 944 | 498 | 5782 | 496 |

Typical is the mean of the middle tenth. The p99 is 5106. The slowest 1% lost most in: To the validator (87%), Waiting for a cut (10%), Waiting for a batch (4%). They heard from validators 0 (7%), 17 (6%), 30 (5%), and were sent in seconds 164 (44%), 165 (22%), 163 (21%).

### A block

49 blocks, of which 7 needed more than one round. They came 335 apart (p99 13931), and were proposed 138 after their cuts (p99 519).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 50 | 111 | 176 | 235 | 751 | 10916 |  |
| Has the cut | 60 | 71 | 84 | 116 | 621 | 111 | 75 |
| Has its book at the block before | 51 | 75 | 108 | 116 | 306 | 609 |  |
| Has the cut's batches | 51 | 89 | 122 | 135 | 394 | 1095 |  |
| Has matched | 50 | 160 | 204 | 233 | 449 | 732 |  |
| Has saved the match | 50 | 168 | 215 | 251 | 475 | 777 | 78 |
| Has the block | 60 | 231 | 262 | 305 | 6018 | 623 |  |
| Stops holding it | 57 | 246 | 275 | 311 | 425 | 757 |  |
| Has checked it | 57 | 246 | 275 | 319 | 459 | 759 |  |
| Has prevoted | 57 | 248 | 276 | 321 | 495 | 762 | 78 |
| Has a quorum's prevotes | 57 | 355 | 371 | 391 | 526 | 856 |  |
| Has precommitted | 57 | 362 | 373 | 396 | 551 | 860 | 158 |
| Has a quorum's precommits | 60 | 449 | 473 | 485 | 7529 | 957 |  |
| Has committed | 60 | 452 | 481 | 499 | 7858 | 960 | 233 |

### What held a validator up

The first 90% to commit a block took a mean of 507 from its cut: 21% computing, 46% sending, 5% on disk and 29% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 62 | 12% | 1.6 | 89 |
| waiting: for its book to reach the block before | 8.7 | 2% | 2.2 | 9.6 |
| waiting: for the cut's batches | 30 | 6% | 2.1 | 43 |
| computing: the match | 85 | 17% | 2.4 | 84 |
| on disk: batches and outcomes | 11 | 2% | 2.4 | 11 |
| waiting: for the proposer | 31 | 6% | 1.7 | 18 |
| sending: the block | 48 | 9% | 1.8 | 55 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 2% | 2.2 | 10 |
| computing: the check | 3.8 | 1% | 2.5 | 2.3 |
| on disk: before the prevote | 2.9 | 1% | 2.0 | 3.5 |
| waiting: for others to prevote | 45 | 9% | 1.4 | 3.5 |
| sending: prevotes | 58 | 11% | 1.5 | 49 |
| computing: prevotes, and their queues | 8.3 | 2% | 1.9 | 11 |
| on disk: before the precommit | 5.0 | 1% | 1.9 | 6.5 |
| waiting: for others to precommit | 21 | 4% | 1.5 | 34 |
| sending: precommits | 64 | 13% | 1.7 | 77 |
| computing: precommits, and their queues | 8.7 | 2% | 1.9 | 9.3 |
| on disk: the block | 5.0 | 1% | 2.1 | 7.3 |

That last prevoter was most often validator 8 (8%), 2 (6%), 4 (6%), 58 (6%), 59 (6%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.29 | 1.70 | 2.19 | 2.48 |
| Cores that the host used in programs | 1.00 | 1.51 | 1.95 | 2.20 |
| Cores that it used in the kernel | 0.70 | 0.97 | 1.09 | 1.20 |
| Cores stolen by other guests | 0.03 | 0.23 | 0.92 | 2.07 |
| Idle cores | 0.18 | 1.11 | 1.71 | 1.84 |
| % of the time that some thread waited for a core | 26 | 37 | 47 | 54 |
| % of the time that some thread waited for a disk | 0.63 | 1.48 | 2.70 | 3.88 |
| % of the time that the disk was busy | 2.28 | 4.65 | 8.26 | 13 |
| Writes to the disk a second | 34 | 169 | 212 | 232 |
| MB/s to the disk | 2.96 | 26 | 40 | 54 |
| MB/s to validators | 5.88 | 22 | 30 | 36 |
| MB/s to clients | 0.28 | 1.01 | 1.38 | 1.66 |
| Fixed work, ms | 57 | 86 | 104 | 161 |

### Why the last were last

The last tenth to commit a block were late for: a fault (69%), a robbed host (17%), more work (10%), distance (2%), waiting for others (1%), its own computing (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 33 | europe | 100% | 7353 | a robbed host (100%) | computing: precommits, and their queues (96%) | 161 | 1.61 | 1.85 | 0.28 |
| 7 | us-east | 94% | 1321 | a fault (100%) | computing: precommits, and their queues (89%) | 125 | 1.69 | 2.07 | 0.35 |
| 27 | europe | 57% | 177 | a fault (100%) | computing: precommits, and their queues (39%) | 69 | 1.93 | 1.22 | 0.91 |
| 13 | us-west | 55% | 149 | a fault (100%) | computing: precommits, and their queues (41%) | 75 | 1.79 | 1.59 | 1.53 |
| 18 | us-west | 55% | 136 | more work (100%) | computing: precommits, and their queues (30%) | 67 | 2.48 | 0.24 | 0.68 |
| 26 | europe | 51% | 192 | a fault (100%) | computing: precommits, and their queues (52%) | 96 | 2.16 | 0.95 | 0.76 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 290 | 159 | 6 | 0 | 13931 | 12979 | 511 | 519 | 1095 |  |  | 762 | 860 | 960 |
| 291 | 162 | 3 | 11 | 2079 | 1322 | 317 | 332 | 978 |  |  | 579 | 666 | 767 |
| 327 | 178 | 1 | 52 | 917 | 439 | 175 | 176 | 108 | 251 | 264 | 307 | 405 | 488 |
| 320 | 175 | 1 | 8 | 913 | 404 | 204 | 206 | 129 | 299 | 327 | 339 | 428 | 519 |
| 305 | 169 | 0 | 51 | 882 | 132 | 382 | 390 | 151 | 396 | 460 | 548 | 661 | 773 |

