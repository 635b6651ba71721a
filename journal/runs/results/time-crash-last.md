# Where the time went: crash, last

60 validators, scale 1, seed 32. Times are in ms.

  commit fea27ec6
  settings: all default
  machines: 71; cores 8; fixed work 52 to 151 (median 79) ms
  round trips: 1 to 246 (median 106) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 40 s

### A crossing order

38467 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.6 | 0.0 | 24 | 0.0 |
| To the validator | it is admitted | 13 | 1.0 | 86 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 39 | 0.0 |
| Gossip | the proposer has verified it | 79 | 56 | 151 | 43 |
| Waiting for a cut | the cut of its block | 160 | 114 | 419 | 117 |
| Match | the proposer has matched it | 84 | 0.8 | 201 | 1.4 |
| Waiting for the block before | it is proposed | 29 | 0.0 | 3.7 | 0.0 |
| Words and proposal | a quorum has prevoted | 128 | 78 | 121 | 79 |
| Prevotes | a quorum has precommitted | 90 | 80 | 85 | 82 |
| Precommits | the client's validator has a quorum's | 75 | 69 | 105 | 68 |
| Commit | that has stored the block | 7.6 | 0.0 | 21 | 0.0 |
| Delivery and proof | the client holds the fill | 18 | 1.0 | 61 | 1.0 |
| **All** |  | 709 | 400 | 1316 | 392 |

Typical is the mean of the middle tenth. The p99 is 1224. The slowest 1% lost most in: Waiting for a cut (76%), To the validator (8%), Precommits (7%), The lab is late (3%). They heard from validators 3 (27%), 29 (11%), 48 (5%), and were sent in seconds 36 (48%), 35 (14%), 37 (10%).

### A block

63 blocks, of which 0 needed more than one round. They came 303 apart (p99 775), and were proposed 111 after their cuts (p99 251).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 57 | 96 | 124 | 170 | 394 | 184 |  |
| Has the cut | 60 | 53 | 78 | 113 | 130 | 94 | 75 |
| Has its book at the block before | 56 | 73 | 88 | 116 | 377 | 117 |  |
| Has the cut's batches | 56 | 82 | 113 | 145 | 435 | 125 |  |
| Has matched | 55 | 149 | 189 | 268 | 619 | 258 |  |
| Has saved the match | 55 | 163 | 205 | 298 | 649 | 295 | 76 |
| Has the block | 59 | 199 | 225 | 278 | 425 | 354 |  |
| Stops holding it | 58 | 205 | 234 | 273 | 389 | 360 |  |
| Has checked it | 58 | 207 | 234 | 280 | 445 | 360 |  |
| Has prevoted | 58 | 208 | 236 | 285 | 454 | 366 | 76 |
| Has a quorum's prevotes | 59 | 310 | 321 | 343 | 477 | 448 |  |
| Has precommitted | 59 | 314 | 325 | 353 | 500 | 453 | 152 |
| Has a quorum's precommits | 60 | 400 | 412 | 428 | 581 | 538 |  |
| Has committed | 60 | 410 | 420 | 444 | 639 | 546 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 412 from its cut: 20% computing, 50% sending, 6% on disk and 23% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 59 | 14% | 2.1 | 92 |
| waiting: for its book to reach the block before | 5.4 | 1% | 3.5 | 3.9 |
| waiting: for the cut's batches | 14 | 3% | 3.0 | 13 |
| computing: the match | 71 | 17% | 4.2 | 72 |
| on disk: batches and outcomes | 12 | 3% | 4.5 | 12 |
| waiting: for the proposer | 11 | 3% | 2.0 | 3.8 |
| sending: the block | 30 | 7% | 2.3 | 40 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.5 | 1% | 3.4 | 3.7 |
| computing: the check | 1.6 | 0% | 3.9 | 0.9 |
| on disk: before the prevote | 2.6 | 1% | 3.2 | 2.2 |
| waiting: for others to prevote | 39 | 9% | 1.7 | 5.5 |
| sending: prevotes | 59 | 14% | 2.0 | 39 |
| computing: prevotes, and their queues | 5.2 | 1% | 2.7 | 4.5 |
| on disk: before the precommit | 4.7 | 1% | 2.7 | 4.2 |
| waiting: for others to precommit | 23 | 6% | 2.1 | 44 |
| sending: precommits | 60 | 15% | 2.7 | 69 |
| computing: precommits, and their queues | 5.7 | 1% | 3.0 | 7.7 |
| on disk: the block | 6.1 | 1% | 3.4 | 5.7 |

That last prevoter was most often validator 32 (8%), 8 (6%), 28 (6%), 36 (5%), 41 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.91 | 2.63 | 3.18 | 3.81 |
| Cores that the host used in programs | 1.41 | 2.05 | 2.59 | 2.99 |
| Cores that it used in the kernel | 0.83 | 1.27 | 1.42 | 1.51 |
| Cores stolen by other guests | 0.03 | 0.88 | 2.96 | 4.96 |
| Idle cores | 0.71 | 3.54 | 4.73 | 5.32 |
| % of the time that some thread waited for a core | 6.90 | 16 | 33 | 44 |
| % of the time that some thread waited for a disk | 0.62 | 1.56 | 3.34 | 5.88 |
| % of the time that the disk was busy | 4.46 | 8.83 | 18 | 31 |
| Writes to the disk a second | 185 | 280 | 310 | 316 |
| MB/s to the disk | 26 | 51 | 67 | 68 |
| MB/s to validators | 0.72 | 14 | 32 | 58 |
| MB/s to clients | 0.67 | 1.38 | 1.93 | 3.57 |
| Fixed work, ms | 52 | 79 | 101 | 151 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (86%), distance (13%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 11 | us-east | 83% | 131 | a robbed host (98%) | computing: precommits, and their queues (42%) | 108 | 2.80 | 4.96 | 0.67 |
| 14 | us-west | 65% | 101 | a robbed host (100%) | sending: the block (68%) | 151 | 3.18 | 3.90 | 0.74 |
| 29 | europe | 62% | 94 | a robbed host (82%) | sending: the block (38%) | 58 | 3.08 | 3.52 | 1.52 |
| 1 | us-east | 59% | 77 | a robbed host (95%) | sending: the block (57%) | 92 | 3.52 | 3.24 | 1.61 |
| 16 | us-west | 40% | 80 | a robbed host (100%) | computing: the match (28%) | 66 | 2.94 | 3.86 | 1.41 |
| 40 | tokyo | 40% | 72 | a robbed host (88%) | sending: the block (40%) | 71 | 3.81 | 2.59 | 1.38 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 287 | 36 | 0 | 27 | 775 | 236 | 250 | 251 | 98 | 227 | 249 | 366 | 453 | 546 |
| 255 | 26 | 0 | 58 | 437 | -50 | 195 | 198 | 109 | 198 | 213 | 314 | 410 | 499 |
| 257 | 27 | 0 | 2 | 413 | 2.4 | 86 | 88 | 113 | 221 | 235 | 236 | 322 | 417 |
| 244 | 23 | 0 | 25 | 379 | -31 | 62 | 63 | 122 | 205 | 225 | 222 | 325 | 415 |
| 256 | 26 | 0 | 6 | 372 | -44 | 145 | 148 | 83 | 200 | 227 | 271 | 341 | 425 |

## From 40 to 70 s

### A crossing order

166174 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 17 | 0.0 | 8.7 | 0.0 |
| To the validator | it is admitted | 32 | 1.5 | 711 | 1.6 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 54 | 0.0 |
| Gossip | the proposer has verified it | 101 | 56 | 104 | 48 |
| Waiting for a cut | the cut of its block | 350 | 130 | 1715 | 134 |
| Match | the proposer has matched it | 443 | 2.8 | 850 | 5.2 |
| Waiting for the block before | it is proposed | 129 | 0.0 | 64 | 0.0 |
| Words and proposal | a quorum has prevoted | 399 | 92 | 593 | 99 |
| Prevotes | a quorum has precommitted | 125 | 93 | 109 | 87 |
| Precommits | the client's validator has a quorum's | 96 | 73 | 294 | 72 |
| Commit | that has stored the block | 23 | 0.0 | 150 | 0.0 |
| Delivery and proof | the client holds the fill | 54 | 1.8 | 480 | 6.1 |
| **All** |  | 1791 | 450 | 5132 | 453 |

Typical is the mean of the middle tenth. The p99 is 4424. The slowest 1% lost most in: Waiting for a cut (66%), To the validator (17%), Delivery and proof (11%), Precommits (4%). They heard from validators 0 (15%), 1 (7%), 23 (6%), and were sent in seconds 64 (28%), 63 (27%), 62 (26%).

### A block

41 blocks, of which 1 needed more than one round. They came 662 apart (p99 1814), and were proposed 546 after their cuts (p99 1177).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 48 | 119 | 226 | 288 | 804 | 397 |  |
| Has the cut | 60 | 68 | 86 | 117 | 248 | 106 | 85 |
| Has its book at the block before | 46 | 81 | 306 | 449 | 1150 | 1188 |  |
| Has the cut's batches | 46 | 125 | 399 | 483 | 1278 | 1194 |  |
| Has matched | 46 | 446 | 842 | 997 | 1734 | 1791 |  |
| Has saved the match | 46 | 480 | 914 | 1057 | 1875 | 1820 | 87 |
| Has the block | 59 | 711 | 780 | 1193 | 3857 | 1561 |  |
| Stops holding it | 52 | 735 | 819 | 916 | 1161 | 1670 |  |
| Has checked it | 52 | 735 | 914 | 1107 | 1599 | 2010 |  |
| Has prevoted | 52 | 736 | 923 | 1121 | 1512 | 2018 | 88 |
| Has a quorum's prevotes | 52 | 988 | 1010 | 1132 | 1635 | 2133 |  |
| Has precommitted | 52 | 991 | 1017 | 1167 | 1502 | 2141 | 175 |
| Has a quorum's precommits | 60 | 1110 | 1124 | 1597 | 4647 | 2255 |  |
| Has committed | 60 | 1127 | 1150 | 1819 | 5074 | 2271 | 271 |

### What held a validator up

The first 90% to commit a block took a mean of 1235 from its cut: 29% computing, 26% sending, 6% on disk and 39% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 67 | 5% | 3.6 | 85 |
| waiting: for its book to reach the block before | 74 | 6% | 4.5 | 137 |
| waiting: for the cut's batches | 43 | 4% | 3.8 | 59 |
| computing: the match | 275 | 22% | 4.9 | 323 |
| on disk: batches and outcomes | 27 | 2% | 5.2 | 22 |
| waiting: for the proposer | 170 | 14% | 3.2 | 122 |
| sending: the block | 131 | 11% | 3.9 | 106 |
| waiting: for the block before to commit | 0.8 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 24 | 2% | 4.5 | 30 |
| computing: the check | 46 | 4% | 5.1 | 72 |
| on disk: before the prevote | 3.4 | 0% | 4.2 | 4.4 |
| waiting: for others to prevote | 141 | 11% | 3.3 | 5.0 |
| sending: prevotes | 55 | 4% | 3.6 | 34 |
| computing: prevotes, and their queues | 13 | 1% | 4.0 | 24 |
| on disk: before the precommit | 8.8 | 1% | 4.4 | 15 |
| waiting: for others to precommit | 29 | 2% | 3.5 | 45 |
| sending: precommits | 73 | 6% | 3.3 | 91 |
| computing: precommits, and their queues | 23 | 2% | 4.3 | 11 |
| on disk: the block | 30 | 2% | 4.4 | 22 |

That last prevoter was most often validator 8 (7%), 45 (7%), 2 (5%), 4 (5%), 9 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 3.11 | 3.94 | 4.70 | 5.53 |
| Cores that the host used in programs | 2.19 | 3.19 | 3.74 | 4.65 |
| Cores that it used in the kernel | 1.22 | 1.46 | 1.71 | 1.92 |
| Cores stolen by other guests | 0.03 | 0.53 | 2.63 | 3.91 |
| Idle cores | 0.50 | 2.34 | 3.54 | 3.97 |
| % of the time that some thread waited for a core | 12 | 23 | 37 | 43 |
| % of the time that some thread waited for a disk | 1.00 | 1.62 | 2.55 | 3.48 |
| % of the time that the disk was busy | 4.46 | 8.27 | 14 | 18 |
| Writes to the disk a second | 100 | 242 | 252 | 260 |
| MB/s to the disk | 28 | 62 | 67 | 71 |
| MB/s to validators | 3.91 | 38 | 57 | 70 |
| MB/s to clients | 0.04 | 1.96 | 3.92 | 7.09 |
| Fixed work, ms | 52 | 79 | 101 | 151 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (99%), its own computing (1%), a slower host (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 14 | us-west | 100% | 4109 | a robbed host (100%) | computing: precommits, and their queues (98%) | 151 | 3.50 | 3.91 | 0.04 |
| 40 | tokyo | 100% | 1755 | a robbed host (100%) | computing: precommits, and their queues (88%) | 71 | 4.66 | 2.07 | 0.49 |
| 16 | us-west | 73% | 834 | a robbed host (100%) | computing: precommits, and their queues (67%) | 66 | 3.85 | 3.22 | 0.80 |
| 1 | us-east | 56% | 865 | a robbed host (100%) | computing: precommits, and their queues (48%) | 92 | 4.64 | 2.04 | 2.65 |
| 11 | us-east | 41% | 1689 | a robbed host (100%) | computing: precommits, and their queues (82%) | 108 | 4.10 | 2.86 | 1.04 |
| 13 | us-west | 39% | 1095 | a robbed host (100%) | computing: precommits, and their queues (75%) | 96 | 4.29 | 1.86 | 1.21 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 334 | 64 | 0 | 58 | 1814 | -101 | 1081 | 1094 | 183 | 1155 | 1232 | 1696 | 1792 | 1938 |
| 337 | 68 | 1 | 2 | 1403 | 69 | 813 | 815 | 287 | 644 | 681 | 1107 | 1216 | 1351 |
| 332 | 62 | 0 | 21 | 1263 | -359 | 632 | 633 | 611 | 1271 | 1346 | 1357 | 1502 | 1653 |
| 338 | 69 | 0 | 44 | 1254 | -262 | 921 | 927 | 213 | 835 | 921 | 1283 | 1410 | 1542 |
| 323 | 56 | 0 | 48 | 1177 | 261 | 484 | 485 | 125 | 507 | 544 | 696 | 805 | 925 |

## From 70 to 100 s

### A crossing order

142403 filled and were traced, and 137 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 16 | 0.0 | 18 | 0.0 |
| To the validator | it is admitted | 99 | 27 | 8845 | 41 |
| Waiting for a batch | it is sealed | 24 | 0.0 | 892 | 0.0 |
| Gossip | the proposer has verified it | 135 | 53 | 167 | 52 |
| Waiting for a cut | the cut of its block | 648 | 146 | 1168 | 145 |
| Match | the proposer has matched it | 565 | 3.9 | 539 | 4.3 |
| Waiting for the block before | it is proposed | 358 | 0.0 | 183 | 0.0 |
| Words and proposal | a quorum has prevoted | 795 | 103 | 832 | 104 |
| Prevotes | a quorum has precommitted | 161 | 111 | 163 | 110 |
| Precommits | the client's validator has a quorum's | 110 | 69 | 149 | 69 |
| Commit | that has stored the block | 27 | 0.0 | 30 | 0.0 |
| Delivery and proof | the client holds the fill | 100 | 29 | 360 | 42 |
| **All** |  | 3038 | 541 | 13344 | 567 |

Typical is the mean of the middle tenth. The p99 is 10666. The slowest 1% lost most in: To the validator (89%), Waiting for a batch (6%), Waiting for a cut (3%), Delivery and proof (2%). They heard from validators 33 (18%), 34 (9%), 30 (8%), and were sent in seconds 83 (15%), 84 (13%), 85 (13%).

### A block

26 blocks, of which 2 needed more than one round. They came 1002 apart (p99 2682), and were proposed 824 after their cuts (p99 1397).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 39 | 115 | 7282 | 2082 | 2730 | 54098 |  |
| Has the cut | 51 | 76 | 109 | 117 | 282 | 138 | 108 |
| Has its book at the block before | 36 | 82 | 325 | 728 | 1522 | 890 |  |
| Has the cut's batches | 35 | 129 | 394 | 1419 | 2178 | 952 |  |
| Has matched | 34 | 503 | 979 | 1142 | 2435 | 1063 |  |
| Has saved the match | 34 | 537 | 1003 | 1244 | 2425 | 1098 | 112 |
| Has the block | 51 | 968 | 1151 | 1362 | 3562 | 1953 |  |
| Stops holding it | 47 | 998 | 1193 | 1257 | 1732 | 2022 |  |
| Has checked it | 47 | 1052 | 1476 | 1619 | 2535 | 3389 |  |
| Has prevoted | 47 | 1055 | 1478 | 1626 | 2343 | 3396 | 112 |
| Has a quorum's prevotes | 47 | 1568 | 1642 | 1741 | 2493 | 3515 |  |
| Has precommitted | 47 | 1574 | 1650 | 1763 | 2347 | 3521 | 220 |
| Has a quorum's precommits | 51 | 1729 | 1768 | 1956 | 5001 | 3708 |  |
| Has committed | 51 | 1738 | 1785 | 2051 | 5515 | 3723 | 328 |

### What held a validator up

The first 90% to commit a block took a mean of 1889 from its cut: 22% computing, 19% sending, 4% on disk and 55% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 72 | 4% | 3.6 | 148 |
| waiting: for its book to reach the block before | 115 | 6% | 4.0 | 202 |
| waiting: for the cut's batches | 69 | 4% | 3.9 | 67 |
| computing: the match | 282 | 15% | 5.1 | 91 |
| on disk: batches and outcomes | 27 | 1% | 4.7 | 4.2 |
| waiting: for the proposer | 364 | 19% | 3.2 | 459 |
| sending: the block | 173 | 9% | 3.8 | 327 |
| waiting: for the block before to commit | 1.0 | 0% | 4.1 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 27 | 1% | 4.4 | 42 |
| computing: the check | 78 | 4% | 4.8 | 251 |
| on disk: before the prevote | 6.0 | 0% | 4.1 | 6.7 |
| waiting: for others to prevote | 395 | 21% | 3.4 | 2.1 |
| sending: prevotes | 48 | 3% | 3.5 | 19 |
| computing: prevotes, and their queues | 22 | 1% | 3.9 | 35 |
| on disk: before the precommit | 13 | 1% | 4.1 | 23 |
| waiting: for others to precommit | 76 | 4% | 3.4 | 92 |
| sending: precommits | 69 | 4% | 3.2 | 77 |
| computing: precommits, and their queues | 26 | 1% | 3.3 | 31 |
| on disk: the block | 26 | 1% | 4.0 | 39 |

That last prevoter was most often validator 12 (23%), 6 (8%), 16 (8%), 26 (8%), 3 (4%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.41 | 3.64 | 4.39 | 4.95 |
| Cores that the host used in programs | 1.89 | 2.99 | 3.51 | 4.30 |
| Cores that it used in the kernel | 1.15 | 1.43 | 1.58 | 1.71 |
| Cores stolen by other guests | 0.03 | 0.76 | 3.09 | 3.98 |
| Idle cores | 0.53 | 2.51 | 3.83 | 4.30 |
| % of the time that some thread waited for a core | 11 | 23 | 36 | 43 |
| % of the time that some thread waited for a disk | 1.16 | 2.07 | 3.11 | 3.92 |
| % of the time that the disk was busy | 3.20 | 6.82 | 14 | 20 |
| Writes to the disk a second | 79 | 148 | 161 | 197 |
| MB/s to the disk | 25 | 58 | 64 | 84 |
| MB/s to validators | 11 | 44 | 64 | 72 |
| MB/s to clients | 0.49 | 2.98 | 4.78 | 6.01 |
| Fixed work, ms | 52 | 78 | 100 | 151 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (70%), a fault (28%), its own computing (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 14 | us-west | 73% | 2081 | a robbed host (100%) | computing: precommits, and their queues (68%) | 151 | 3.48 | 3.96 | 0.49 |
| 7 | us-east | 62% | 808 | a robbed host (100%) | computing: precommits, and their queues (50%) | 88 | 3.92 | 3.15 | 1.31 |
| 41 | tokyo | 62% | 5960 | a fault (94%) | computing: precommits, and their queues (94%) | 93 | 2.41 | 1.57 | 0.91 |
| 1 | us-east | 38% | 730 | a robbed host (100%) | computing: precommits, and their queues (40%) | 92 | 4.56 | 2.24 | 1.81 |
| 16 | us-west | 38% | 981 | a robbed host (100%) | computing: precommits, and their queues (60%) | 66 | 3.12 | 3.98 | 1.98 |
| 40 | tokyo | 38% | 676 | a robbed host (100%) | computing: the check (40%) | 71 | 3.93 | 3.09 | 1.02 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 351 | 80 | 0 | 42 | 2682 | -952 | 1295 | 1299 |  |  |  | 3396 | 3521 | 3723 |
| 352 | 84 | 1 | 22 | 2340 | 25 | 1175 | 1180 |  |  |  | 2055 | 2195 | 2419 |
| 356 | 89 | 0 | 36 | 1801 | -497 | 1168 | 1171 |  |  |  | 2046 | 2172 | 2341 |
| 349 | 78 | 0 | 19 | 1599 | -534 | 970 | 971 |  |  |  | 1851 | 1976 | 2400 |
| 354 | 87 | 0 | 56 | 1429 | -644 | 631 | 672 |  |  |  | 1827 | 1932 | 2272 |

## From 100 to 120 s

### A crossing order

45090 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 3.3 | 0.0 | 93 | 0.0 |
| To the validator | it is admitted | 57 | 41 | 1439 | 45 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 243 | 0.0 |
| Gossip | the proposer has verified it | 83 | 59 | 110 | 64 |
| Waiting for a cut | the cut of its block | 313 | 148 | 722 | 148 |
| Match | the proposer has matched it | 204 | 1.6 | 278 | 2.7 |
| Waiting for the block before | it is proposed | 113 | 0.0 | 126 | 0.0 |
| Words and proposal | a quorum has prevoted | 274 | 111 | 428 | 110 |
| Prevotes | a quorum has precommitted | 112 | 112 | 122 | 110 |
| Precommits | the client's validator has a quorum's | 86 | 67 | 132 | 77 |
| Commit | that has stored the block | 7.4 | 0.0 | 16 | 0.0 |
| Delivery and proof | the client holds the fill | 58 | 41 | 1430 | 49 |
| **All** |  | 1333 | 581 | 5142 | 605 |

Typical is the mean of the middle tenth. The p99 is 3849. The slowest 1% lost most in: Delivery and proof (55%), To the validator (31%), Waiting for a batch (6%), Waiting for a cut (6%). They heard from validators 36 (19%), 45 (9%), 44 (8%), and were sent in seconds 100 (38%), 101 (24%), 102 (11%).

### A block

37 blocks, of which 0 needed more than one round. They came 508 apart (p99 1147), and were proposed 344 after their cuts (p99 796).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 39 | 105 | 1293 | 230 | 353 | 4467 |  |
| Has the cut | 51 | 75 | 109 | 120 | 637 | 122 | 115 |
| Has its book at the block before | 39 | 75 |  | 119 | 350 |  |  |
| Has the cut's batches | 39 | 88 |  | 176 | 359 |  |  |
| Has matched | 39 | 276 |  | 451 | 669 |  |  |
| Has saved the match | 39 | 300 |  | 482 | 705 |  | 116 |
| Has the block | 49 | 448 | 527 | 637 | 4048 | 1209 |  |
| Stops holding it | 47 | 455 | 534 | 568 | 730 | 1270 |  |
| Has checked it | 47 | 455 | 586 | 654 | 901 | 1655 |  |
| Has prevoted | 47 | 457 | 590 | 657 | 907 | 1658 | 116 |
| Has a quorum's prevotes | 47 | 667 | 701 | 702 | 927 | 1781 |  |
| Has precommitted | 47 | 671 | 707 | 729 | 953 | 1802 | 232 |
| Has a quorum's precommits | 51 | 791 | 824 | 1050 | 7610 | 1922 |  |
| Has committed | 51 | 802 | 838 | 1064 | 7765 | 1976 | 347 |

### What held a validator up

The first 90% to commit a block took a mean of 873 from its cut: 23% computing, 32% sending, 5% on disk and 40% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 66 | 8% | 3.2 | 88 |
| waiting: for its book to reach the block before | 28 | 3% | 4.3 | 39 |
| waiting: for the cut's batches | 21 | 2% | 3.7 | 34 |
| computing: the match | 152 | 17% | 4.6 | 105 |
| on disk: batches and outcomes | 17 | 2% | 5.0 | 7.0 |
| waiting: for the proposer | 122 | 14% | 2.9 | 174 |
| sending: the block | 75 | 9% | 3.5 | 118 |
| waiting: for the block before to commit | 1.1 | 0% | 4.1 | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 1% | 4.1 | 13 |
| computing: the check | 21 | 2% | 4.7 | 65 |
| on disk: before the prevote | 3.5 | 0% | 3.7 | 6.2 |
| waiting: for others to prevote | 139 | 16% | 3.2 | 4.0 |
| sending: prevotes | 59 | 7% | 3.1 | 33 |
| computing: prevotes, and their queues | 10 | 1% | 3.5 | 14 |
| on disk: before the precommit | 7.2 | 1% | 3.7 | 12 |
| waiting: for others to precommit | 28 | 3% | 3.2 | 43 |
| sending: precommits | 82 | 9% | 3.2 | 105 |
| computing: precommits, and their queues | 18 | 2% | 4.0 | 14 |
| on disk: the block | 12 | 1% | 4.0 | 16 |

That last prevoter was most often validator 44 (16%), 1 (11%), 7 (8%), 37 (8%), 39 (8%).

### The machines of the 51 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 2.87 | 3.55 | 4.23 | 4.62 |
| Cores that the host used in programs | 2.16 | 2.99 | 3.53 | 4.11 |
| Cores that it used in the kernel | 1.08 | 1.30 | 1.44 | 1.95 |
| Cores stolen by other guests | 0.02 | 0.72 | 3.18 | 3.92 |
| Idle cores | 0.47 | 2.60 | 3.99 | 4.26 |
| % of the time that some thread waited for a core | 12 | 23 | 36 | 42 |
| % of the time that some thread waited for a disk | 1.26 | 1.93 | 3.30 | 3.86 |
| % of the time that the disk was busy | 4.47 | 8.94 | 15 | 20 |
| Writes to the disk a second | 85 | 242 | 257 | 285 |
| MB/s to the disk | 28 | 64 | 71 | 79 |
| MB/s to validators | 4.72 | 34 | 47 | 60 |
| MB/s to clients | 0.04 | 2.26 | 3.20 | 4.49 |
| Fixed work, ms | 52 | 78 | 100 | 151 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (61%), a fault (39%), distance (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 40 | tokyo | 100% | 1676 | a robbed host (100%) | computing: precommits, and their queues (92%) | 71 | 3.55 | 3.92 | 0.54 |
| 14 | us-west | 65% | 1442 | a robbed host (100%) | computing: precommits, and their queues (92%) | 151 | 3.82 | 3.27 | 0.57 |
| 41 | tokyo | 59% | 2365 | a fault (100%) | computing: precommits, and their queues (95%) | 93 | 4.62 | 1.87 | 0.04 |
| 16 | us-west | 49% | 980 | a robbed host (100%) | computing: precommits, and their queues (83%) | 66 | 3.45 | 3.80 | 1.02 |
| 23 | us-west | 49% | 15235 | a fault (100%) | computing: precommits, and their queues (100%) | 0.00 | 0.00 | 0.00 | 0.00 |
| 3 | us-east | 35% | 385 | a robbed host (100%) | sending: the block (54%) | 111 | 3.50 | 3.32 | 2.24 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 365 | 100 | 0 | 51 | 1147 | -779 | 428 | 796 |  |  |  | 1658 | 1802 | 1976 |
| 372 | 105 | 0 | 25 | 893 | 1.0 | 287 | 288 |  |  |  | 709 | 776 | 899 |
| 367 | 102 | 0 | 55 | 748 | -498 | 349 | 471 |  |  |  | 1015 | 1137 | 1270 |
| 366 | 101 | 0 | 57 | 734 | -605 | 328 | 599 |  |  |  | 1091 | 1254 | 1375 |
| 384 | 112 | 0 | 57 | 732 | -3.7 | 160 | 161 |  |  |  | 544 | 639 | 779 |

