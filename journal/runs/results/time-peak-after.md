# Where the time went: peak, after

60 validators, scale 1, seed 6401. Times are in ms.

  commit 185d0f96
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 52 to 224 (median 82) ms
  round trips: 1 to 243 (median 106) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 60 s

### A crossing order

33528 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.3 | 0.0 | 1569 | 0.0 |
| To the validator | it is admitted | 23 | 7.8 | 770 | 30 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 51 | 0.0 |
| Gossip | the proposer has verified it | 78 | 57 | 73 | 53 |
| Waiting for a cut | the cut of its block | 221 | 116 | 311 | 134 |
| Match | the proposer has matched it | 95 | 1.2 | 144 | 1.4 |
| Waiting for the block before | it is proposed | 31 | 0.0 | 16 | 0.0 |
| Words and proposal | a quorum has prevoted | 167 | 79 | 334 | 104 |
| Prevotes | a quorum has precommitted | 101 | 81 | 3476 | 105 |
| Precommits | the client's validator has a quorum's | 88 | 72 | 91 | 60 |
| Commit | that has stored the block | 6.9 | 0.0 | 9.3 | 0.0 |
| Delivery and proof | the client holds the fill | 20 | 7.8 | 8612 | 50 |
| **All** |  | 856 | 422 | 15457 | 537 |

Typical is the mean of the middle tenth. The p99 is 5899. The slowest 1% lost most in: Prevotes (70%), Delivery and proof (29%), The lab is late (1%). They heard from validators 29 (5%), 40 (4%), 1 (4%), and were sent in seconds 59 (61%), 17 (19%), 18 (7%).

### A block

111 blocks, of which 1 needed more than one round. They came 377 apart (p99 1418), and were proposed 121 after their cuts (p99 593).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 55 | 100 | 142 | 247 | 601 | 1144 |  |
| Has the cut | 60 | 70 | 83 | 117 | 174 | 125 | 75 |
| Has its book at the block before | 53 | 76 | 108 | 119 | 418 | 338 |  |
| Has the cut's batches | 53 | 87 | 124 | 172 | 557 | 628 |  |
| Has matched | 53 | 169 | 232 | 331 | 764 | 1265 |  |
| Has saved the match | 53 | 185 | 257 | 368 | 794 | 1380 | 79 |
| Has the block | 59 | 224 | 258 | 338 | 608 | 802 |  |
| Stops holding it | 55 | 231 | 277 | 320 | 403 | 855 |  |
| Has checked it | 55 | 231 | 280 | 354 | 491 | 858 |  |
| Has prevoted | 55 | 235 | 285 | 361 | 508 | 869 | 79 |
| Has a quorum's prevotes | 58 | 364 | 386 | 437 | 545 | 997 |  |
| Has precommitted | 58 | 368 | 392 | 459 | 577 | 1005 | 167 |
| Has a quorum's precommits | 60 | 473 | 487 | 516 | 1147 | 1115 |  |
| Has committed | 60 | 479 | 502 | 548 | 1237 | 1122 | 252 |

### What held a validator up

The first 90% to commit a block took a mean of 543 from its cut: 22% computing, 41% sending, 6% on disk and 31% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 12% | 1.6 | 85 |
| waiting: for its book to reach the block before | 12 | 2% | 2.2 | 20 |
| waiting: for the cut's batches | 22 | 4% | 2.0 | 29 |
| computing: the match | 88 | 16% | 2.3 | 114 |
| on disk: batches and outcomes | 14 | 3% | 2.3 | 19 |
| waiting: for the proposer | 18 | 3% | 1.8 | 2.4 |
| sending: the block | 35 | 6% | 1.8 | 30 |
| waiting: for the block before to commit | 0.2 | 0% | 2.4 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 9.1 | 2% | 2.2 | 9.6 |
| computing: the check | 7.7 | 1% | 2.3 | 6.2 |
| on disk: before the prevote | 3.1 | 1% | 2.0 | 4.1 |
| waiting: for others to prevote | 55 | 10% | 1.4 | 5.7 |
| sending: prevotes | 57 | 10% | 1.5 | 42 |
| computing: prevotes, and their queues | 12 | 2% | 1.8 | 12 |
| on disk: before the precommit | 7.4 | 1% | 1.8 | 10 |
| waiting: for others to precommit | 53 | 10% | 1.7 | 83 |
| sending: precommits | 69 | 13% | 1.7 | 77 |
| computing: precommits, and their queues | 9.2 | 2% | 2.0 | 12 |
| on disk: the block | 7.2 | 1% | 2.0 | 9.9 |

That last prevoter was most often validator 13 (5%), 36 (5%), 46 (5%), 47 (5%), 22 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.34 | 1.78 | 2.24 | 2.35 |
| Cores that the host used in programs | 1.14 | 1.44 | 1.91 | 2.14 |
| Cores that it used in the kernel | 0.75 | 0.92 | 1.10 | 1.17 |
| Cores stolen by other guests | 0.02 | 0.31 | 1.31 | 1.67 |
| Idle cores | 0.23 | 0.95 | 1.74 | 2.01 |
| % of the time that some thread waited for a core | 21 | 39 | 47 | 53 |
| % of the time that some thread waited for a disk | 0.58 | 1.54 | 3.07 | 4.67 |
| % of the time that the disk was busy | 1.95 | 5.65 | 11 | 17 |
| Writes to the disk a second | 112 | 194 | 200 | 203 |
| MB/s to the disk | 9.13 | 17 | 17 | 23 |
| MB/s to validators | 0.79 | 6.95 | 14 | 33 |
| MB/s to clients | 0.51 | 0.88 | 1.03 | 1.85 |
| Fixed work, ms | 52 | 81 | 108 | 224 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (93%), more work (5%), distance (1%), waiting for others (0%), a slower host (0%), its own computing (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 2 | us-east | 83% | 360 | a robbed host (100%) | computing: precommits, and their queues (61%) | 78 | 1.78 | 1.67 | 0.64 |
| 7 | us-east | 67% | 224 | a robbed host (100%) | computing: precommits, and their queues (42%) | 93 | 2.24 | 0.90 | 0.51 |
| 54 | singapore | 66% | 162 | a robbed host (100%) | sending: the block (30%) | 96 | 2.29 | 0.71 | 0.84 |
| 50 | singapore | 60% | 140 | a robbed host (100%) | computing: precommits, and their queues (31%) | 80 | 2.31 | 0.72 | 0.66 |
| 32 | europe | 56% | 150 | a robbed host (95%) | sending: the block (26%) | 86 | 2.11 | 1.11 | 0.83 |
| 19 | us-west | 54% | 246 | a robbed host (100%) | computing: precommits, and their queues (50%) | 107 | 1.96 | 1.31 | 0.80 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 235 | 59 | 0 | 42 | 5440 | -99 | 163 | 164 | 1153 | 2891 | 2943 | 539 | 5440 | 5641 |
| 225 | 53 | 1 | 37 | 1418 | 635 | 198 | 199 | 140 | 671 | 757 | 555 | 674 | 804 |
| 227 | 55 | 0 | 36 | 1268 | 156 | 646 | 696 | 474 | 789 | 856 | 869 | 1002 | 1122 |
| 183 | 36 | 0 | 34 | 637 | 63 | 226 | 227 | 128 | 231 | 257 | 372 | 487 | 592 |
| 228 | 55 | 0 | 25 | 594 | -509 | 415 | 593 | 488 | 876 | 953 | 906 | 1005 | 1120 |

## From 60 to 100 s

### A crossing order

24208 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 10.0 | 0.0 | 43458 | 0.0 |
| To the validator | it is admitted | 83 | 46 | 236 | 52 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 27 | 0.0 |
| Gossip | the proposer has verified it | 98 | 56 | 111 | 57 |
| Waiting for a cut | the cut of its block | 629 | 145 | 701 | 145 |
| Match | the proposer has matched it | 391 | 3.8 | 1011 | 4.4 |
| Waiting for the block before | it is proposed | 309 | 0.0 | 238 | 0.0 |
| Words and proposal | a quorum has prevoted | 731 | 105 | 868 | 113 |
| Prevotes | a quorum has precommitted | 271 | 110 | 253 | 113 |
| Precommits | the client's validator has a quorum's | 98 | 69 | 65 | 62 |
| Commit | that has stored the block | 11 | 0.0 | 19 | 0.0 |
| Delivery and proof | the client holds the fill | 80 | 47 | 23050 | 48 |
| **All** |  | 2738 | 583 | 70037 | 594 |

Typical is the mean of the middle tenth. The p99 is 62107. The slowest 1% lost most in: The lab is late (100%). They heard from validators 2 (16%), 42 (9%), 8 (5%), and were sent in seconds 75 (29%), 76 (18%), 77 (16%).

### A block

30 blocks, of which 2 needed more than one round. They came 1098 apart (p99 1900), and were proposed 569 after their cuts (p99 1269).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 39 | 93 | 4332 | 207 | 591 | 6219 |  |
| Has the cut | 41 | 62 | 154 | 115 | 154 | 390 | 108 |
| Has its book at the block before | 39 | 66 | 830 | 124 | 683 | 830 |  |
| Has the cut's batches | 39 | 103 | 2909 | 221 | 902 | 2909 |  |
| Has matched | 38 | 333 |  | 817 | 1354 |  |  |
| Has saved the match | 38 | 370 |  | 877 | 1408 |  | 111 |
| Has the block | 41 | 693 | 1145 | 831 | 1127 | 1632 |  |
| Stops holding it | 41 | 719 | 1104 | 905 | 1104 | 1658 |  |
| Has checked it | 41 | 719 | 1301 | 970 | 1301 | 2026 |  |
| Has prevoted | 41 | 720 | 1360 | 973 | 1360 | 2041 | 111 |
| Has a quorum's prevotes | 41 | 1429 | 1522 | 1488 | 1522 | 2221 |  |
| Has precommitted | 41 | 1445 | 1580 | 1503 | 1580 | 2307 | 219 |
| Has a quorum's precommits | 41 | 1686 | 1777 | 1736 | 1777 | 2472 |  |
| Has committed | 41 | 1693 | 1815 | 1745 | 1815 | 2598 | 327 |

### What held a validator up

The first 90% to commit a block took a mean of 1725 from its cut: 21% computing, 16% sending, 3% on disk and 59% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 65 | 4% | 2.2 | 113 |
| waiting: for its book to reach the block before | 31 | 2% | 2.3 | 28 |
| waiting: for the cut's batches | 49 | 3% | 2.4 | 55 |
| computing: the match | 291 | 17% | 2.7 | 166 |
| on disk: batches and outcomes | 34 | 2% | 2.6 | 10 |
| waiting: for the proposer | 265 | 15% | 2.0 | 411 |
| sending: the block | 67 | 4% | 2.4 | 189 |
| waiting: for the block before to commit | 0.0 | 0% | 2.4 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 1% | 2.4 | 130 |
| computing: the check | 14 | 1% | 2.5 | 245 |
| on disk: before the prevote | 3.5 | 0% | 2.3 | 15 |
| waiting: for others to prevote | 527 | 31% | 2.2 | 0.0 |
| sending: prevotes | 70 | 4% | 2.2 | 27 |
| computing: prevotes, and their queues | 34 | 2% | 2.3 | 28 |
| on disk: before the precommit | 9.9 | 1% | 2.1 | 43 |
| waiting: for others to precommit | 141 | 8% | 2.2 | 158 |
| sending: precommits | 71 | 4% | 2.2 | 92 |
| computing: precommits, and their queues | 30 | 2% | 2.2 | 48 |
| on disk: the block | 9.6 | 1% | 2.2 | 37 |

That last prevoter was most often validator 2 (40%), 50 (30%), 54 (13%), 19 (3%), 43 (3%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.79 | 2.22 | 2.47 | 2.61 |
| Cores that the host used in programs | 1.35 | 1.97 | 2.32 | 2.41 |
| Cores that it used in the kernel | 0.67 | 0.83 | 0.98 | 1.03 |
| Cores stolen by other guests | 0.02 | 0.26 | 0.91 | 1.61 |
| Idle cores | 0.22 | 0.64 | 1.21 | 1.43 |
| % of the time that some thread waited for a core | 23 | 37 | 42 | 53 |
| % of the time that some thread waited for a disk | 0.55 | 1.11 | 1.60 | 1.82 |
| % of the time that the disk was busy | 1.54 | 3.81 | 5.80 | 6.51 |
| Writes to the disk a second | 53 | 92 | 102 | 108 |
| MB/s to the disk | 11 | 23 | 27 | 29 |
| MB/s to validators | 4.78 | 9.11 | 11 | 14 |
| MB/s to clients | 0.93 | 1.73 | 2.24 | 2.39 |
| Fixed work, ms | 52 | 82 | 107 | 122 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (68%), waiting for others (12%), distance (10%), its own computing (7%), a slower host (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 2 | us-east | 63% | 71 | a robbed host (95%) | waiting: for the proposer (53%) | 78 | 1.79 | 1.61 | 0.93 |
| 50 | singapore | 43% | 115 | a robbed host (100%) | waiting: for the proposer (54%) | 80 | 2.37 | 0.68 | 1.18 |
| 54 | singapore | 40% | 61 | a robbed host (92%) | waiting: for the proposer (33%) | 96 | 2.42 | 0.66 | 1.37 |
| 58 | singapore | 23% | 83 | a robbed host (86%) | computing: the match (43%) | 60 | 2.24 | 0.89 | 1.53 |
| 34 | europe | 20% | 66 | a slower host (67%) | computing: the match (50%) | 108 | 2.44 | 0.34 | 1.40 |
| 3 | us-east | 17% | 53 | a robbed host (100%) | computing: the match (80%) | 79 | 2.26 | 0.76 | 1.34 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 249 | 78 | 0 | 1 | 1900 | -299 | 553 | 558 |  |  |  | 1811 | 2071 | 2315 |
| 257 | 89 | 0 | 24 | 1893 | 33 | 561 | 565 |  |  |  | 1416 | 1760 | 1967 |
| 261 | 94 | 0 | 4 | 1624 | -379 | 489 | 492 |  |  |  | 972 | 1882 | 2058 |
| 236 | 65 | 0 | 20 | 1584 | -19 | 497 | 508 | 2909 |  |  | 1204 | 1528 | 1655 |
| 251 | 81 | 0 | 37 | 1577 | -749 | 299 | 790 |  |  |  | 2041 | 2227 | 2466 |

## From 100 to 130 s

### A crossing order

18785 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 5.2 | 0.0 | 18942 | 0.0 |
| To the validator | it is admitted | 100 | 49 | 391 | 32 |
| Waiting for a batch | it is sealed | 31 | 0.0 | 41 | 0.0 |
| Gossip | the proposer has verified it | 84 | 54 | 101 | 54 |
| Waiting for a cut | the cut of its block | 1024 | 145 | 845 | 147 |
| Match | the proposer has matched it | 708 | 4.8 | 619 | 4.3 |
| Waiting for the block before | it is proposed | 245 | 0.0 | 263 | 0.0 |
| Words and proposal | a quorum has prevoted | 952 | 106 | 783 | 113 |
| Prevotes | a quorum has precommitted | 238 | 110 | 209 | 114 |
| Precommits | the client's validator has a quorum's | 98 | 68 | 1615 | 60 |
| Commit | that has stored the block | 17 | 0.0 | 27 | 0.0 |
| Delivery and proof | the client holds the fill | 97 | 49 | 15519 | 48 |
| **All** |  | 3600 | 586 | 39355 | 572 |

Typical is the mean of the middle tenth. The p99 is 34604. The slowest 1% lost most in: The lab is late (65%), Delivery and proof (35%). They heard from validators 29 (12%), 13 (9%), 3 (7%), and were sent in seconds 117 (13%), 118 (11%), 116 (9%).

### A block

18 blocks, of which 0 needed more than one round. They came 1453 apart (p99 3199), and were proposed 928 after their cuts (p99 2345).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 38 | 102 | 3281 | 343 | 1066 | 3281 |  |
| Has the cut | 41 | 61 | 162 | 118 | 162 | 550 | 108 |
| Has its book at the block before | 38 | 80 |  | 173 | 1039 |  |  |
| Has the cut's batches | 38 | 139 |  | 614 | 1216 |  |  |
| Has matched | 38 | 543 |  | 1403 | 2101 |  |  |
| Has saved the match | 38 | 594 |  | 1500 | 2351 |  | 114 |
| Has the block | 41 | 1038 | 1243 | 1156 | 1243 | 3278 |  |
| Stops holding it | 41 | 1142 | 1654 | 1289 | 1654 | 3523 |  |
| Has checked it | 41 | 1142 | 1892 | 1400 | 1892 | 4538 |  |
| Has prevoted | 41 | 1145 | 1942 | 1428 | 1942 | 4540 | 114 |
| Has a quorum's prevotes | 41 | 2032 | 2098 | 2061 | 2098 | 4741 |  |
| Has precommitted | 41 | 2035 | 2155 | 2082 | 2155 | 4786 | 222 |
| Has a quorum's precommits | 41 | 2251 | 2303 | 2308 | 2323 | 4933 |  |
| Has committed | 41 | 2268 | 2340 | 2319 | 2340 | 4954 | 330 |

### What held a validator up

The first 90% to commit a block took a mean of 2555 from its cut: 19% computing, 11% sending, 3% on disk and 67% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 69 | 3% | 2.2 | 115 |
| waiting: for its book to reach the block before | 139 | 5% | 2.1 | 134 |
| waiting: for the cut's batches | 195 | 8% | 2.1 | 270 |
| computing: the match | 379 | 15% | 2.7 | 180 |
| on disk: batches and outcomes | 44 | 2% | 2.6 | 0.0 |
| waiting: for the proposer | 445 | 17% | 2.0 | 654 |
| sending: the block | 73 | 3% | 2.5 | 251 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 22 | 1% | 2.3 | 181 |
| computing: the check | 28 | 1% | 2.4 | 375 |
| on disk: before the prevote | 4.8 | 0% | 2.3 | 21 |
| waiting: for others to prevote | 778 | 30% | 2.2 | 0.0 |
| sending: prevotes | 64 | 3% | 2.2 | 5.3 |
| computing: prevotes, and their queues | 37 | 1% | 2.3 | 32 |
| on disk: before the precommit | 11 | 0% | 2.0 | 42 |
| waiting: for others to precommit | 139 | 5% | 2.1 | 175 |
| sending: precommits | 72 | 3% | 2.2 | 100 |
| computing: precommits, and their queues | 43 | 2% | 2.3 | 45 |
| on disk: the block | 13 | 1% | 2.2 | 36 |

That last prevoter was most often validator 2 (33%), 54 (28%), 50 (11%), 4 (6%), 8 (6%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.70 | 2.23 | 2.47 | 2.59 |
| Cores that the host used in programs | 1.22 | 2.01 | 2.36 | 2.53 |
| Cores that it used in the kernel | 0.68 | 0.82 | 0.94 | 0.97 |
| Cores stolen by other guests | 0.03 | 0.25 | 1.13 | 1.80 |
| Idle cores | 0.22 | 0.52 | 1.06 | 1.36 |
| % of the time that some thread waited for a core | 24 | 37 | 46 | 54 |
| % of the time that some thread waited for a disk | 0.52 | 1.29 | 1.95 | 2.26 |
| % of the time that the disk was busy | 1.21 | 4.23 | 6.52 | 7.26 |
| Writes to the disk a second | 40 | 77 | 93 | 107 |
| MB/s to the disk | 9.69 | 27 | 37 | 40 |
| MB/s to validators | 5.52 | 14 | 16 | 18 |
| MB/s to clients | 0.99 | 1.89 | 2.47 | 3.75 |
| Fixed work, ms | 52 | 82 | 107 | 122 |

### Why the last were last

The last tenth to commit a block were late for: a fault (44%), a robbed host (36%), distance (14%), its own computing (4%), waiting for others (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 2 | us-east | 39% | 93 | a fault (100%) | waiting: for the proposer (43%) | 78 | 1.70 | 1.80 | 0.99 |
| 11 | us-east | 39% | 70 | a robbed host (100%) | computing: the match (29%) | 72 | 1.98 | 1.40 | 1.50 |
| 50 | singapore | 39% | 74 | a robbed host (71%) | waiting: for the proposer (43%) | 80 | 2.19 | 0.91 | 1.49 |
| 54 | singapore | 39% | 63 | a robbed host (86%) | waiting: for the others' word, its floors, or the engine's queue (43%) | 96 | 2.22 | 0.86 | 1.05 |
| 29 | europe | 33% | 57 | a fault (100%) | computing: the match (50%) | 90 | 2.11 | 1.10 | 1.68 |
| 44 | tokyo | 28% | 70 | a robbed host (60%) | waiting: for its book to reach the block before (40%) | 121 | 2.13 | 1.13 | 1.21 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 266 | 100 | 0 | 52 | 3199 | -543 | 512 | 578 |  |  |  | 3472 | 3642 | 3807 |
| 269 | 107 | 0 | 29 | 3183 | 174 | 1505 | 1559 |  |  |  | 2651 | 2919 | 3068 |
| 267 | 101 | 0 | 28 | 2568 | -2332 | 284 | 2345 |  |  |  | 4540 | 4786 | 4954 |
| 281 | 127 | 0 | 9 | 2203 | 120 | 691 | 696 |  |  |  | 1687 | 1944 | 2215 |
| 278 | 121 | 0 | 44 | 2031 | -928 | 1721 | 1806 |  |  |  | 2634 | 2863 | 3070 |

## From 130 to 160 s

### A crossing order

24640 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 15 | 0.0 | 1437 | 0.0 |
| To the validator | it is admitted | 126 | 51 | 422 | 53 |
| Waiting for a batch | it is sealed | 32 | 0.0 | 39 | 0.0 |
| Gossip | the proposer has verified it | 126 | 56 | 134 | 62 |
| Waiting for a cut | the cut of its block | 618 | 124 | 533 | 118 |
| Match | the proposer has matched it | 585 | 3.8 | 560 | 3.8 |
| Waiting for the block before | it is proposed | 96 | 0.0 | 51 | 0.0 |
| Words and proposal | a quorum has prevoted | 468 | 87 | 446 | 78 |
| Prevotes | a quorum has precommitted | 136 | 90 | 132 | 82 |
| Precommits | the client's validator has a quorum's | 104 | 67 | 794 | 72 |
| Commit | that has stored the block | 15 | 0.0 | 22 | 0.0 |
| Delivery and proof | the client holds the fill | 108 | 52 | 9222 | 42 |
| **All** |  | 2429 | 531 | 13792 | 510 |

Typical is the mean of the middle tenth. The p99 is 10043. The slowest 1% lost most in: Delivery and proof (95%), The lab is late (3%), Precommits (2%). They heard from validators 13 (17%), 32 (10%), 25 (7%), and were sent in seconds 143 (16%), 142 (13%), 141 (12%).

### A block

25 blocks, of which 1 needed more than one round. They came 971 apart (p99 2856), and were proposed 723 after their cuts (p99 1167).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 36 | 130 | 1792 | 400 | 1059 | 2711 |  |
| Has the cut | 60 | 81 | 102 | 133 | 279 | 550 | 80 |
| Has its book at the block before | 35 | 81 |  | 296 | 1175 |  |  |
| Has the cut's batches | 35 | 145 |  | 574 | 1392 |  |  |
| Has matched | 34 | 491 |  | 1207 | 1789 |  |  |
| Has saved the match | 34 | 578 |  | 1296 | 1988 |  | 83 |
| Has the block | 59 | 882 | 972 | 1132 | 10795 | 1498 |  |
| Stops holding it | 54 | 912 | 1018 | 1070 | 1154 | 1794 |  |
| Has checked it | 54 | 913 | 1060 | 1158 | 1466 | 1897 |  |
| Has prevoted | 54 | 917 | 1062 | 1162 | 1498 | 1903 | 84 |
| Has a quorum's prevotes | 54 | 1158 | 1175 | 1209 | 1501 | 2042 |  |
| Has precommitted | 54 | 1167 | 1192 | 1252 | 1535 | 2052 | 174 |
| Has a quorum's precommits | 60 | 1286 | 1297 | 1479 | 10879 | 2227 |  |
| Has committed | 60 | 1298 | 1315 | 1515 | 11001 | 2262 | 254 |

### What held a validator up

The first 90% to commit a block took a mean of 1510 from its cut: 29% computing, 23% sending, 4% on disk and 43% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 77 | 5% | 2.3 | 84 |
| waiting: for its book to reach the block before | 45 | 3% | 2.4 | 44 |
| waiting: for the cut's batches | 67 | 4% | 2.4 | 80 |
| computing: the match | 233 | 15% | 2.6 | 199 |
| on disk: batches and outcomes | 27 | 2% | 2.6 | 5.3 |
| waiting: for the proposer | 276 | 18% | 2.3 | 363 |
| sending: the block | 144 | 10% | 2.5 | 177 |
| waiting: for the block before to commit | 2.6 | 0% | 2.6 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 41 | 3% | 2.5 | 75 |
| computing: the check | 39 | 3% | 2.6 | 104 |
| on disk: before the prevote | 4.3 | 0% | 2.2 | 7.9 |
| waiting: for others to prevote | 194 | 13% | 2.3 | 7.6 |
| sending: prevotes | 54 | 4% | 2.4 | 36 |
| computing: prevotes, and their queues | 24 | 2% | 2.4 | 28 |
| on disk: before the precommit | 10 | 1% | 2.2 | 26 |
| waiting: for others to precommit | 29 | 2% | 2.4 | 38 |
| sending: precommits | 77 | 5% | 2.4 | 87 |
| computing: precommits, and their queues | 149 | 10% | 2.8 | 29 |
| on disk: the block | 16 | 1% | 2.4 | 21 |

That last prevoter was most often validator 2 (12%), 43 (12%), 27 (8%), 44 (8%), 50 (8%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.95 | 2.41 | 2.76 | 2.93 |
| Cores that the host used in programs | 1.19 | 2.21 | 2.45 | 2.58 |
| Cores that it used in the kernel | 0.74 | 0.92 | 1.28 | 1.40 |
| Cores stolen by other guests | 0.04 | 0.29 | 0.88 | 1.52 |
| Idle cores | 0.16 | 0.36 | 0.67 | 0.96 |
| % of the time that some thread waited for a core | 29 | 37 | 44 | 47 |
| % of the time that some thread waited for a disk | 0.58 | 1.04 | 1.91 | 2.82 |
| % of the time that the disk was busy | 2.16 | 3.66 | 6.16 | 8.31 |
| Writes to the disk a second | 58 | 79 | 140 | 166 |
| MB/s to the disk | 6.76 | 25 | 37 | 68 |
| MB/s to validators | 2.56 | 23 | 32 | 42 |
| MB/s to clients | 0.43 | 1.94 | 3.02 | 4.22 |
| Fixed work, ms | 52 | 81 | 108 | 224 |

### Why the last were last

The last tenth to commit a block were late for: a fault (86%), a robbed host (12%), waiting for others (1%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 7 | us-east | 100% | 9862 | a fault (100%) | computing: precommits, and their queues (100%) | 93 | 2.62 | 0.29 | 0.43 |
| 6 | us-east | 84% | 3140 | a fault (100%) | computing: precommits, and their queues (90%) | 110 | 1.95 | 1.52 | 0.58 |
| 23 | us-west | 84% | 6741 | a fault (100%) | computing: precommits, and their queues (100%) | 115 | 2.52 | 0.47 | 0.59 |
| 32 | europe | 84% | 4839 | a fault (100%) | computing: precommits, and their queues (90%) | 86 | 2.67 | 0.23 | 0.52 |
| 36 | tokyo | 56% | 3913 | a fault (100%) | computing: precommits, and their queues (86%) | 95 | 2.64 | 0.46 | 0.59 |
| 17 | us-west | 36% | 3250 | a fault (100%) | computing: precommits, and their queues (100%) | 224 | 2.48 | 0.58 | 1.09 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 289 | 139 | 2 | 31 | 2856 | 1088 | 715 | 723 |  |  |  | 1496 | 1636 | 1802 |
| 306 | 157 | 0 | 4 | 2043 | 745 | 828 | 831 |  |  |  | 1100 | 1193 | 1315 |
| 294 | 145 | 0 | 39 | 2008 | 592 | 775 | 777 |  |  |  | 1173 | 1307 | 1430 |
| 285 | 132 | 0 | 45 | 1679 | -287 | 1037 | 1042 |  |  |  | 1683 | 1864 | 2023 |
| 286 | 134 | 0 | 25 | 1375 | -706 | 324 | 734 |  |  |  | 1674 | 1936 | 2140 |

