# Where the time went in 0.3.0: down-and-lagging

60 validators, scale 1, seed 8002. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 53 to 194 (median 78) ms
  round trips: 1 to 242 (median 106) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 60 s

### A crossing order

37324 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.3 | 0.0 | 1.3 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 15 | 1.0 |
| Waiting for a batch | it is sealed | 20 | 0.0 | 22 | 0.0 |
| Gossip | the proposer has verified it | 81 | 54 | 95 | 61 |
| Waiting for a cut | the cut of its block | 257 | 145 | 514 | 145 |
| Match | the proposer has matched it | 105 | 1.5 | 120 | 1.9 |
| Waiting for the block before | it is proposed | 84 | 0.0 | 446 | 0.0 |
| Words and proposal | a quorum has prevoted | 205 | 104 | 300 | 111 |
| Prevotes | a quorum has precommitted | 158 | 111 | 223 | 111 |
| Precommits | the client's validator has a quorum's | 89 | 71 | 140 | 69 |
| Commit | that has stored the block | 6.0 | 0.0 | 6.8 | 0.0 |
| Delivery and proof | the client holds the fill | 9.3 | 1.0 | 12 | 1.0 |
| **All** |  | 1027 | 488 | 1895 | 501 |

Typical is the mean of the middle tenth. The p99 is 1803. The slowest 1% lost most in: Waiting for the block before (82%), Waiting for a cut (17%), To the validator (1%). They heard from validators 41 (9%), 36 (8%), 8 (5%), and were sent in seconds 39 (69%), 40 (26%), 30 (3%).

### A block

81 blocks, of which 5 needed more than one round. They came 458 apart (p99 943), and were proposed 182 after their cuts (p99 667).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 41 | 95 | 243 | 150 | 248 | 513 |  |
| Has the cut | 41 | 53 | 118 | 109 | 118 | 345 | 108 |
| Has its book at the block before | 41 | 53 | 148 | 109 | 148 | 676 |  |
| Has the cut's batches | 41 | 68 | 220 | 123 | 220 | 796 |  |
| Has matched | 41 | 156 | 405 | 226 | 405 | 912 |  |
| Has saved the match | 41 | 167 | 437 | 252 | 437 | 1014 | 109 |
| Has the block | 40 | 256 | 750 | 300 | 353 | 1039 |  |
| Stops holding it | 41 | 259 | 357 | 303 | 357 | 899 |  |
| Has checked it | 41 | 259 | 368 | 304 | 368 | 899 |  |
| Has prevoted | 41 | 262 | 378 | 307 | 378 | 906 | 109 |
| Has a quorum's prevotes | 41 | 447 | 517 | 500 | 517 | 1044 |  |
| Has precommitted | 41 | 450 | 538 | 502 | 538 | 1193 | 217 |
| Has a quorum's precommits | 41 | 622 | 680 | 655 | 680 | 1431 |  |
| Has committed | 41 | 629 | 689 | 660 | 689 | 1451 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 677 from its cut: 17% computing, 39% sending, 4% on disk and 40% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 56 | 8% | 1.1 | 107 |
| waiting: for its book to reach the block before | 2.4 | 0% | 1.3 | 7.8 |
| waiting: for the cut's batches | 13 | 2% | 1.8 | 52 |
| computing: the match | 84 | 12% | 2.4 | 156 |
| on disk: batches and outcomes | 14 | 2% | 2.4 | 15 |
| waiting: for the proposer | 75 | 11% | 1.1 | 23 |
| sending: the block | 46 | 7% | 1.4 | 42 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.2 | 1% | 2.0 | 3.8 |
| computing: the check | 0.4 | 0% |  | 7.9 |
| on disk: before the prevote | 2.2 | 0% | 1.7 | 9.1 |
| waiting: for others to prevote | 117 | 17% | 1.1 | 0.0 |
| sending: prevotes | 83 | 12% | 1.2 | 40 |
| computing: prevotes, and their queues | 15 | 2% | 1.3 | 19 |
| on disk: before the precommit | 4.3 | 1% | 1.6 | 15 |
| waiting: for others to precommit | 60 | 9% | 1.4 | 86 |
| sending: precommits | 80 | 12% | 1.4 | 108 |
| computing: precommits, and their queues | 15 | 2% | 1.5 | 26 |
| on disk: the block | 5.1 | 1% | 1.9 | 14 |

That last prevoter was most often validator 34 (25%), 41 (20%), 53 (9%), 59 (9%), 6 (6%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.15 | 1.41 | 1.56 | 1.71 |
| Cores that the host used in programs | 0.98 | 1.16 | 1.37 | 1.55 |
| Cores that it used in the kernel | 0.72 | 0.82 | 0.93 | 1.05 |
| Cores stolen by other guests | 0.01 | 0.20 | 0.79 | 1.50 |
| Idle cores | 0.61 | 1.67 | 2.03 | 2.26 |
| % of the time that some thread waited for a core | 19 | 30 | 36 | 46 |
| % of the time that some thread waited for a disk | 0.72 | 1.08 | 2.49 | 5.05 |
| % of the time that the disk was busy | 2.94 | 4.29 | 7.67 | 15 |
| Writes to the disk a second | 176 | 190 | 194 | 197 |
| MB/s to the disk | 18 | 21 | 21 | 23 |
| MB/s to validators | 3.87 | 7.24 | 15 | 34 |
| MB/s to clients | 0.18 | 0.28 | 0.56 | 1.31 |
| Fixed work, ms | 53 | 81 | 95 | 136 |

### Why the last were last

The last tenth to commit a block were late for: distance (47%), a robbed host (36%), waiting for others (13%), its own computing (2%), a slower host (2%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 34 | europe | 51% | 65 | a robbed host (56%) | computing: the match (27%) | 80 | 1.46 | 1.50 | 0.30 |
| 41 | tokyo | 42% | 53 | a robbed host (59%) | computing: the match (53%) | 85 | 1.58 | 1.33 | 0.69 |
| 44 | tokyo | 28% | 48 | a robbed host (57%) | sending: the cut (26%) | 88 | 1.30 | 1.08 | 0.22 |
| 27 | europe | 26% | 65 | distance (52%) | sending: the cut (29%) | 78 | 1.49 | 0.61 | 0.34 |
| 47 | tokyo | 23% | 44 | a robbed host (53%) | sending: precommits (26%) | 136 | 1.52 | 0.41 | 0.27 |
| 59 | singapore | 21% | 42 | a robbed host (65%) | computing: the match (35%) | 90 | 1.56 | 0.76 | 0.26 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 207 | 39 | 0 | 26 | 943 | -477 | 103 | 478 | 526 | 603 | 611 | 859 | 1193 | 1451 |
| 242 | 58 | 0 | 6 | 933 | -101 | 81 | 111 | 138 | 751 | 857 | 747 | 929 | 1075 |
| 188 | 30 | 0 | 12 | 837 | -283 | 84 | 290 | 194 | 569 | 620 | 584 | 981 | 1137 |
| 206 | 39 | 0 | 55 | 771 | -159 | 132 | 159 | 174 | 524 | 548 | 664 | 838 | 995 |
| 200 | 36 | 0 | 44 | 737 | -35 | 102 | 104 | 205 | 488 | 511 | 507 | 673 | 818 |

## From 60 to 100 s

### A crossing order

37703 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.3 | 0.0 | 1.6 | 0.0 |
| To the validator | it is admitted | 12 | 1.1 | 39 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 25 | 0.0 |
| Gossip | the proposer has verified it | 90 | 59 | 83 | 52 |
| Waiting for a cut | the cut of its block | 418 | 149 | 1217 | 140 |
| Match | the proposer has matched it | 181 | 2.6 | 423 | 4.1 |
| Waiting for the block before | it is proposed | 172 | 0.0 | 890 | 0.0 |
| Words and proposal | a quorum has prevoted | 442 | 109 | 1326 | 108 |
| Prevotes | a quorum has precommitted | 150 | 112 | 158 | 108 |
| Precommits | the client's validator has a quorum's | 98 | 69 | 101 | 67 |
| Commit | that has stored the block | 7.5 | 0.0 | 9.1 | 0.0 |
| Delivery and proof | the client holds the fill | 11 | 1.1 | 16 | 1.0 |
| **All** |  | 1604 | 503 | 4289 | 481 |

Typical is the mean of the middle tenth. The p99 is 4131. The slowest 1% lost most in: Words and proposal (76%), Waiting for a cut (23%), To the validator (1%). They heard from validators 36 (8%), 44 (7%), 47 (6%), and were sent in seconds 79 (76%), 80 (23%), 82 (0%).

### A block

50 blocks, of which 5 needed more than one round. They came 621 apart (p99 1748), and were proposed 293 after their cuts (p99 1455).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 22 | 98 | 3138 | 151 | 212 | 3557 |  |
| Has the cut | 41 | 73 | 120 | 111 | 120 | 1105 | 108 |
| Has its book at the block before | 21 | 72 | 1384 | 101 | 125 | 2417 |  |
| Has the cut's batches | 21 | 84 | 3181 | 127 | 186 | 4947 |  |
| Has matched | 21 | 198 |  | 279 | 456 |  |  |
| Has saved the match | 21 | 216 |  | 312 | 501 |  | 111 |
| Has the block | 40 | 394 | 1006 | 501 | 678 | 2812 |  |
| Stops holding it | 41 | 557 | 714 | 640 | 714 | 2807 |  |
| Has checked it | 41 | 557 | 722 | 650 | 722 | 2807 |  |
| Has prevoted | 41 | 566 | 724 | 651 | 724 | 2809 | 112 |
| Has a quorum's prevotes | 41 | 805 | 888 | 851 | 888 | 2936 |  |
| Has precommitted | 41 | 807 | 905 | 857 | 905 | 2945 | 220 |
| Has a quorum's precommits | 41 | 989 | 1056 | 1029 | 1056 | 3086 |  |
| Has committed | 41 | 997 | 1094 | 1035 | 1094 | 3105 | 327 |

### What held a validator up

The first 90% to commit a block took a mean of 1109 from its cut: 9% computing, 27% sending, 2% on disk and 61% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 60 | 5% | 1.4 | 80 |
| waiting: for its book to reach the block before | 35 | 3% | 1.4 | 65 |
| waiting: for the cut's batches | 12 | 1% | 1.8 | 20 |
| computing: the match | 76 | 7% | 2.5 | 28 |
| on disk: batches and outcomes | 11 | 1% | 2.4 | 6.1 |
| waiting: for the proposer | 229 | 21% | 1.3 | 249 |
| sending: the block | 89 | 8% | 1.5 | 207 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 100 | 9% | 1.4 | 178 |
| computing: the check | 2.0 | 0% | 2.5 | 19 |
| on disk: before the prevote | 2.5 | 0% | 1.8 | 5.8 |
| waiting: for others to prevote | 233 | 21% | 1.3 | 0.0 |
| sending: prevotes | 76 | 7% | 1.3 | 28 |
| computing: prevotes, and their queues | 11 | 1% | 1.5 | 13 |
| on disk: before the precommit | 4.6 | 0% | 1.7 | 17 |
| waiting: for others to precommit | 66 | 6% | 1.3 | 98 |
| sending: precommits | 79 | 7% | 1.4 | 98 |
| computing: precommits, and their queues | 16 | 1% | 1.5 | 29 |
| on disk: the block | 6.3 | 1% | 1.9 | 10 |

That last prevoter was most often validator 57 (20%), 22 (14%), 36 (8%), 44 (8%), 47 (8%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.22 | 1.45 | 1.60 | 1.82 |
| Cores that the host used in programs | 1.00 | 1.19 | 1.38 | 1.53 |
| Cores that it used in the kernel | 0.74 | 0.88 | 1.03 | 1.11 |
| Cores stolen by other guests | 0.02 | 0.25 | 0.86 | 1.12 |
| Idle cores | 0.78 | 1.56 | 1.96 | 2.01 |
| % of the time that some thread waited for a core | 23 | 30 | 38 | 42 |
| % of the time that some thread waited for a disk | 0.57 | 1.02 | 1.77 | 2.09 |
| % of the time that the disk was busy | 2.20 | 3.77 | 5.54 | 7.12 |
| Writes to the disk a second | 92 | 108 | 111 | 113 |
| MB/s to the disk | 22 | 31 | 32 | 33 |
| MB/s to validators | 5.93 | 12 | 17 | 28 |
| MB/s to clients | 0.30 | 0.51 | 0.81 | 1.62 |
| Fixed work, ms | 53 | 81 | 95 | 136 |

### Why the last were last

The last tenth to commit a block were late for: a fault (58%), a robbed host (24%), distance (12%), waiting for others (6%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 47 | tokyo | 38% | 52 | a fault (100%) | sending: the block (32%) | 136 | 1.62 | 0.28 | 0.63 |
| 41 | tokyo | 30% | 62 | a robbed host (53%) | computing: the match (73%) | 85 | 1.59 | 1.12 | 1.04 |
| 34 | europe | 26% | 63 | a robbed host (92%) | computing: the match (46%) | 80 | 1.52 | 0.98 | 0.37 |
| 36 | tokyo | 24% | 52 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (42%) | 76 | 1.52 | 0.35 | 1.62 |
| 37 | tokyo | 20% | 40 | a fault (100%) | sending: the block (50%) | 79 | 1.33 | 0.02 | 0.61 |
| 44 | tokyo | 20% | 46 | a fault (100%) | sending: the block (30%) | 88 | 1.33 | 0.35 | 0.59 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 272 | 80 | 0 | 4 | 1748 | -1292 | 424 | 1288 |  |  |  | 2809 | 2945 | 3105 |
| 249 | 63 | 2 | 35 | 1652 | 426 | 301 | 302 |  |  |  | 1001 | 1103 | 1263 |
| 271 | 79 | 0 | 7 | 1578 | -985 | 200 | 987 | 4947 |  |  | 2203 | 2450 | 2626 |
| 274 | 84 | 0 | 55 | 1450 | 35 | 502 | 512 | 3181 |  |  | 1135 | 1287 | 1500 |
| 248 | 62 | 2 | 34 | 1447 | 356 | 181 | 183 |  |  |  | 840 | 986 | 1152 |

## From 100 to 140 s

### A crossing order

37686 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.0 | 0.0 |
| To the validator | it is admitted | 9.7 | 1.5 | 15 | 1.4 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 21 | 0.0 |
| Gossip | the proposer has verified it | 85 | 55 | 81 | 45 |
| Waiting for a cut | the cut of its block | 187 | 118 | 917 | 128 |
| Match | the proposer has matched it | 90 | 1.1 | 145 | 3.0 |
| Waiting for the block before | it is proposed | 24 | 0.0 | 2.7 | 0.0 |
| Words and proposal | a quorum has prevoted | 138 | 81 | 226 | 89 |
| Prevotes | a quorum has precommitted | 94 | 83 | 97 | 89 |
| Precommits | the client's validator has a quorum's | 79 | 70 | 91 | 64 |
| Commit | that has stored the block | 4.0 | 0.0 | 6.9 | 0.0 |
| Delivery and proof | the client holds the fill | 7.4 | 1.5 | 13 | 1.4 |
| **All** |  | 741 | 411 | 1619 | 421 |

Typical is the mean of the middle tenth. The p99 is 1515. The slowest 1% lost most in: Waiting for a cut (99%), To the validator (1%), Words and proposal (0%). They heard from validators 39 (6%), 1 (5%), 4 (5%), and were sent in seconds 122 (57%), 100 (37%), 123 (3%).

### A block

106 blocks, of which 2 needed more than one round. They came 324 apart (p99 914), and were proposed 116 after their cuts (p99 398).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 41 | 97 | 217 | 152 | 274 | 927 |  |
| Has the cut | 60 | 60 | 80 | 113 | 147 | 119 | 80 |
| Has its book at the block before | 41 | 54 | 120 | 112 | 142 | 708 |  |
| Has the cut's batches | 41 | 73 | 170 | 123 | 234 | 984 |  |
| Has matched | 41 | 146 | 302 | 209 | 367 | 1036 |  |
| Has saved the match | 41 | 157 | 344 | 227 | 392 | 1104 | 81 |
| Has the block | 59 | 205 | 231 | 304 | 641 | 4748 |  |
| Stops holding it | 58 | 215 | 243 | 282 | 394 | 647 |  |
| Has checked it | 58 | 216 | 243 | 289 | 424 | 647 |  |
| Has prevoted | 58 | 218 | 246 | 294 | 434 | 654 | 81 |
| Has a quorum's prevotes | 59 | 319 | 332 | 348 | 445 | 761 |  |
| Has precommitted | 59 | 322 | 337 | 358 | 477 | 767 | 167 |
| Has a quorum's precommits | 60 | 412 | 423 | 437 | 1088 | 877 |  |
| Has committed | 60 | 417 | 427 | 448 | 1109 | 898 | 252 |

### What held a validator up

The first 90% to commit a block took a mean of 556 from its cut: 31% computing, 44% sending, 4% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 60 | 11% | 1.6 | 79 |
| waiting: for its book to reach the block before | 2.5 | 0% | 2.3 | 6.4 |
| waiting: for the cut's batches | 9.8 | 2% | 1.9 | 13 |
| computing: the match | 55 | 10% | 2.4 | 42 |
| on disk: batches and outcomes | 8.7 | 2% | 2.4 | 6.3 |
| waiting: for the proposer | 26 | 5% | 2.1 | 27 |
| sending: the block | 56 | 10% | 2.2 | 67 |
| waiting: for the block before to commit | 0.2 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 11 | 2% | 2.4 | 27 |
| computing: the check | 2.1 | 0% | 2.7 | 3.8 |
| on disk: before the prevote | 2.3 | 0% | 2.0 | 3.1 |
| waiting: for others to prevote | 47 | 8% | 1.2 | 6.4 |
| sending: prevotes | 62 | 11% | 1.5 | 53 |
| computing: prevotes, and their queues | 7.0 | 1% | 1.9 | 10.0 |
| on disk: before the precommit | 4.5 | 1% | 1.9 | 7.6 |
| waiting: for others to precommit | 19 | 3% | 1.6 | 29 |
| sending: precommits | 67 | 12% | 1.8 | 67 |
| computing: precommits, and their queues | 110 | 20% | 2.9 | 9.6 |
| on disk: the block | 5.2 | 1% | 2.3 | 6.7 |

That last prevoter was most often validator 22 (7%), 45 (5%), 3 (4%), 16 (4%), 37 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.27 | 1.61 | 2.75 | 2.86 |
| Cores that the host used in programs | 1.10 | 1.43 | 2.41 | 2.60 |
| Cores that it used in the kernel | 0.78 | 0.92 | 1.03 | 1.14 |
| Cores stolen by other guests | 0.01 | 0.14 | 0.63 | 1.25 |
| Idle cores | 0.27 | 1.30 | 1.83 | 2.05 |
| % of the time that some thread waited for a core | 24 | 34 | 40 | 49 |
| % of the time that some thread waited for a disk | 0.70 | 1.23 | 1.84 | 3.24 |
| % of the time that the disk was busy | 2.46 | 4.61 | 6.92 | 12 |
| Writes to the disk a second | 185 | 198 | 275 | 304 |
| MB/s to the disk | 15 | 17 | 41 | 51 |
| MB/s to validators | 0.22 | 17 | 28 | 34 |
| MB/s to clients | 0.00 | 0.35 | 0.56 | 1.23 |
| Fixed work, ms | 53 | 80 | 102 | 194 |

### Why the last were last

The last tenth to commit a block were late for: a fault (65%), a robbed host (14%), more work (9%), distance (7%), its own computing (3%), waiting for others (2%), a slower host (1%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 54 | singapore | 74% | 179 | a fault (67%) | computing: precommits, and their queues (47%) | 194 | 2.15 | 1.08 | 0.00 |
| 58 | singapore | 64% | 1701 | a fault (71%) | computing: precommits, and their queues (57%) | 66 | 2.55 | 0.36 | 0.00 |
| 25 | europe | 56% | 227 | a fault (76%) | computing: precommits, and their queues (54%) | 63 | 2.57 | 0.36 | 0.00 |
| 5 | us-east | 55% | 782 | a fault (66%) | computing: precommits, and their queues (71%) | 73 | 2.45 | 0.75 | 0.00 |
| 49 | singapore | 48% | 223 | a fault (80%) | computing: precommits, and their queues (55%) | 81 | 2.68 | 0.17 | 0.00 |
| 46 | tokyo | 47% | 1779 | a fault (88%) | computing: precommits, and their queues (70%) | 61 | 2.46 | 0.45 | 0.00 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 350 | 123 | 1 | 17 | 1233 | 735 | 122 | 123 | 178 | 680 | 771 | 312 | 391 | 506 |
| 315 | 110 | 0 | 22 | 914 | 293 | 337 | 339 | 129 | 302 | 337 | 451 | 549 | 639 |
| 305 | 105 | 0 | 28 | 897 | 19 | 75 | 76 | 984 |  |  | 654 | 767 | 898 |
| 295 | 100 | 0 | 30 | 759 | -29 | 68 | 68 |  |  |  | 581 | 686 | 823 |
| 297 | 101 | 0 | 34 | 713 | 12 | 179 | 181 |  |  |  | 471 | 596 | 725 |

## From 140 to 160 s

### A crossing order

18536 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.2 | 0.0 |
| To the validator | it is admitted | 10 | 1.1 | 31 | 1.5 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 27 | 0.0 |
| Gossip | the proposer has verified it | 82 | 55 | 106 | 54 |
| Waiting for a cut | the cut of its block | 140 | 114 | 910 | 114 |
| Match | the proposer has matched it | 75 | 0.9 | 217 | 2.4 |
| Waiting for the block before | it is proposed | 17 | 0.0 | 5.6 | 0.0 |
| Words and proposal | a quorum has prevoted | 113 | 78 | 135 | 78 |
| Prevotes | a quorum has precommitted | 83 | 79 | 85 | 80 |
| Precommits | the client's validator has a quorum's | 74 | 69 | 90 | 75 |
| Commit | that has stored the block | 4.0 | 0.0 | 13 | 0.0 |
| Delivery and proof | the client holds the fill | 7.6 | 1.1 | 20 | 1.5 |
| **All** |  | 628 | 398 | 1642 | 406 |

Typical is the mean of the middle tenth. The p99 is 1548. The slowest 1% lost most in: Waiting for a cut (100%). They heard from validators 33 (16%), 35 (6%), 30 (5%), and were sent in seconds 142 (59%), 143 (41%).

### A block

67 blocks, of which 1 needed more than one round. They came 280 apart (p99 1171), and were proposed 87 after their cuts (p99 236).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 55 | 96 | 127 | 153 | 357 | 181 |  |
| Has the cut | 60 | 52 | 77 | 115 | 140 | 97 | 75 |
| Has its book at the block before | 54 | 53 | 82 | 115 | 184 | 119 |  |
| Has the cut's batches | 54 | 70 | 97 | 123 | 258 | 127 |  |
| Has matched | 54 | 130 | 163 | 195 | 353 | 275 |  |
| Has saved the match | 54 | 141 | 173 | 209 | 407 | 307 | 76 |
| Has the block | 59 | 164 | 183 | 228 | 355 | 364 |  |
| Stops holding it | 59 | 172 | 192 | 228 | 331 | 367 |  |
| Has checked it | 59 | 172 | 193 | 232 | 359 | 368 |  |
| Has prevoted | 59 | 174 | 195 | 239 | 365 | 372 | 76 |
| Has a quorum's prevotes | 60 | 264 | 272 | 291 | 388 | 451 |  |
| Has precommitted | 60 | 267 | 277 | 299 | 410 | 455 | 152 |
| Has a quorum's precommits | 60 | 351 | 359 | 374 | 467 | 539 |  |
| Has committed | 60 | 354 | 362 | 380 | 498 | 546 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 367 from its cut: 18% computing, 56% sending, 5% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 15% | 1.3 | 80 |
| waiting: for its book to reach the block before | 1.3 | 0% | 2.1 | 1.4 |
| waiting: for the cut's batches | 11 | 3% | 1.9 | 12 |
| computing: the match | 58 | 16% | 2.4 | 61 |
| on disk: batches and outcomes | 9.8 | 3% | 2.3 | 11 |
| waiting: for the proposer | 9.3 | 3% | 1.7 | 5.4 |
| sending: the block | 28 | 8% | 1.7 | 28 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 5.5 | 2% | 2.3 | 7.4 |
| computing: the check | 0.8 | 0% |  | 0.2 |
| on disk: before the prevote | 2.3 | 1% | 1.9 | 2.4 |
| waiting: for others to prevote | 32 | 9% | 1.1 | 5.2 |
| sending: prevotes | 59 | 16% | 1.2 | 56 |
| computing: prevotes, and their queues | 4.4 | 1% | 1.6 | 3.6 |
| on disk: before the precommit | 4.1 | 1% | 1.6 | 5.5 |
| waiting: for others to precommit | 13 | 4% | 1.2 | 17 |
| sending: precommits | 63 | 17% | 1.5 | 67 |
| computing: precommits, and their queues | 4.4 | 1% | 1.9 | 5.6 |
| on disk: the block | 3.4 | 1% | 1.9 | 4.4 |

That last prevoter was most often validator 6 (7%), 16 (6%), 32 (6%), 8 (4%), 37 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.19 | 1.55 | 2.05 | 2.74 |
| Cores that the host used in programs | 1.06 | 1.34 | 1.75 | 2.41 |
| Cores that it used in the kernel | 0.64 | 0.84 | 0.96 | 1.05 |
| Cores stolen by other guests | 0.01 | 0.19 | 0.82 | 1.76 |
| Idle cores | 0.31 | 1.43 | 2.07 | 2.26 |
| % of the time that some thread waited for a core | 18 | 32 | 42 | 54 |
| % of the time that some thread waited for a disk | 0.67 | 1.40 | 2.95 | 4.91 |
| % of the time that the disk was busy | 2.71 | 5.45 | 10 | 17 |
| Writes to the disk a second | 177 | 236 | 248 | 309 |
| MB/s to the disk | 14 | 22 | 34 | 64 |
| MB/s to validators | 0.27 | 8.97 | 18 | 27 |
| MB/s to clients | 0.00 | 0.39 | 0.61 | 1.31 |
| Fixed work, ms | 53 | 80 | 102 | 194 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (55%), distance (37%), more work (5%), waiting for others (1%), its own computing (1%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 41 | tokyo | 76% | 122 | a robbed host (98%) | sending: the block (47%) | 85 | 1.63 | 1.76 | 0.68 |
| 33 | europe | 69% | 55 | a robbed host (61%) | sending: the cut (28%) | 53 | 1.66 | 1.37 | 0.62 |
| 54 | singapore | 67% | 74 | a robbed host (89%) | sending: the block (76%) | 194 | 2.04 | 1.16 | 0.00 |
| 58 | singapore | 66% | 42 | a robbed host (80%) | sending: the block (89%) | 66 | 2.31 | 0.76 | 0.00 |
| 25 | europe | 33% | 41 | a robbed host (50%) | sending: the block (73%) | 63 | 2.40 | 0.46 | 0.00 |
| 28 | europe | 27% | 37 | distance (56%) | sending: the cut (50%) | 80 | 1.59 | 0.65 | 0.45 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 411 | 143 | 1 | 44 | 1171 | 634 | 232 | 236 | 127 | 239 | 266 | 372 | 455 | 546 |
| 412 | 144 | 0 | 24 | 430 | -76 | 195 | 204 | 124 | 275 | 307 | 337 | 425 | 515 |
| 406 | 141 | 0 | 32 | 410 | -25 | 121 | 122 | 121 | 210 | 245 | 257 | 346 | 446 |
| 405 | 141 | 0 | 44 | 371 | -126 | 217 | 218 | 124 | 184 | 195 | 333 | 423 | 510 |
| 408 | 142 | 0 | 48 | 365 | -45 | 117 | 118 | 123 | 200 | 213 | 249 | 327 | 416 |

