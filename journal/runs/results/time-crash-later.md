# Where the time went: crash, later

60 validators, scale 1, seed 32. Times are in ms.

  commit 4281e9d3
  settings: all default
  machines: 71; cores 8; fixed work 54 to 110 (median 79) ms
  round trips: 1 to 249 (median 109) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

38460 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.9 | 0.0 | 6.2 | 0.0 |
| To the validator | it is admitted | 18 | 5.7 | 161 | 15 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 79 | 0.0 |
| Gossip | the proposer has verified it | 74 | 55 | 115 | 59 |
| Waiting for a cut | the cut of its block | 175 | 114 | 238 | 115 |
| Match | the proposer has matched it | 99 | 0.9 | 150 | 1.0 |
| Waiting for the block before | it is proposed | 21 | 0.0 | 14 | 0.0 |
| Words and proposal | a quorum has prevoted | 135 | 78 | 173 | 80 |
| Prevotes | a quorum has precommitted | 91 | 79 | 92 | 81 |
| Precommits | the client's validator has a quorum's | 79 | 69 | 274 | 67 |
| Commit | that has stored the block | 7.5 | 0.0 | 65 | 0.0 |
| Delivery and proof | the client holds the fill | 24 | 5.7 | 217 | 24 |
| **All** |  | 748 | 407 | 1584 | 442 |

Typical is the mean of the middle tenth. The p99 is 1313. The slowest 1% lost most in: Precommits (40%), Delivery and proof (20%), To the validator (16%), Waiting for a cut (7%). They heard from validators 8 (28%), 47 (26%), 34 (6%), and were sent in seconds 39 (27%), 30 (14%), 31 (13%).

### A block

59 blocks, of which 0 needed more than one round. They came 324 apart (p99 421), and were proposed 113 after their cuts (p99 216).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 93 | 128 | 199 | 403 | 188 |  |
| Has the cut | 60 | 52 | 78 | 111 | 182 | 90 | 75 |
| Has its book at the block before | 55 | 54 | 87 | 115 | 391 | 115 |  |
| Has the cut's batches | 55 | 84 | 119 | 160 | 459 | 145 |  |
| Has matched | 55 | 168 | 214 | 304 | 673 | 264 |  |
| Has saved the match | 55 | 185 | 236 | 342 | 690 | 293 | 76 |
| Has the block | 59 | 203 | 233 | 311 | 4408 | 324 |  |
| Stops holding it | 57 | 214 | 242 | 291 | 408 | 327 |  |
| Has checked it | 57 | 214 | 244 | 309 | 483 | 327 |  |
| Has prevoted | 57 | 216 | 246 | 316 | 503 | 329 | 76 |
| Has a quorum's prevotes | 58 | 322 | 336 | 357 | 503 | 412 |  |
| Has precommitted | 58 | 325 | 341 | 376 | 528 | 431 | 152 |
| Has a quorum's precommits | 60 | 417 | 429 | 449 | 4694 | 517 |  |
| Has committed | 60 | 425 | 438 | 466 | 4798 | 524 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 430 from its cut: 23% computing, 47% sending, 7% on disk and 23% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 13% | 1.9 | 86 |
| waiting: for its book to reach the block before | 5.0 | 1% | 3.2 | 15 |
| waiting: for the cut's batches | 22 | 5% | 2.6 | 30 |
| computing: the match | 82 | 19% | 4.1 | 86 |
| on disk: batches and outcomes | 15 | 3% | 4.3 | 16 |
| waiting: for the proposer | 7.9 | 2% | 2.2 | 0.0 |
| sending: the block | 22 | 5% | 2.3 | 15 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.3 | 1% | 3.2 | 3.1 |
| computing: the check | 2.3 | 1% | 3.9 | 0.4 |
| on disk: before the prevote | 2.7 | 1% | 3.0 | 2.8 |
| waiting: for others to prevote | 39 | 9% | 1.5 | 5.8 |
| sending: prevotes | 61 | 14% | 1.8 | 50 |
| computing: prevotes, and their queues | 6.3 | 1% | 2.6 | 5.8 |
| on disk: before the precommit | 5.1 | 1% | 2.6 | 7.9 |
| waiting: for others to precommit | 21 | 5% | 2.0 | 32 |
| sending: precommits | 62 | 15% | 2.4 | 70 |
| computing: precommits, and their queues | 6.9 | 2% | 3.0 | 9.4 |
| on disk: the block | 7.0 | 2% | 3.3 | 8.6 |

That last prevoter was most often validator 58 (8%), 4 (7%), 48 (7%), 17 (5%), 28 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.03 | 2.57 | 3.11 | 3.54 |
| Cores that the host used in programs | 1.09 | 2.01 | 2.39 | 2.67 |
| Cores that it used in the kernel | 0.80 | 1.16 | 1.33 | 1.47 |
| Cores stolen by other guests | 0.03 | 1.16 | 3.49 | 5.47 |
| Idle cores | 0.60 | 3.40 | 4.57 | 5.12 |
| % of the time that some thread waited for a core | 8.78 | 18 | 33 | 44 |
| % of the time that some thread waited for a disk | 0.38 | 1.31 | 3.50 | 4.54 |
| % of the time that the disk was busy | 3.28 | 7.94 | 19 | 24 |
| Writes to the disk a second | 79 | 231 | 257 | 263 |
| MB/s to the disk | 11 | 30 | 42 | 43 |
| MB/s to validators | 0.17 | 13 | 25 | 53 |
| MB/s to clients | 0.00 | 2.34 | 3.26 | 5.64 |
| Fixed work, ms | 54 | 78 | 95 | 110 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (90%), distance (10%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 29 | europe | 100% | 4420 | a robbed host (100%) | computing: precommits, and their queues (100%) | 65 | 2.49 | 5.47 | 0.00 |
| 47 | tokyo | 75% | 154 | a robbed host (100%) | sending: the block (55%) | 88 | 3.54 | 3.66 | 3.17 |
| 25 | europe | 68% | 96 | a robbed host (85%) | sending: the block (52%) | 95 | 3.11 | 4.10 | 1.15 |
| 18 | us-west | 51% | 120 | a robbed host (100%) | sending: the block (60%) | 86 | 3.19 | 3.91 | 2.73 |
| 17 | us-west | 41% | 80 | a robbed host (100%) | sending: the block (21%) | 86 | 2.93 | 4.12 | 2.38 |
| 8 | us-east | 39% | 64 | a robbed host (100%) | sending: the block (39%) | 58 | 3.28 | 2.99 | 4.03 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 212 | 25 | 0 | 13 | 421 | -35 | 163 | 164 | 99 | 197 | 221 | 270 | 354 | 459 |
| 218 | 27 | 0 | 51 | 421 | 11 | 82 | 82 | 126 | 232 | 249 | 240 | 322 | 420 |
| 241 | 34 | 0 | 11 | 411 | -79 | 194 | 195 | 129 | 230 | 249 | 316 | 409 | 507 |
| 202 | 21 | 0 | 37 | 406 | -21 | 105 | 107 | 128 | 252 | 282 | 256 | 343 | 438 |
| 247 | 36 | 0 | 34 | 400 | -58 | 95 | 96 | 119 | 245 | 276 | 276 | 365 | 462 |

## From 40 to 70 s

### A crossing order

103409 filled and were traced, and 2041 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 11 | 0.0 | 30 | 0.0 |
| To the validator | it is admitted | 98 | 48 | 489 | 63 |
| Waiting for a batch | it is sealed | 23 | 0.0 | 37 | 0.0 |
| Gossip | the proposer has verified it | 121 | 58 | 83 | 66 |
| Waiting for a cut | the cut of its block | 762 | 120 | 3041 | 140 |
| Match | the proposer has matched it | 888 | 4.4 | 1225 | 9.9 |
| Waiting for the block before | it is proposed | 61 | 0.0 | 6.4 | 0.0 |
| Words and proposal | a quorum has prevoted | 333 | 81 | 474 | 98 |
| Prevotes | a quorum has precommitted | 107 | 87 | 119 | 98 |
| Precommits | the client's validator has a quorum's | 108 | 69 | 246 | 67 |
| Commit | that has stored the block | 40 | 0.0 | 126 | 0.0 |
| Delivery and proof | the client holds the fill | 131 | 51 | 617 | 55 |
| **All** |  | 2685 | 520 | 6494 | 596 |

Typical is the mean of the middle tenth. The p99 is 6038. The slowest 1% lost most in: Waiting for a cut (88%), To the validator (9%), Delivery and proof (2%), Commit (1%). They heard from validators 32 (5%), 15 (5%), 50 (5%), and were sent in seconds 57 (36%), 64 (24%), 65 (12%).

### A block

25 blocks, of which 2 needed more than one round. They came 916 apart (p99 4473), and were proposed 843 after their cuts (p99 1712).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 55 | 102 | 141 | 280 | 79372 | 379 |  |
| Has the cut | 60 | 76 | 85 | 118 | 209 | 114 | 80 |
| Has its book at the block before | 54 | 82 | 121 | 524 | 1574 | 787 |  |
| Has the cut's batches | 54 | 141 | 211 | 613 | 1804 | 819 |  |
| Has matched | 54 | 646 | 956 | 1247 | 2459 | 1567 |  |
| Has saved the match | 54 | 715 | 1063 | 1407 | 2786 | 1739 | 85 |
| Has the block | 59 | 1032 | 1077 | 1349 | 2098 | 2029 |  |
| Stops holding it | 55 | 1078 | 1140 | 1206 | 1456 | 2066 |  |
| Has checked it | 54 | 1099 | 1176 | 1391 | 1823 | 2067 |  |
| Has prevoted | 53 | 1102 | 1177 | 1396 | 1832 | 2088 | 85 |
| Has a quorum's prevotes | 55 | 1276 | 1292 | 1424 | 1842 | 2188 |  |
| Has precommitted | 54 | 1278 | 1310 | 1447 | 1897 | 2192 | 173 |
| Has a quorum's precommits | 60 | 1402 | 1426 | 1737 | 3029 | 2323 |  |
| Has committed | 60 | 1438 | 1463 | 2050 | 3956 | 2365 | 255 |

### What held a validator up

The first 90% to commit a block took a mean of 1489 from its cut: 37% computing, 21% sending, 7% on disk and 35% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 67 | 4% | 3.7 | 101 |
| waiting: for its book to reach the block before | 90 | 6% | 4.7 | 127 |
| waiting: for the cut's batches | 60 | 4% | 4.3 | 65 |
| computing: the match | 470 | 32% | 4.9 | 509 |
| on disk: batches and outcomes | 51 | 3% | 4.8 | 56 |
| waiting: for the proposer | 212 | 14% | 3.1 | 156 |
| sending: the block | 117 | 8% | 3.6 | 103 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 25 | 2% | 4.2 | 28 |
| computing: the check | 43 | 3% | 5.1 | 68 |
| on disk: before the prevote | 4.8 | 0% | 3.7 | 4.5 |
| waiting: for others to prevote | 115 | 8% | 3.3 | 6.9 |
| sending: prevotes | 59 | 4% | 3.3 | 49 |
| computing: prevotes, and their queues | 16 | 1% | 4.1 | 23 |
| on disk: before the precommit | 8.8 | 1% | 4.0 | 15 |
| waiting: for others to precommit | 24 | 2% | 3.3 | 25 |
| sending: precommits | 75 | 5% | 3.5 | 90 |
| computing: precommits, and their queues | 15 | 1% | 4.3 | 15 |
| on disk: the block | 37 | 3% | 4.4 | 32 |

That last prevoter was most often validator 38 (12%), 9 (8%), 15 (8%), 25 (8%), 56 (8%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.16 | 4.09 | 4.68 | 5.21 |
| Cores that the host used in programs | 1.79 | 3.09 | 3.69 | 4.19 |
| Cores that it used in the kernel | 1.29 | 1.63 | 1.82 | 1.91 |
| Cores stolen by other guests | 0.03 | 0.74 | 2.34 | 4.31 |
| Idle cores | 0.55 | 2.07 | 3.33 | 3.94 |
| % of the time that some thread waited for a core | 14 | 25 | 36 | 42 |
| % of the time that some thread waited for a disk | 1.69 | 2.58 | 3.49 | 3.87 |
| % of the time that the disk was busy | 4.58 | 9.20 | 13 | 18 |
| Writes to the disk a second | 97 | 228 | 247 | 258 |
| MB/s to the disk | 30 | 76 | 85 | 90 |
| MB/s to validators | 10 | 29 | 35 | 40 |
| MB/s to clients | 0.59 | 2.77 | 3.46 | 4.49 |
| Fixed work, ms | 54 | 78 | 95 | 110 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (98%), its own computing (1%), more work (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 29 | europe | 96% | 1380 | a robbed host (100%) | computing: precommits, and their queues (62%) | 65 | 3.16 | 4.31 | 0.59 |
| 2 | us-east | 92% | 1540 | a robbed host (100%) | computing: precommits, and their queues (57%) | 76 | 3.51 | 3.84 | 0.96 |
| 18 | us-west | 92% | 1856 | a robbed host (100%) | computing: precommits, and their queues (74%) | 86 | 3.76 | 3.43 | 0.73 |
| 58 | singapore | 68% | 869 | a robbed host (100%) | on disk: the block (29%) | 83 | 4.09 | 2.86 | 0.87 |
| 22 | us-west | 56% | 943 | a robbed host (100%) | computing: the check (29%) | 94 | 4.36 | 2.34 | 1.36 |
| 47 | tokyo | 48% | 980 | a robbed host (100%) | computing: precommits, and their queues (58%) | 88 | 4.51 | 1.51 | 1.01 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 276 | 61 | 1 | 35 | 4473 | 2130 | 1706 | 1712 | 205 | 1567 | 1662 | 2088 | 2192 | 2365 |
| 280 | 68 | 1 | 6 | 3162 | 1452 | 694 | 700 | 185 | 1282 | 1355 | 1469 | 1571 | 1748 |
| 262 | 44 | 0 | 0 | 1938 | 454 | 569 | 572 | 306 | 1104 | 1235 | 1219 | 1352 | 1512 |
| 272 | 54 | 0 | 48 | 1681 | -176 | 1385 | 1394 | 166 | 838 | 960 | 1638 | 1735 | 1870 |
| 279 | 65 | 0 | 37 | 1539 | 160 | 919 | 923 | 170 | 859 | 918 | 1157 | 1279 | 1410 |

## From 70 to 100 s

### A crossing order

138698 filled and were traced, and 652 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 38 | 0.0 | 261 | 0.0 |
| To the validator | it is admitted | 107 | 54 | 864 | 52 |
| Waiting for a batch | it is sealed | 23 | 0.0 | 105 | 0.0 |
| Gossip | the proposer has verified it | 90 | 54 | 72 | 52 |
| Waiting for a cut | the cut of its block | 749 | 145 | 2060 | 143 |
| Match | the proposer has matched it | 501 | 4.5 | 550 | 4.9 |
| Waiting for the block before | it is proposed | 136 | 0.0 | 380 | 0.0 |
| Words and proposal | a quorum has prevoted | 685 | 105 | 932 | 104 |
| Prevotes | a quorum has precommitted | 171 | 110 | 200 | 110 |
| Precommits | the client's validator has a quorum's | 112 | 68 | 177 | 68 |
| Commit | that has stored the block | 27 | 0.0 | 45 | 0.0 |
| Delivery and proof | the client holds the fill | 110 | 52 | 2697 | 55 |
| **All** |  | 2749 | 594 | 8341 | 588 |

Typical is the mean of the middle tenth. The p99 is 6675. The slowest 1% lost most in: Delivery and proof (60%), Waiting for a cut (18%), To the validator (16%), The lab is late (4%). They heard from validators 5 (8%), 36 (7%), 43 (6%), and were sent in seconds 80 (18%), 78 (16%), 79 (13%).

### A block

24 blocks, of which 2 needed more than one round. They came 1120 apart (p99 2255), and were proposed 633 after their cuts (p99 1649).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 42 | 102 | 2106 | 2022 | 2158 | 10102 |  |
| Has the cut | 51 | 60 | 109 | 114 | 263 | 122 | 108 |
| Has its book at the block before | 39 | 75 | 295 | 707 | 1340 | 2502 |  |
| Has the cut's batches | 39 | 127 | 856 | 1392 | 2076 | 4616 |  |
| Has matched | 35 | 514 | 1030 | 1132 | 1924 | 2475 |  |
| Has saved the match | 35 | 574 | 1139 | 1241 | 2126 | 2613 | 112 |
| Has the block | 50 | 784 | 990 | 1191 | 2553 | 2296 |  |
| Stops holding it | 47 | 835 | 1032 | 1131 | 1509 | 2330 |  |
| Has checked it | 47 | 841 | 1210 | 1369 | 1955 | 2905 |  |
| Has prevoted | 47 | 842 | 1233 | 1370 | 1958 | 2909 | 113 |
| Has a quorum's prevotes | 47 | 1315 | 1389 | 1413 | 1959 | 3120 |  |
| Has precommitted | 47 | 1321 | 1394 | 1463 | 2025 | 3122 | 219 |
| Has a quorum's precommits | 51 | 1514 | 1529 | 1722 | 4482 | 3673 |  |
| Has committed | 51 | 1543 | 1596 | 1841 | 4682 | 3702 | 327 |

### What held a validator up

The first 90% to commit a block took a mean of 1746 from its cut: 27% computing, 19% sending, 4% on disk and 50% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 63 | 4% | 3.5 | 73 |
| waiting: for its book to reach the block before | 98 | 6% | 4.1 | 291 |
| waiting: for the cut's batches | 54 | 3% | 3.5 | 118 |
| computing: the match | 327 | 19% | 4.8 | 266 |
| on disk: batches and outcomes | 36 | 2% | 4.7 | 2.7 |
| waiting: for the proposer | 225 | 13% | 3.0 | 169 |
| sending: the block | 149 | 9% | 3.4 | 150 |
| waiting: for the block before to commit | 2.7 | 0% | 4.8 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 26 | 1% | 4.3 | 28 |
| computing: the check | 76 | 4% | 4.8 | 313 |
| on disk: before the prevote | 4.7 | 0% | 3.7 | 8.5 |
| waiting: for others to prevote | 385 | 22% | 2.9 | 1.2 |
| sending: prevotes | 51 | 3% | 3.5 | 18 |
| computing: prevotes, and their queues | 23 | 1% | 3.7 | 23 |
| on disk: before the precommit | 9.0 | 1% | 4.1 | 19 |
| waiting: for others to precommit | 76 | 4% | 3.1 | 112 |
| sending: precommits | 74 | 4% | 3.3 | 89 |
| computing: precommits, and their queues | 40 | 2% | 3.1 | 26 |
| on disk: the block | 27 | 2% | 4.0 | 39 |

That last prevoter was most often validator 39 (12%), 3 (8%), 18 (8%), 22 (8%), 27 (8%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.87 | 3.55 | 4.04 | 4.82 |
| Cores that the host used in programs | 1.87 | 2.90 | 3.57 | 4.32 |
| Cores that it used in the kernel | 1.11 | 1.32 | 1.49 | 1.61 |
| Cores stolen by other guests | 0.01 | 0.78 | 2.50 | 4.01 |
| Idle cores | 0.59 | 2.59 | 3.94 | 4.30 |
| % of the time that some thread waited for a core | 13 | 23 | 33 | 41 |
| % of the time that some thread waited for a disk | 0.98 | 1.77 | 2.36 | 3.05 |
| % of the time that the disk was busy | 3.38 | 6.57 | 13 | 16 |
| Writes to the disk a second | 91 | 172 | 189 | 214 |
| MB/s to the disk | 32 | 58 | 64 | 74 |
| MB/s to validators | 11 | 38 | 46 | 53 |
| MB/s to clients | 1.03 | 4.63 | 5.38 | 6.47 |
| Fixed work, ms | 54 | 77 | 95 | 109 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (55%), a fault (42%), its own computing (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 47 | tokyo | 83% | 4251 | a fault (85%) | computing: precommits, and their queues (85%) | 88 | 3.34 | 0.97 | 1.03 |
| 40 | tokyo | 62% | 1373 | a robbed host (100%) | computing: precommits, and their queues (47%) | 68 | 3.31 | 4.00 | 1.27 |
| 52 | singapore | 54% | 4093 | a fault (92%) | computing: precommits, and their queues (69%) | 73 | 2.87 | 0.61 | 1.54 |
| 29 | europe | 50% | 1046 | a robbed host (100%) | computing: precommits, and their queues (42%) | 65 | 3.10 | 4.01 | 1.47 |
| 25 | europe | 46% | 681 | a robbed host (100%) | sending: the block (45%) | 95 | 3.96 | 3.25 | 2.99 |
| 2 | us-east | 42% | 1189 | a robbed host (100%) | computing: precommits, and their queues (60%) | 76 | 3.48 | 2.69 | 1.50 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 291 | 80 | 0 | 13 | 2255 | -730 | 959 | 961 | 4616 |  |  | 2699 | 2862 | 3477 |
| 306 | 99 | 0 | 54 | 2172 | 7.7 | 1340 | 1348 | 1768 | 2475 | 2613 | 1946 | 2047 | 2214 |
| 289 | 78 | 1 | 42 | 1858 | 245 | 413 | 414 |  |  |  | 1233 | 1394 | 1809 |
| 292 | 82 | 0 | 1 | 1667 | -1720 | 506 | 1649 |  |  |  | 2909 | 3122 | 3702 |
| 299 | 92 | 0 | 9 | 1601 | 58 | 635 | 638 |  |  |  | 1286 | 1424 | 1596 |

## From 100 to 120 s

### A crossing order

43055 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.0 | 0.0 | 3.1 | 0.0 |
| To the validator | it is admitted | 77 | 55 | 382 | 62 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 80 | 0.0 |
| Gossip | the proposer has verified it | 80 | 56 | 89 | 54 |
| Waiting for a cut | the cut of its block | 344 | 143 | 1243 | 145 |
| Match | the proposer has matched it | 381 | 2.1 | 548 | 3.2 |
| Waiting for the block before | it is proposed | 74 | 0.0 | 45 | 0.0 |
| Words and proposal | a quorum has prevoted | 259 | 101 | 281 | 105 |
| Prevotes | a quorum has precommitted | 109 | 111 | 105 | 108 |
| Precommits | the client's validator has a quorum's | 94 | 71 | 147 | 65 |
| Commit | that has stored the block | 13 | 0.0 | 21 | 0.0 |
| Delivery and proof | the client holds the fill | 76 | 53 | 1461 | 56 |
| **All** |  | 1531 | 591 | 4406 | 600 |

Typical is the mean of the middle tenth. The p99 is 3834. The slowest 1% lost most in: Delivery and proof (55%), Waiting for a cut (30%), To the validator (13%), Precommits (3%). They heard from validators 2 (11%), 53 (7%), 28 (5%), and were sent in seconds 107 (20%), 100 (20%), 101 (10%).

### A block

28 blocks, of which 0 needed more than one round. They came 575 apart (p99 1634), and were proposed 364 after their cuts (p99 1329).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 43 | 102 | 319 | 240 | 976 | 2327 |  |
| Has the cut | 51 | 74 | 108 | 118 | 467 | 142 | 115 |
| Has its book at the block before | 42 | 74 | 488 | 121 | 780 | 1610 |  |
| Has the cut's batches | 42 | 99 | 613 | 224 | 870 | 2034 |  |
| Has matched | 42 | 342 | 1137 | 635 | 1432 | 1456 |  |
| Has saved the match | 42 | 354 | 1280 | 660 | 1564 | 1860 | 116 |
| Has the block | 51 | 494 | 550 | 759 | 1370 | 1552 |  |
| Stops holding it | 50 | 501 | 559 | 617 | 759 | 1608 |  |
| Has checked it | 50 | 501 | 649 | 704 | 1077 | 1608 |  |
| Has prevoted | 50 | 502 | 651 | 732 | 1081 | 1609 | 117 |
| Has a quorum's prevotes | 50 | 717 | 733 | 752 | 1081 | 1744 |  |
| Has precommitted | 50 | 722 | 741 | 786 | 1108 | 1753 | 232 |
| Has a quorum's precommits | 51 | 836 | 860 | 986 | 2313 | 1861 |  |
| Has committed | 51 | 847 | 869 | 1015 | 2475 | 1891 | 347 |

### What held a validator up

The first 90% to commit a block took a mean of 1047 from its cut: 35% computing, 27% sending, 5% on disk and 33% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 65 | 6% | 3.1 | 90 |
| waiting: for its book to reach the block before | 29 | 3% | 4.0 | 115 |
| waiting: for the cut's batches | 38 | 4% | 3.4 | 30 |
| computing: the match | 199 | 19% | 4.6 | 174 |
| on disk: batches and outcomes | 27 | 3% | 4.9 | 20 |
| waiting: for the proposer | 150 | 14% | 3.1 | 121 |
| sending: the block | 79 | 8% | 3.6 | 97 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 1% | 4.0 | 20 |
| computing: the check | 19 | 2% | 4.7 | 40 |
| on disk: before the prevote | 3.3 | 0% | 3.7 | 5.0 |
| waiting: for others to prevote | 94 | 9% | 2.7 | 9.6 |
| sending: prevotes | 62 | 6% | 3.0 | 35 |
| computing: prevotes, and their queues | 9.3 | 1% | 3.4 | 15 |
| on disk: before the precommit | 6.9 | 1% | 3.6 | 6.6 |
| waiting: for others to precommit | 25 | 2% | 3.0 | 44 |
| sending: precommits | 81 | 8% | 3.2 | 95 |
| computing: precommits, and their queues | 134 | 13% | 5.7 | 7.7 |
| on disk: the block | 14 | 1% | 4.0 | 15 |

That last prevoter was most often validator 3 (7%), 12 (7%), 18 (7%), 34 (7%), 45 (7%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.78 | 3.54 | 4.19 | 4.63 |
| Cores that the host used in programs | 1.84 | 2.92 | 3.68 | 3.95 |
| Cores that it used in the kernel | 1.02 | 1.26 | 1.45 | 1.59 |
| Cores stolen by other guests | 0.01 | 0.57 | 2.76 | 4.11 |
| Idle cores | 0.60 | 2.75 | 3.99 | 4.27 |
| % of the time that some thread waited for a core | 12 | 23 | 34 | 37 |
| % of the time that some thread waited for a disk | 1.51 | 2.02 | 4.17 | 5.02 |
| % of the time that the disk was busy | 3.81 | 8.99 | 18 | 24 |
| Writes to the disk a second | 153 | 262 | 288 | 303 |
| MB/s to the disk | 43 | 67 | 85 | 92 |
| MB/s to validators | 9.44 | 26 | 34 | 44 |
| MB/s to clients | 1.11 | 3.99 | 4.71 | 5.95 |
| Fixed work, ms | 54 | 77 | 95 | 109 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (56%), a fault (39%), distance (4%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 56 | singapore | 61% | 591 | a robbed host (100%) | computing: precommits, and their queues (59%) | 98 | 3.76 | 3.52 | 2.61 |
| 29 | europe | 54% | 221 | a robbed host (93%) | waiting: for the proposer (40%) | 65 | 2.78 | 4.11 | 1.45 |
| 3 | us-east | 36% | 91 | a robbed host (100%) | waiting: for its book to reach the block before (50%) | 79 | 4.12 | 2.76 | 4.72 |
| 20 | us-west | 36% | 17786 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 26 | europe | 36% | 177 | a robbed host (100%) | waiting: for its book to reach the block before (60%) | 54 | 3.83 | 3.17 | 4.20 |
| 8 | us-east | 29% | 17249 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 308 | 102 | 0 | 56 | 1634 | 127 | 1053 | 1057 | 837 | 1137 | 1181 | 1288 | 1400 | 1518 |
| 311 | 105 | 0 | 26 | 1116 | -97 | 818 | 819 | 525 | 781 | 927 | 1002 | 1126 | 1250 |
| 314 | 108 | 0 | 30 | 1044 | 168 | 503 | 506 | 209 | 971 | 1280 | 673 | 785 | 909 |
| 310 | 104 | 0 | 48 | 939 | -27 | 558 | 559 | 493 | 1063 | 1247 | 753 | 861 | 982 |
| 318 | 111 | 0 | 57 | 851 | -229 | 733 | 738 | 637 | 1098 | 1181 | 890 | 1001 | 1113 |

