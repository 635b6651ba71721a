# Where the time went: the faults, last

60 validators, scale 1, seed 6401. Times are in ms.

  commit bf6cd7c8
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 54 to 110 (median 78) ms
  round trips: 1 to 265 (median 103) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 60 s

### A crossing order

42024 filled and were traced, and 24 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 161 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 86 | 0.0 |
| Gossip | the proposer has verified it | 81 | 56 | 108 | 54 |
| Waiting for a cut | the cut of its block | 137 | 115 | 248 | 125 |
| Match | the proposer has matched it | 73 | 0.9 | 104 | 1.1 |
| Waiting for the block before | it is proposed | 18 | 0.0 | 13 | 0.0 |
| Words and proposal | a quorum has prevoted | 117 | 78 | 150 | 88 |
| Prevotes | a quorum has precommitted | 83 | 80 | 98 | 88 |
| Precommits | the client's validator has a quorum's | 74 | 70 | 173 | 69 |
| Commit | that has stored the block | 5.4 | 0.0 | 24 | 0.0 |
| Delivery and proof | the client holds the fill | 7.0 | 1.0 | 25 | 1.0 |
| **All** |  | 626 | 401 | 1192 | 428 |

Typical is the mean of the middle tenth. The p99 is 1027. The slowest 1% lost most in: To the validator (29%), Waiting for a cut (29%), Precommits (27%), Waiting for a batch (13%). They heard from validators 46 (48%), 25 (8%), 17 (6%), and were sent in seconds 59 (31%), 24 (10%), 19 (6%).

### A block

155 blocks, of which 0 needed more than one round. They came 283 apart (p99 493), and were proposed 87 after their cuts (p99 188).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 59 | 98 | 123 | 164 | 370 | 175 |  |
| Has the cut | 60 | 54 | 78 | 111 | 123 | 95 | 75 |
| Has its book at the block before | 58 | 55 | 81 | 112 | 244 | 95 |  |
| Has the cut's batches | 58 | 77 | 99 | 131 | 366 | 126 |  |
| Has matched | 58 | 137 | 166 | 216 | 471 | 263 |  |
| Has saved the match | 58 | 150 | 179 | 235 | 507 | 285 | 76 |
| Has the block | 59 | 169 | 190 | 230 | 318 | 283 |  |
| Stops holding it | 59 | 176 | 200 | 230 | 315 | 295 |  |
| Has checked it | 59 | 176 | 202 | 231 | 334 | 295 |  |
| Has prevoted | 59 | 179 | 204 | 234 | 340 | 296 | 76 |
| Has a quorum's prevotes | 60 | 270 | 283 | 297 | 377 | 365 |  |
| Has precommitted | 60 | 275 | 287 | 303 | 399 | 371 | 152 |
| Has a quorum's precommits | 60 | 358 | 371 | 383 | 433 | 455 |  |
| Has committed | 60 | 364 | 377 | 390 | 468 | 465 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 367 from its cut: 19% computing, 54% sending, 6% on disk and 21% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 15% | 1.3 | 78 |
| waiting: for its book to reach the block before | 2.6 | 1% | 2.1 | 9.0 |
| waiting: for the cut's batches | 15 | 4% | 1.9 | 17 |
| computing: the match | 60 | 16% | 2.3 | 62 |
| on disk: batches and outcomes | 12 | 3% | 2.3 | 12 |
| waiting: for the proposer | 4.2 | 1% | 1.4 | 1.6 |
| sending: the block | 21 | 6% | 1.5 | 20 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 4.2 | 1% | 2.1 | 4.3 |
| computing: the check | 0.5 | 0% |  | 0.6 |
| on disk: before the prevote | 2.2 | 1% | 1.9 | 2.8 |
| waiting: for others to prevote | 35 | 10% | 1.1 | 8.4 |
| sending: prevotes | 58 | 16% | 1.2 | 49 |
| computing: prevotes, and their queues | 5.0 | 1% | 1.5 | 5.2 |
| on disk: before the precommit | 4.2 | 1% | 1.6 | 6.2 |
| waiting: for others to precommit | 15 | 4% | 1.2 | 20 |
| sending: precommits | 61 | 17% | 1.5 | 67 |
| computing: precommits, and their queues | 4.8 | 1% | 1.9 | 7.0 |
| on disk: the block | 4.8 | 1% | 2.0 | 7.8 |

That last prevoter was most often validator 21 (6%), 53 (5%), 17 (5%), 41 (5%), 19 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.25 | 1.59 | 1.78 | 2.33 |
| Cores that the host used in programs | 1.09 | 1.35 | 1.55 | 2.12 |
| Cores that it used in the kernel | 0.77 | 0.91 | 1.04 | 1.19 |
| Cores stolen by other guests | 0.02 | 0.26 | 0.64 | 1.49 |
| Idle cores | 0.41 | 1.43 | 1.77 | 2.07 |
| % of the time that some thread waited for a core | 21 | 33 | 43 | 48 |
| % of the time that some thread waited for a disk | 0.90 | 1.56 | 2.45 | 4.02 |
| % of the time that the disk was busy | 3.52 | 5.85 | 8.55 | 13 |
| Writes to the disk a second | 205 | 249 | 256 | 261 |
| MB/s to the disk | 19 | 27 | 30 | 34 |
| MB/s to validators | 3.73 | 7.99 | 14 | 49 |
| MB/s to clients | 0.15 | 0.21 | 0.43 | 1.40 |
| Fixed work, ms | 54 | 79 | 95 | 102 |

### Why the last were last

The last tenth to commit a block were late for: distance (43%), a robbed host (30%), more work (21%), its own computing (4%), waiting for others (3%), a slower host (0%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 46 | tokyo | 59% | 92 | more work (92%) | sending: the block (61%) | 75 | 2.25 | 0.23 | 0.45 |
| 58 | singapore | 57% | 45 | a robbed host (74%) | computing: the match (21%) | 101 | 1.70 | 1.27 | 0.17 |
| 7 | us-east | 45% | 58 | a robbed host (91%) | sending: the block (26%) | 99 | 1.70 | 1.49 | 0.20 |
| 25 | europe | 41% | 45 | more work (56%) | computing: the match (25%) | 95 | 2.17 | 0.34 | 0.43 |
| 17 | us-west | 34% | 49 | more work (100%) | sending: the block (42%) | 69 | 2.33 | 0.38 | 0.24 |
| 51 | singapore | 26% | 35 | distance (59%) | sending: the cut (41%) | 73 | 2.01 | 0.21 | 0.33 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 171 | 25 | 0 | 47 | 533 | 80 | 187 | 188 | 99 | 173 | 191 | 287 | 371 | 465 |
| 159 | 21 | 0 | 38 | 493 | 40 | 186 | 188 | 89 | 164 | 186 | 296 | 378 | 459 |
| 193 | 31 | 0 | 35 | 420 | 44 | 94 | 95 | 94 | 178 | 195 | 209 | 288 | 381 |
| 239 | 44 | 0 | 38 | 392 | 56 | 73 | 73 | 79 | 155 | 174 | 183 | 255 | 341 |
| 160 | 21 | 0 | 32 | 378 | -11 | 87 | 88 | 96 | 184 | 208 | 214 | 303 | 390 |

## From 60 to 100 s

### A crossing order

37452 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.0 | 0.0 | 1.7 | 0.0 |
| To the validator | it is admitted | 9.4 | 1.0 | 24 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 41 | 0.0 |
| Gossip | the proposer has verified it | 81 | 56 | 108 | 71 |
| Waiting for a cut | the cut of its block | 226 | 145 | 673 | 147 |
| Match | the proposer has matched it | 99 | 1.4 | 162 | 2.3 |
| Waiting for the block before | it is proposed | 101 | 0.0 | 35 | 0.0 |
| Words and proposal | a quorum has prevoted | 210 | 106 | 338 | 111 |
| Prevotes | a quorum has precommitted | 141 | 111 | 159 | 112 |
| Precommits | the client's validator has a quorum's | 82 | 70 | 92 | 76 |
| Commit | that has stored the block | 5.1 | 0.0 | 7.6 | 0.0 |
| Delivery and proof | the client holds the fill | 7.3 | 1.0 | 13 | 1.0 |
| **All** |  | 985 | 490 | 1656 | 521 |

Typical is the mean of the middle tenth. The p99 is 1566. The slowest 1% lost most in: Waiting for a cut (94%), Words and proposal (4%), Waiting for the block before (1%), To the validator (1%). They heard from validators 25 (10%), 43 (10%), 55 (6%), and were sent in seconds 60 (44%), 79 (22%), 73 (14%).

### A block

85 blocks, of which 3 needed more than one round. They came 447 apart (p99 1034), and were proposed 191 after their cuts (p99 453).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 41 | 94 | 251 | 150 | 254 | 910 |  |
| Has the cut | 41 | 52 | 117 | 110 | 117 | 154 | 108 |
| Has its book at the block before | 41 | 53 | 141 | 110 | 153 | 842 |  |
| Has the cut's batches | 41 | 66 | 211 | 123 | 214 | 1023 |  |
| Has matched | 41 | 152 | 448 | 223 | 448 | 1248 |  |
| Has saved the match | 41 | 164 | 467 | 246 | 469 | 1285 | 109 |
| Has the block | 40 | 272 | 636 | 314 | 353 | 742 |  |
| Stops holding it | 41 | 275 | 372 | 320 | 372 | 727 |  |
| Has checked it | 41 | 275 | 386 | 320 | 386 | 727 |  |
| Has prevoted | 41 | 277 | 394 | 322 | 394 | 740 | 110 |
| Has a quorum's prevotes | 41 | 476 | 522 | 507 | 522 | 873 |  |
| Has precommitted | 41 | 478 | 536 | 510 | 536 | 883 | 218 |
| Has a quorum's precommits | 41 | 617 | 676 | 653 | 676 | 1023 |  |
| Has committed | 41 | 621 | 688 | 656 | 688 | 1077 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 644 from its cut: 16% computing, 41% sending, 4% on disk and 39% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 9% | 1.1 | 99 |
| waiting: for its book to reach the block before | 2.9 | 0% | 1.6 | 51 |
| waiting: for the cut's batches | 13 | 2% | 1.9 | 37 |
| computing: the match | 80 | 12% | 2.5 | 137 |
| on disk: batches and outcomes | 14 | 2% | 2.4 | 12 |
| waiting: for the proposer | 69 | 11% | 1.1 | 10 |
| sending: the block | 49 | 8% | 1.4 | 42 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.6 | 1% | 2.0 | 6.4 |
| computing: the check | 0.5 | 0% |  | 16 |
| on disk: before the prevote | 2.0 | 0% | 1.8 | 8.2 |
| waiting: for others to prevote | 122 | 19% | 1.1 | 0.0 |
| sending: prevotes | 82 | 13% | 1.3 | 28 |
| computing: prevotes, and their queues | 14 | 2% | 1.5 | 19 |
| on disk: before the precommit | 3.9 | 1% | 1.7 | 13 |
| waiting: for others to precommit | 41 | 6% | 1.4 | 82 |
| sending: precommits | 81 | 13% | 1.4 | 107 |
| computing: precommits, and their queues | 8.4 | 1% | 1.5 | 17 |
| on disk: the block | 4.4 | 1% | 1.9 | 13 |

That last prevoter was most often validator 51 (18%), 55 (14%), 58 (14%), 25 (13%), 2 (9%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.15 | 1.47 | 1.65 | 2.22 |
| Cores that the host used in programs | 1.01 | 1.23 | 1.41 | 2.02 |
| Cores that it used in the kernel | 0.67 | 0.80 | 0.87 | 1.08 |
| Cores stolen by other guests | 0.02 | 0.20 | 0.56 | 0.99 |
| Idle cores | 0.72 | 1.68 | 2.12 | 2.23 |
| % of the time that some thread waited for a core | 18 | 28 | 39 | 41 |
| % of the time that some thread waited for a disk | 0.62 | 1.09 | 1.88 | 2.98 |
| % of the time that the disk was busy | 1.88 | 4.23 | 6.72 | 10 |
| Writes to the disk a second | 178 | 191 | 204 | 211 |
| MB/s to the disk | 14 | 18 | 27 | 30 |
| MB/s to validators | 2.92 | 7.67 | 12 | 34 |
| MB/s to clients | 0.14 | 0.35 | 0.52 | 1.40 |
| Fixed work, ms | 54 | 81 | 95 | 102 |

### Why the last were last

The last tenth to commit a block were late for: distance (57%), a robbed host (22%), waiting for others (10%), more work (9%), a slower host (1%), its own computing (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 51 | singapore | 40% | 56 | more work (56%) | computing: the match (44%) | 73 | 2.22 | 0.17 | 0.45 |
| 55 | singapore | 39% | 56 | a robbed host (67%) | waiting: for its book to reach the block before (30%) | 74 | 1.61 | 0.81 | 0.33 |
| 58 | singapore | 35% | 62 | a robbed host (70%) | computing: the match (40%) | 101 | 1.63 | 0.99 | 0.29 |
| 2 | us-east | 28% | 32 | distance (75%) | computing: the match (50%) | 73 | 1.94 | 0.20 | 0.52 |
| 54 | singapore | 28% | 56 | a robbed host (50%) | waiting: for others to precommit (62%) | 95 | 1.60 | 0.56 | 0.41 |
| 25 | europe | 26% | 49 | distance (68%) | computing: the match (50%) | 95 | 2.08 | 0.26 | 0.57 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 293 | 61 | 2 | 28 | 1034 | 301 | 211 | 255 | 152 | 470 | 527 | 513 | 644 | 784 |
| 321 | 74 | 0 | 5 | 733 | -62 | 95 | 97 | 264 | 701 | 765 | 581 | 738 | 890 |
| 327 | 77 | 0 | 55 | 725 | -67 | 316 | 317 | 159 | 308 | 332 | 513 | 707 | 821 |
| 309 | 68 | 0 | 24 | 721 | -84 | 107 | 108 | 158 | 640 | 674 | 577 | 707 | 836 |
| 333 | 80 | 0 | 11 | 705 | -126 | 99 | 111 | 989 |  |  | 598 | 730 | 905 |

## From 100 to 130 s

### A crossing order

27676 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.0 | 0.0 | 1.0 | 0.0 |
| To the validator | it is admitted | 9.4 | 1.0 | 11 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 27 | 0.0 |
| Gossip | the proposer has verified it | 79 | 54 | 106 | 54 |
| Waiting for a cut | the cut of its block | 273 | 145 | 786 | 148 |
| Match | the proposer has matched it | 125 | 1.8 | 159 | 2.5 |
| Waiting for the block before | it is proposed | 156 | 0.0 | 65 | 0.0 |
| Words and proposal | a quorum has prevoted | 325 | 105 | 454 | 112 |
| Prevotes | a quorum has precommitted | 138 | 111 | 133 | 114 |
| Precommits | the client's validator has a quorum's | 87 | 69 | 99 | 62 |
| Commit | that has stored the block | 4.5 | 0.0 | 5.3 | 0.0 |
| Delivery and proof | the client holds the fill | 7.9 | 1.0 | 9.0 | 1.0 |
| **All** |  | 1228 | 487 | 1855 | 494 |

Typical is the mean of the middle tenth. The p99 is 1792. The slowest 1% lost most in: Waiting for a cut (89%), Match (10%), Gossip (0%). They heard from validators 43 (16%), 25 (10%), 54 (6%), and were sent in seconds 102 (42%), 127 (23%), 121 (12%).

### A block

52 blocks, of which 1 needed more than one round. They came 555 apart (p99 912), and were proposed 274 after their cuts (p99 706).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 22 | 89 |  | 142 | 204 |  |  |
| Has the cut | 41 | 51 | 116 | 110 | 116 | 558 | 108 |
| Has its book at the block before | 21 | 51 | 110 | 108 | 117 | 110 |  |
| Has the cut's batches | 21 | 63 | 3106 | 118 | 159 | 3106 |  |
| Has matched | 21 | 150 |  | 223 | 356 |  |  |
| Has saved the match | 21 | 162 |  | 240 | 401 |  | 109 |
| Has the block | 40 | 361 | 749 | 434 | 504 | 1004 |  |
| Stops holding it | 41 | 450 | 582 | 555 | 582 | 908 |  |
| Has checked it | 41 | 455 | 597 | 564 | 597 | 908 |  |
| Has prevoted | 41 | 456 | 601 | 566 | 601 | 909 | 110 |
| Has a quorum's prevotes | 41 | 680 | 726 | 722 | 726 | 1036 |  |
| Has precommitted | 41 | 682 | 739 | 724 | 739 | 1038 | 218 |
| Has a quorum's precommits | 41 | 811 | 866 | 858 | 866 | 1155 |  |
| Has committed | 41 | 817 | 870 | 862 | 870 | 1159 | 325 |

### What held a validator up

The first 90% to commit a block took a mean of 825 from its cut: 8% computing, 37% sending, 2% on disk and 53% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 58 | 7% | 1.1 | 60 |
| waiting: for its book to reach the block before | 2.2 | 0% | 1.1 | 0.1 |
| waiting: for the cut's batches | 6.8 | 1% | 1.8 | 3.5 |
| computing: the match | 49 | 6% | 2.6 | 12 |
| on disk: batches and outcomes | 7.6 | 1% | 2.5 | 2.3 |
| waiting: for the proposer | 176 | 21% | 1.2 | 211 |
| sending: the block | 79 | 10% | 1.3 | 134 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 62 | 7% | 1.2 | 159 |
| computing: the check | 1.4 | 0% | 2.5 | 16 |
| on disk: before the prevote | 2.0 | 0% | 1.7 | 3.9 |
| waiting: for others to prevote | 146 | 18% | 1.1 | 0.0 |
| sending: prevotes | 84 | 10% | 1.3 | 42 |
| computing: prevotes, and their queues | 7.0 | 1% | 1.4 | 7.7 |
| on disk: before the precommit | 3.7 | 0% | 1.7 | 5.5 |
| waiting: for others to precommit | 45 | 5% | 1.3 | 82 |
| sending: precommits | 82 | 10% | 1.3 | 112 |
| computing: precommits, and their queues | 8.4 | 1% | 1.4 | 14 |
| on disk: the block | 4.1 | 0% | 1.8 | 7.4 |

That last prevoter was most often validator 42 (23%), 39 (13%), 9 (10%), 34 (10%), 55 (10%).

### The machines of the 41 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 0.99 | 1.30 | 1.47 | 1.93 |
| Cores that the host used in programs | 0.87 | 1.10 | 1.35 | 1.74 |
| Cores that it used in the kernel | 0.59 | 0.80 | 0.89 | 0.95 |
| Cores stolen by other guests | 0.00 | 0.17 | 0.62 | 0.81 |
| Idle cores | 0.69 | 1.82 | 2.16 | 2.51 |
| % of the time that some thread waited for a core | 15 | 26 | 32 | 42 |
| % of the time that some thread waited for a disk | 0.30 | 0.44 | 0.67 | 0.94 |
| % of the time that the disk was busy | 1.19 | 2.41 | 3.51 | 5.41 |
| Writes to the disk a second | 74 | 83 | 94 | 98 |
| MB/s to the disk | 10 | 14 | 14 | 15 |
| MB/s to validators | 4.28 | 9.16 | 17 | 40 |
| MB/s to clients | 0.15 | 0.41 | 0.61 | 1.69 |
| Fixed work, ms | 54 | 81 | 95 | 102 |

### Why the last were last

The last tenth to commit a block were late for: a fault (58%), a robbed host (12%), waiting for others (12%), distance (10%), a slower host (6%), its own computing (3%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 42 | tokyo | 42% | 47 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (73%) | 67 | 1.40 | 0.28 | 0.37 |
| 41 | tokyo | 33% | 45 | a robbed host (82%) | waiting: for others to prevote (65%) | 54 | 1.47 | 0.44 | 0.34 |
| 25 | europe | 29% | 48 | a robbed host (60%) | computing: the match (93%) | 95 | 1.93 | 0.65 | 0.72 |
| 39 | tokyo | 29% | 46 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (73%) | 82 | 1.25 | 0.40 | 0.36 |
| 40 | tokyo | 27% | 38 | a fault (100%) | waiting: for the others' word, its floors, or the engine's queue (64%) | 64 | 1.21 | 0.14 | 0.43 |
| 44 | tokyo | 25% | 46 | waiting for others (69%) | waiting: for others to prevote (77%) | 84 | 1.32 | 0.21 | 0.47 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 390 | 107 | 0 | 44 | 912 | -69 | 242 | 244 |  |  |  | 692 | 873 | 1048 |
| 415 | 121 | 0 | 14 | 899 | -101 | 125 | 134 |  |  |  | 759 | 899 | 1041 |
| 424 | 127 | 0 | 19 | 844 | -33 | 140 | 143 |  |  |  | 644 | 793 | 927 |
| 380 | 101 | 1 | 44 | 826 | 97 | 112 | 242 |  |  |  | 516 | 649 | 776 |
| 403 | 114 | 0 | 37 | 754 | 6.7 | 154 | 155 |  |  |  | 519 | 665 | 797 |

## From 130 to 160 s

### A crossing order

27905 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 9.6 | 1.0 | 28 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 27 | 0.0 |
| Gossip | the proposer has verified it | 84 | 54 | 91 | 54 |
| Waiting for a cut | the cut of its block | 211 | 124 | 558 | 140 |
| Match | the proposer has matched it | 104 | 1.2 | 175 | 2.0 |
| Waiting for the block before | it is proposed | 42 | 0.0 | 152 | 0.0 |
| Words and proposal | a quorum has prevoted | 166 | 87 | 375 | 108 |
| Prevotes | a quorum has precommitted | 106 | 91 | 156 | 110 |
| Precommits | the client's validator has a quorum's | 81 | 68 | 89 | 66 |
| Commit | that has stored the block | 4.5 | 0.0 | 5.6 | 0.0 |
| Delivery and proof | the client holds the fill | 7.9 | 1.0 | 12 | 1.0 |
| **All** |  | 836 | 427 | 1669 | 482 |

Typical is the mean of the middle tenth. The p99 is 1579. The slowest 1% lost most in: Waiting for a cut (87%), Words and proposal (12%), To the validator (0%). They heard from validators 29 (8%), 2 (7%), 43 (7%), and were sent in seconds 133 (90%), 132 (9%), 134 (1%).

### A block

73 blocks, of which 0 needed more than one round. They came 362 apart (p99 687), and were proposed 153 after their cuts (p99 423).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 41 | 101 | 285 | 160 | 305 | 1458 |  |
| Has the cut | 60 | 55 | 80 | 113 | 157 | 120 | 85 |
| Has its book at the block before | 41 | 52 | 143 | 111 | 139 | 593 |  |
| Has the cut's batches | 41 | 64 | 235 | 125 | 227 | 787 |  |
| Has matched | 41 | 152 | 461 | 233 | 399 | 780 |  |
| Has saved the match | 41 | 165 | 480 | 254 | 446 | 824 | 86 |
| Has the block | 59 | 240 | 280 | 423 | 21874 | 6899 |  |
| Stops holding it | 53 | 246 | 291 | 330 | 416 | 771 |  |
| Has checked it | 53 | 246 | 293 | 333 | 453 | 771 |  |
| Has prevoted | 53 | 249 | 295 | 338 | 459 | 774 | 86 |
| Has a quorum's prevotes | 54 | 363 | 387 | 403 | 494 | 911 |  |
| Has precommitted | 54 | 368 | 390 | 412 | 519 | 914 | 172 |
| Has a quorum's precommits | 60 | 479 | 489 | 605 | 22109 | 1071 |  |
| Has committed | 60 | 482 | 494 | 627 | 22254 | 1074 | 252 |

### What held a validator up

The first 90% to commit a block took a mean of 793 from its cut: 42% computing, 34% sending, 3% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 61 | 8% | 1.7 | 78 |
| waiting: for its book to reach the block before | 4.8 | 1% | 2.2 | 15 |
| waiting: for the cut's batches | 10 | 1% | 1.9 | 16 |
| computing: the match | 60 | 8% | 2.4 | 68 |
| on disk: batches and outcomes | 9.5 | 1% | 2.4 | 8.4 |
| waiting: for the proposer | 49 | 6% | 2.0 | 35 |
| sending: the block | 70 | 9% | 2.2 | 75 |
| waiting: for the block before to commit | 0.2 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 12 | 2% | 2.3 | 35 |
| computing: the check | 2.3 | 0% | 2.8 | 6.9 |
| on disk: before the prevote | 2.2 | 0% | 2.1 | 2.8 |
| waiting: for others to prevote | 60 | 8% | 1.2 | 3.7 |
| sending: prevotes | 65 | 8% | 1.6 | 46 |
| computing: prevotes, and their queues | 9.4 | 1% | 1.9 | 12 |
| on disk: before the precommit | 4.7 | 1% | 2.0 | 6.8 |
| waiting: for others to precommit | 25 | 3% | 1.8 | 47 |
| sending: precommits | 76 | 10% | 1.9 | 82 |
| computing: precommits, and their queues | 264 | 33% | 2.9 | 11 |
| on disk: the block | 6.8 | 1% | 2.4 | 6.2 |

That last prevoter was most often validator 41 (8%), 9 (7%), 4 (5%), 33 (5%), 3 (4%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.12 | 1.66 | 2.88 | 2.94 |
| Cores that the host used in programs | 0.96 | 1.45 | 2.52 | 2.61 |
| Cores that it used in the kernel | 0.69 | 0.95 | 1.04 | 1.18 |
| Cores stolen by other guests | 0.00 | 0.18 | 0.63 | 0.96 |
| Idle cores | 0.17 | 1.19 | 1.83 | 2.32 |
| % of the time that some thread waited for a core | 19 | 33 | 39 | 43 |
| % of the time that some thread waited for a disk | 0.72 | 1.33 | 2.01 | 3.53 |
| % of the time that the disk was busy | 2.71 | 5.44 | 7.81 | 11 |
| Writes to the disk a second | 104 | 200 | 257 | 307 |
| MB/s to the disk | 8.21 | 22 | 28 | 43 |
| MB/s to validators | 0.11 | 15 | 27 | 58 |
| MB/s to clients | 0.00 | 0.33 | 0.48 | 1.51 |
| Fixed work, ms | 54 | 79 | 95 | 102 |

### Why the last were last

The last tenth to commit a block were late for: a fault (94%), a robbed host (4%), more work (1%), distance (1%), a slower host (0%), waiting for others (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 17 | us-west | 96% | 21884 | a fault (100%) | computing: precommits, and their queues (100%) | 69 | 2.53 | 0.68 | 0.00 |
| 46 | tokyo | 96% | 9916 | a fault (100%) | computing: precommits, and their queues (100%) | 75 | 2.80 | 0.22 | 0.00 |
| 7 | us-east | 86% | 8684 | a fault (100%) | computing: precommits, and their queues (100%) | 99 | 2.36 | 0.92 | 0.00 |
| 48 | singapore | 70% | 4909 | a fault (100%) | computing: precommits, and their queues (86%) | 89 | 2.76 | 0.31 | 0.00 |
| 26 | europe | 59% | 4443 | a fault (100%) | computing: precommits, and their queues (86%) | 63 | 2.83 | 0.21 | 0.00 |
| 23 | us-west | 38% | 4368 | a fault (100%) | computing: precommits, and their queues (79%) | 64 | 2.66 | 0.46 | 0.00 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 435 | 133 | 0 | 19 | 687 | -355 | 86 | 338 |  |  |  | 774 | 914 | 1074 |
| 429 | 130 | 0 | 54 | 675 | -26 | 131 | 131 |  |  |  | 468 | 597 | 741 |
| 496 | 157 | 0 | 58 | 659 | 176 | 134 | 135 | 195 | 399 | 413 | 291 | 389 | 487 |
| 442 | 137 | 0 | 22 | 653 | -22 | 129 | 130 | 157 | 604 | 632 | 413 | 581 | 743 |
| 436 | 133 | 0 | 1 | 643 | -352 | 199 | 361 |  |  |  | 742 | 905 | 1052 |

