# Where the time went: crash, before

60 validators, scale 1, seed 32. Times are in ms.

  commit b733ba25
  settings: all default
  machines: 70; cores 8; fixed work 62 to 99 (median 84) ms
  round trips: 1 to 241 (median 101) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

38456 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.0 | 0.0 | 4.9 | 0.0 |
| To the validator | it is admitted | 17 | 1.4 | 705 | 18 |
| Waiting for a batch | it is sealed | 23 | 0.0 | 235 | 0.0 |
| Gossip | the proposer has verified it | 88 | 55 | 117 | 71 |
| Waiting for a cut | the cut of its block | 173 | 114 | 806 | 114 |
| Match | the proposer has matched it | 135 | 0.9 | 546 | 2.3 |
| Waiting for the block before | it is proposed | 35 | 0.0 | 21 | 0.0 |
| Words and proposal | a quorum has prevoted | 126 | 78 | 302 | 80 |
| Prevotes | a quorum has precommitted | 83 | 79 | 107 | 80 |
| Precommits | the client's validator has a quorum's | 73 | 69 | 151 | 70 |
| Commit | that has stored the block | 9.0 | 0.0 | 55 | 0.0 |
| Delivery and proof | the client holds the fill | 16 | 1.4 | 184 | 34 |
| **All** |  | 781 | 399 | 3235 | 469 |

Typical is the mean of the middle tenth. The p99 is 1368. The slowest 1% lost most in: To the validator (44%), Waiting for a cut (43%), Precommits (7%), Waiting for a batch (5%). They heard from validators 3 (14%), 21 (9%), 2 (5%), and were sent in seconds 39 (71%), 38 (16%), 37 (10%).

### A block

60 blocks, of which 0 needed more than one round. They came 312 apart (p99 805), and were proposed 165 after their cuts (p99 366).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 116 | 143 | 198 | 323 | 229 |  |
| Has the cut | 60 | 53 | 78 | 109 | 120 | 87 | 75 |
| Has its book at the block before | 60 | 58 | 80 | 112 | 354 | 98 |  |
| Has the cut's batches | 60 | 84 | 112 | 160 | 390 | 142 |  |
| Has matched | 60 | 198 | 233 | 313 | 649 | 307 |  |
| Has saved the match | 60 | 217 | 258 | 348 | 707 | 336 | 76 |
| Has the block | 59 | 248 | 272 | 319 | 393 | 463 |  |
| Stops holding it | 58 | 258 | 288 | 315 | 351 | 473 |  |
| Has checked it | 58 | 258 | 289 | 322 | 391 | 473 |  |
| Has prevoted | 58 | 260 | 291 | 325 | 400 | 475 | 76 |
| Has a quorum's prevotes | 60 | 357 | 370 | 385 | 472 | 556 |  |
| Has precommitted | 60 | 363 | 374 | 398 | 484 | 558 | 152 |
| Has a quorum's precommits | 60 | 443 | 455 | 470 | 498 | 643 |  |
| Has committed | 60 | 450 | 465 | 479 | 550 | 650 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 460 from its cut: 27% computing, 44% sending, 7% on disk and 22% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 56 | 12% | 3.0 | 87 |
| waiting: for its book to reach the block before | 7.0 | 2% | 4.2 | 1.4 |
| waiting: for the cut's batches | 25 | 5% | 3.5 | 23 |
| computing: the match | 113 | 25% | 4.5 | 121 |
| on disk: batches and outcomes | 20 | 4% | 5.2 | 23 |
| waiting: for the proposer | 14 | 3% | 3.1 | 3.3 |
| sending: the block | 26 | 6% | 3.7 | 31 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.9 | 1% | 4.7 | 6.5 |
| computing: the check | 1.9 | 0% | 5.0 | 0.2 |
| on disk: before the prevote | 2.2 | 0% | 4.2 | 2.1 |
| waiting: for others to prevote | 37 | 8% | 2.7 | 4.7 |
| sending: prevotes | 58 | 13% | 3.1 | 48 |
| computing: prevotes, and their queues | 4.8 | 1% | 3.9 | 3.8 |
| on disk: before the precommit | 4.0 | 1% | 3.8 | 3.7 |
| waiting: for others to precommit | 16 | 3% | 3.2 | 25 |
| sending: precommits | 60 | 13% | 3.7 | 72 |
| computing: precommits, and their queues | 4.1 | 1% | 4.1 | 4.8 |
| on disk: the block | 7.0 | 2% | 4.2 | 7.9 |

That last prevoter was most often validator 35 (8%), 10 (5%), 23 (5%), 43 (5%), 58 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.16 | 3.77 | 4.02 | 4.46 |
| Cores that the host used in programs | 2.46 | 2.91 | 3.20 | 3.67 |
| Cores that it used in the kernel | 1.51 | 1.72 | 1.87 | 1.98 |
| Cores stolen by other guests | 0.01 | 0.15 | 1.21 | 2.16 |
| Idle cores | 1.27 | 2.80 | 3.47 | 3.77 |
| % of the time that some thread waited for a core | 15 | 23 | 31 | 35 |
| % of the time that some thread waited for a disk | 0.48 | 0.89 | 1.67 | 2.61 |
| % of the time that the disk was busy | 3.07 | 6.14 | 10 | 15 |
| Writes to the disk a second | 225 | 254 | 275 | 280 |
| MB/s to the disk | 19 | 35 | 43 | 44 |
| MB/s to validators | 4.33 | 12 | 27 | 52 |
| MB/s to clients | 1.13 | 1.97 | 2.99 | 3.92 |
| Fixed work, ms | 62 | 84 | 97 | 99 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (41%), distance (38%), waiting for others (13%), its own computing (8%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 51 | singapore | 57% | 65 | a robbed host (79%) | computing: prevotes, and their queues (32%) | 82 | 3.94 | 2.16 | 2.55 |
| 3 | us-east | 42% | 74 | a robbed host (92%) | waiting: for its book to reach the block before (44%) | 96 | 4.46 | 1.41 | 3.74 |
| 38 | tokyo | 38% | 89 | a robbed host (96%) | waiting: for its book to reach the block before (35%) | 92 | 4.01 | 2.06 | 2.74 |
| 32 | europe | 37% | 46 | a robbed host (68%) | computing: prevotes, and their queues (45%) | 62 | 3.94 | 1.35 | 2.99 |
| 16 | us-west | 33% | 49 | a robbed host (100%) | waiting: for its book to reach the block before (30%) | 93 | 3.83 | 2.15 | 1.51 |
| 59 | singapore | 30% | 34 | distance (56%) | sending: the cut (44%) | 66 | 4.20 | 0.04 | 3.92 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 178 | 20 | 0 | 12 | 805 | 248 | 284 | 290 | 88 | 256 | 284 | 393 | 476 | 566 |
| 229 | 36 | 0 | 57 | 583 | -50 | 340 | 356 | 130 | 280 | 314 | 475 | 558 | 646 |
| 193 | 25 | 0 | 57 | 485 | 37 | 138 | 145 | 103 | 245 | 281 | 281 | 382 | 475 |
| 205 | 29 | 0 | 50 | 458 | -4.3 | 117 | 122 | 125 | 267 | 297 | 303 | 389 | 478 |
| 223 | 34 | 0 | 34 | 450 | -2.9 | 162 | 171 | 101 | 238 | 273 | 296 | 376 | 465 |

## From 40 to 70 s

### A crossing order

73950 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 58 | 0.0 | 44 | 0.0 |
| To the validator | it is admitted | 102 | 47 | 195 | 56 |
| Waiting for a batch | it is sealed | 28 | 0.0 | 48 | 0.0 |
| Gossip | the proposer has verified it | 134 | 61 | 49 | 46 |
| Waiting for a cut | the cut of its block | 818 | 117 | 7183 | 117 |
| Match | the proposer has matched it | 720 | 3.5 | 771 | 15 |
| Waiting for the block before | it is proposed | 93 | 0.0 | 17 | 0.0 |
| Words and proposal | a quorum has prevoted | 459 | 79 | 780 | 76 |
| Prevotes | a quorum has precommitted | 110 | 83 | 104 | 76 |
| Precommits | the client's validator has a quorum's | 121 | 71 | 171 | 71 |
| Commit | that has stored the block | 29 | 0.0 | 23 | 0.0 |
| Delivery and proof | the client holds the fill | 110 | 58 | 253 | 59 |
| **All** |  | 2783 | 520 | 9637 | 516 |

Typical is the mean of the middle tenth. The p99 is 9269. The slowest 1% lost most in: Waiting for a cut (100%). They heard from validators 33 (5%), 22 (5%), 5 (4%), and were sent in seconds 59 (63%), 60 (30%), 58 (4%).

### A block

24 blocks, of which 3 needed more than one round. They came 853 apart (p99 4620), and were proposed 804 after their cuts (p99 1377).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 121 | 162 | 414 | 2912 | 370 |  |
| Has the cut | 60 | 68 | 82 | 116 | 150 | 142 | 75 |
| Has its book at the block before | 54 | 82 | 239 | 717 | 2013 | 1149 |  |
| Has the cut's batches | 54 | 190 | 457 | 1043 | 2830 | 1356 |  |
| Has matched | 53 | 735 | 1318 | 1819 | 4220 | 2093 |  |
| Has saved the match | 50 | 786 | 1373 | 1836 | 3628 | 2149 | 83 |
| Has the block | 59 | 977 | 1069 | 1184 | 1709 | 1565 |  |
| Stops holding it | 56 | 1029 | 1088 | 1162 | 1352 | 1684 |  |
| Has checked it | 56 | 1029 | 1310 | 1547 | 2007 | 2700 |  |
| Has prevoted | 56 | 1031 | 1313 | 1553 | 2027 | 2705 | 83 |
| Has a quorum's prevotes | 57 | 1406 | 1424 | 1577 | 2031 | 2806 |  |
| Has precommitted | 57 | 1409 | 1427 | 1618 | 2057 | 2808 | 169 |
| Has a quorum's precommits | 60 | 1515 | 1547 | 1655 | 2440 | 2924 |  |
| Has committed | 60 | 1535 | 1563 | 1773 | 2570 | 2941 | 253 |

### What held a validator up

The first 90% to commit a block took a mean of 1554 from its cut: 37% computing, 17% sending, 5% on disk and 41% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 68 | 4% | 4.2 | 84 |
| waiting: for its book to reach the block before | 128 | 8% | 5.2 | 362 |
| waiting: for the cut's batches | 105 | 7% | 5.0 | 130 |
| computing: the match | 460 | 30% | 5.1 | 427 |
| on disk: batches and outcomes | 36 | 2% | 5.4 | 26 |
| waiting: for the proposer | 141 | 9% | 4.0 | 26 |
| sending: the block | 74 | 5% | 4.3 | 38 |
| waiting: for the block before to commit | 0.1 | 0% | 5.4 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 1% | 5.0 | 9.0 |
| computing: the check | 101 | 6% | 5.5 | 217 |
| on disk: before the prevote | 4.9 | 0% | 4.9 | 5.0 |
| waiting: for others to prevote | 233 | 15% | 3.9 | 7.9 |
| sending: prevotes | 45 | 3% | 4.1 | 35 |
| computing: prevotes, and their queues | 13 | 1% | 4.6 | 17 |
| on disk: before the precommit | 7.5 | 0% | 4.9 | 4.4 |
| waiting: for others to precommit | 25 | 2% | 4.3 | 40 |
| sending: precommits | 71 | 5% | 4.2 | 88 |
| computing: precommits, and their queues | 8.2 | 1% | 4.3 | 9.1 |
| on disk: the block | 22 | 1% | 5.0 | 19 |

That last prevoter was most often validator 37 (17%), 2 (12%), 14 (8%), 20 (8%), 25 (8%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 4.08 | 4.70 | 5.26 | 5.45 |
| Cores that the host used in programs | 3.08 | 4.23 | 4.66 | 4.93 |
| Cores that it used in the kernel | 1.26 | 1.42 | 1.59 | 1.77 |
| Cores stolen by other guests | 0.03 | 0.17 | 1.17 | 2.92 |
| Idle cores | 0.62 | 1.95 | 2.46 | 2.65 |
| % of the time that some thread waited for a core | 19 | 26 | 34 | 38 |
| % of the time that some thread waited for a disk | 0.80 | 1.13 | 1.57 | 2.81 |
| % of the time that the disk was busy | 5.04 | 6.28 | 8.35 | 13 |
| Writes to the disk a second | 115 | 189 | 205 | 219 |
| MB/s to the disk | 37 | 63 | 69 | 76 |
| MB/s to validators | 12 | 32 | 38 | 48 |
| MB/s to clients | 1.19 | 2.40 | 2.80 | 3.29 |
| Fixed work, ms | 62 | 84 | 97 | 99 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (76%), waiting for others (12%), its own computing (8%), distance (2%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | us-east | 79% | 683 | a robbed host (100%) | waiting: for the proposer (42%) | 70 | 4.69 | 1.76 | 1.79 |
| 16 | us-west | 79% | 700 | a robbed host (100%) | waiting: for the proposer (26%) | 93 | 4.11 | 2.86 | 1.19 |
| 38 | tokyo | 75% | 935 | a robbed host (100%) | on disk: the block (33%) | 92 | 4.08 | 2.92 | 1.48 |
| 59 | singapore | 58% | 471 | a robbed host (100%) | computing: the check (36%) | 66 | 5.28 | 1.06 | 2.83 |
| 3 | us-east | 42% | 365 | waiting for others (90%) | waiting: for its book to reach the block before (70%) | 96 | 5.33 | 0.44 | 3.05 |
| 6 | us-east | 42% | 887 | a robbed host (100%) | computing: precommits, and their queues (30%) | 89 | 5.06 | 1.16 | 1.38 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 257 | 61 | 1 | 9 | 4620 | 1699 | 1207 | 1216 | 457 | 1996 | 2071 | 2705 | 2808 | 2941 |
| 259 | 67 | 10 | 46 | 3767 | 2034 | 756 | 771 | 1136 | 2048 | 2149 | 1525 | 1630 | 1748 |
| 254 | 56 | 1 | 49 | 3669 | 1629 | 1052 | 1071 | 398 | 1713 | 1847 | 1821 | 1928 | 2054 |
| 261 | 69 | 0 | 32 | 1788 | -12 | 1365 | 1377 | 688 | 1423 | 1512 | 1658 | 1695 | 1810 |
| 244 | 44 | 0 | 24 | 1310 | -369 | 836 | 850 | 381 | 1078 | 1123 | 1510 | 1586 | 1700 |

## From 70 to 100 s

### A crossing order

66897 filled and were traced, and 19 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 103 | 0.0 | 838 | 0.0 |
| To the validator | it is admitted | 138 | 58 | 407 | 60 |
| Waiting for a batch | it is sealed | 29 | 0.0 | 74 | 0.0 |
| Gossip | the proposer has verified it | 95 | 57 | 91 | 64 |
| Waiting for a cut | the cut of its block | 1116 | 148 | 2929 | 143 |
| Match | the proposer has matched it | 854 | 5.0 | 1012 | 8.1 |
| Waiting for the block before | it is proposed | 79 | 0.0 | 194 | 0.0 |
| Words and proposal | a quorum has prevoted | 623 | 109 | 763 | 98 |
| Prevotes | a quorum has precommitted | 120 | 111 | 133 | 115 |
| Precommits | the client's validator has a quorum's | 113 | 68 | 169 | 70 |
| Commit | that has stored the block | 19 | 0.0 | 29 | 0.0 |
| Delivery and proof | the client holds the fill | 116 | 59 | 831 | 59 |
| **All** |  | 3406 | 615 | 7470 | 617 |

Typical is the mean of the middle tenth. The p99 is 6701. The slowest 1% lost most in: Waiting for a cut (52%), The lab is late (23%), Delivery and proof (22%), To the validator (2%). They heard from validators 29 (14%), 37 (5%), 9 (5%), and were sent in seconds 81 (23%), 71 (19%), 80 (12%).

### A block

21 blocks, of which 1 needed more than one round. They came 1142 apart (p99 3091), and were proposed 997 after their cuts (p99 1874).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 48 | 115 | 349 | 1467 | 3902 | 1069 |  |
| Has the cut | 51 | 68 | 109 | 114 | 149 | 128 | 108 |
| Has its book at the block before | 44 | 83 | 898 | 794 | 1983 | 2211 |  |
| Has the cut's batches | 44 | 182 | 1106 | 1145 | 3124 | 2415 |  |
| Has matched | 43 | 801 | 1969 | 1809 | 3677 | 3821 |  |
| Has saved the match | 43 | 839 | 2102 | 1833 | 3085 | 3992 | 114 |
| Has the block | 51 | 1151 | 1287 | 1443 | 2095 | 2117 |  |
| Stops holding it | 48 | 1154 | 1305 | 1374 | 1679 | 2169 |  |
| Has checked it | 48 | 1154 | 1600 | 1864 | 2504 | 2699 |  |
| Has prevoted | 48 | 1156 | 1604 | 1866 | 2506 | 2701 | 114 |
| Has a quorum's prevotes | 48 | 1678 | 1709 | 1931 | 2511 | 2792 |  |
| Has precommitted | 48 | 1682 | 1712 | 1935 | 2620 | 2797 | 222 |
| Has a quorum's precommits | 51 | 1799 | 1930 | 2203 | 3221 | 2976 |  |
| Has committed | 51 | 1812 | 1943 | 2317 | 3843 | 2992 | 330 |

### What held a validator up

The first 90% to commit a block took a mean of 2010 from its cut: 33% computing, 14% sending, 3% on disk and 51% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 63 | 3% | 3.8 | 78 |
| waiting: for its book to reach the block before | 175 | 9% | 4.6 | 531 |
| waiting: for the cut's batches | 111 | 6% | 4.6 | 165 |
| computing: the match | 513 | 26% | 5.0 | 306 |
| on disk: batches and outcomes | 29 | 1% | 5.3 | 8.5 |
| waiting: for the proposer | 251 | 12% | 3.4 | 169 |
| sending: the block | 92 | 5% | 4.2 | 91 |
| waiting: for the block before to commit | 1.1 | 0% | 5.5 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 18 | 1% | 5.0 | 21 |
| computing: the check | 120 | 6% | 5.6 | 404 |
| on disk: before the prevote | 3.0 | 0% | 4.6 | 4.1 |
| waiting: for others to prevote | 422 | 21% | 3.6 | 5.6 |
| sending: prevotes | 47 | 2% | 3.8 | 23 |
| computing: prevotes, and their queues | 12 | 1% | 4.1 | 13 |
| on disk: before the precommit | 6.3 | 0% | 4.7 | 10 |
| waiting: for others to precommit | 38 | 2% | 3.6 | 63 |
| sending: precommits | 79 | 4% | 3.9 | 95 |
| computing: precommits, and their queues | 14 | 1% | 4.0 | 11 |
| on disk: the block | 14 | 1% | 4.7 | 16 |

That last prevoter was most often validator 30 (14%), 11 (10%), 33 (10%), 1 (5%), 2 (5%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.94 | 4.04 | 4.91 | 5.28 |
| Cores that the host used in programs | 2.65 | 3.67 | 4.35 | 4.84 |
| Cores that it used in the kernel | 1.07 | 1.34 | 1.49 | 1.60 |
| Cores stolen by other guests | 0.03 | 0.23 | 0.86 | 2.01 |
| Idle cores | 0.77 | 2.64 | 3.40 | 4.23 |
| % of the time that some thread waited for a core | 14 | 21 | 29 | 34 |
| % of the time that some thread waited for a disk | 0.59 | 0.98 | 1.50 | 2.33 |
| % of the time that the disk was busy | 1.67 | 4.45 | 8.46 | 13 |
| Writes to the disk a second | 76 | 125 | 146 | 150 |
| MB/s to the disk | 22 | 38 | 51 | 53 |
| MB/s to validators | 12 | 27 | 33 | 33 |
| MB/s to clients | 1.03 | 3.67 | 4.02 | 4.17 |
| Fixed work, ms | 62 | 87 | 97 | 99 |

### Why the last were last

The last tenth to commit a block were late for: a fault (45%), a robbed host (26%), its own computing (12%), waiting for others (9%), more work (6%), distance (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 47 | tokyo | 71% | 4022 | a fault (87%) | computing: precommits, and their queues (87%) | 90 | 3.04 | 0.40 | 1.03 |
| 38 | tokyo | 67% | 982 | a robbed host (100%) | computing: precommits, and their queues (36%) | 92 | 4.68 | 1.99 | 1.94 |
| 28 | europe | 52% | 4466 | a fault (82%) | computing: precommits, and their queues (82%) | 92 | 3.18 | 0.12 | 1.06 |
| 41 | tokyo | 52% | 3714 | a fault (82%) | computing: precommits, and their queues (73%) | 78 | 2.94 | 0.04 | 1.14 |
| 52 | singapore | 52% | 4244 | a fault (82%) | computing: precommits, and their queues (73%) | 88 | 3.09 | 0.12 | 1.13 |
| 16 | us-west | 43% | 696 | a robbed host (100%) | computing: the check (22%) | 93 | 4.69 | 2.01 | 2.50 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 265 | 75 | 0 | 3 | 3091 | 535 | 1554 | 1559 | 261 | 1409 | 1554 | 2152 | 2434 | 2617 |
| 271 | 86 | 1 | 40 | 2876 | 736 | 1150 | 1161 | 723 | 1742 | 1886 | 1912 | 2030 | 2170 |
| 269 | 81 | 0 | 4 | 2020 | -883 | 1207 | 1219 | 1645 | 3821 | 3992 | 2701 | 2797 | 2917 |
| 267 | 78 | 0 | 14 | 1960 | -771 | 1826 | 1834 | 1611 | 2514 | 2595 | 2547 | 2615 | 2753 |
| 274 | 89 | 0 | 15 | 1943 | -557 | 1417 | 1436 | 1244 | 2073 | 2102 | 2283 | 2378 | 2520 |

## From 100 to 120 s

### A crossing order

42793 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 19 | 0.0 | 161 | 0.0 |
| To the validator | it is admitted | 114 | 52 | 307 | 52 |
| Waiting for a batch | it is sealed | 26 | 0.0 | 37 | 0.0 |
| Gossip | the proposer has verified it | 106 | 56 | 116 | 60 |
| Waiting for a cut | the cut of its block | 802 | 143 | 1454 | 147 |
| Match | the proposer has matched it | 521 | 2.6 | 827 | 4.4 |
| Waiting for the block before | it is proposed | 29 | 0.0 | 63 | 0.0 |
| Words and proposal | a quorum has prevoted | 368 | 103 | 276 | 104 |
| Prevotes | a quorum has precommitted | 106 | 110 | 113 | 111 |
| Precommits | the client's validator has a quorum's | 94 | 69 | 94 | 74 |
| Commit | that has stored the block | 12 | 0.0 | 13 | 0.0 |
| Delivery and proof | the client holds the fill | 98 | 54 | 2796 | 56 |
| **All** |  | 2293 | 589 | 6259 | 607 |

Typical is the mean of the middle tenth. The p99 is 5227. The slowest 1% lost most in: Delivery and proof (81%), To the validator (9%), Waiting for a cut (7%), The lab is late (3%). They heard from validators 40 (16%), 11 (10%), 42 (6%), and were sent in seconds 110 (25%), 109 (24%), 111 (15%).

### A block

23 blocks, of which 1 needed more than one round. They came 758 apart (p99 2492), and were proposed 489 after their cuts (p99 1183).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 47 | 123 | 253 | 315 | 2236 | 808 |  |
| Has the cut | 51 | 75 | 109 | 117 | 160 | 137 | 115 |
| Has its book at the block before | 45 | 82 | 218 | 254 | 731 | 998 |  |
| Has the cut's batches | 45 | 174 | 430 | 486 | 918 | 1226 |  |
| Has matched | 45 | 511 | 940 | 889 | 1266 | 1880 |  |
| Has saved the match | 45 | 567 | 1001 | 940 | 1407 | 2067 | 117 |
| Has the block | 51 | 617 | 691 | 709 | 1316 | 1415 |  |
| Stops holding it | 50 | 687 | 714 | 744 | 791 | 1427 |  |
| Has checked it | 50 | 705 | 831 | 845 | 967 | 1427 |  |
| Has prevoted | 50 | 707 | 833 | 847 | 969 | 1435 | 117 |
| Has a quorum's prevotes | 51 | 907 | 922 | 926 | 1009 | 1550 |  |
| Has precommitted | 51 | 914 | 925 | 930 | 1020 | 1553 | 233 |
| Has a quorum's precommits | 51 | 1032 | 1038 | 1041 | 1837 | 1670 |  |
| Has committed | 51 | 1037 | 1053 | 1059 | 1853 | 1683 | 348 |

### What held a validator up

The first 90% to commit a block took a mean of 1039 from its cut: 32% computing, 25% sending, 5% on disk and 38% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 6% | 3.9 | 80 |
| waiting: for its book to reach the block before | 49 | 5% | 5.0 | 165 |
| waiting: for the cut's batches | 93 | 9% | 4.7 | 102 |
| computing: the match | 293 | 28% | 5.1 | 238 |
| on disk: batches and outcomes | 31 | 3% | 5.4 | 16 |
| waiting: for the proposer | 80 | 8% | 4.1 | 73 |
| sending: the block | 54 | 5% | 4.4 | 62 |
| waiting: for the block before to commit | 0.0 | 0% | 5.2 | 1.9 |
| waiting: for the others' word, its floors, or the engine's queue | 14 | 1% | 5.2 | 23 |
| computing: the check | 30 | 3% | 5.7 | 76 |
| on disk: before the prevote | 3.1 | 0% | 4.6 | 4.1 |
| waiting: for others to prevote | 136 | 13% | 3.6 | 3.7 |
| sending: prevotes | 60 | 6% | 3.9 | 48 |
| computing: prevotes, and their queues | 8.8 | 1% | 4.4 | 13 |
| on disk: before the precommit | 5.8 | 1% | 4.7 | 7.2 |
| waiting: for others to precommit | 19 | 2% | 4.1 | 32 |
| sending: precommits | 84 | 8% | 4.3 | 95 |
| computing: precommits, and their queues | 5.9 | 1% | 4.7 | 8.7 |
| on disk: the block | 8.6 | 1% | 4.8 | 15 |

That last prevoter was most often validator 38 (13%), 3 (9%), 11 (9%), 26 (9%), 28 (9%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.78 | 4.55 | 5.20 | 5.33 |
| Cores that the host used in programs | 3.20 | 4.11 | 4.69 | 4.90 |
| Cores that it used in the kernel | 1.31 | 1.45 | 1.53 | 1.58 |
| Cores stolen by other guests | 0.02 | 0.17 | 0.94 | 1.89 |
| Idle cores | 0.81 | 2.10 | 2.61 | 3.06 |
| % of the time that some thread waited for a core | 17 | 26 | 30 | 33 |
| % of the time that some thread waited for a disk | 1.02 | 1.40 | 1.81 | 2.31 |
| % of the time that the disk was busy | 3.97 | 6.72 | 10 | 13 |
| Writes to the disk a second | 157 | 202 | 216 | 222 |
| MB/s to the disk | 49 | 61 | 68 | 75 |
| MB/s to validators | 14 | 28 | 32 | 38 |
| MB/s to clients | 2.07 | 4.04 | 4.40 | 4.64 |
| Fixed work, ms | 62 | 87 | 97 | 99 |

### Why the last were last

The last tenth to commit a block were late for: a fault (37%), a robbed host (25%), distance (23%), waiting for others (8%), its own computing (7%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 35 | europe | 78% | 147 | a robbed host (72%) | waiting: for the proposer (39%) | 82 | 4.72 | 1.72 | 3.62 |
| 47 | tokyo | 57% | 113 | a fault (100%) | waiting: for the proposer (69%) | 90 | 5.27 | 0.65 | 2.26 |
| 21 | us-west | 39% | 12135 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 30 | europe | 39% | 67 | a fault (100%) | computing: the match (44%) | 98 | 4.72 | 1.24 | 4.29 |
| 38 | tokyo | 35% | 37 | a robbed host (75%) | waiting: for the proposer (88%) | 92 | 4.03 | 1.81 | 2.13 |
| 33 | europe | 30% | 199 | a fault (100%) | waiting: for the cut's batches (43%) | 96 | 4.97 | 0.72 | 4.17 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 294 | 112 | 0 | 30 | 2492 | 846 | 1163 | 1183 | 260 | 1052 | 1142 | 1435 | 1553 | 1683 |
| 292 | 109 | 1 | 54 | 1431 | 182 | 534 | 544 | 583 | 1298 | 1405 | 1011 | 1145 | 1274 |
| 286 | 103 | 0 | 35 | 1163 | 29 | 726 | 734 | 382 | 850 | 989 | 927 | 1041 | 1157 |
| 305 | 119 | 0 | 40 | 1077 | 154 | 450 | 455 | 469 | 698 | 725 | 738 | 831 | 937 |
| 288 | 105 | 0 | 27 | 1026 | -150 | 495 | 514 | 398 | 1127 | 1221 | 969 | 1080 | 1208 |

