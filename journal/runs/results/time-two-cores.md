# Where the time went: two cores

60 validators, scale 1, seed 6404. Times are in ms.

  commit 150d5331
  settings: all default
  machines: 71; cores 2 to 8 (median 2); fixed work 42 to 90 (median 57) ms
  round trips: 2 to 231 (median 101) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 65 s

### A crossing order

17285 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 2.2 | 0.0 | 5.5 | 0.0 |
| To the validator | it is admitted | 203 | 46 | 251 | 55 |
| Waiting for a batch | it is sealed | 81 | 0.0 | 684 | 0.0 |
| Gossip | the proposer has verified it | 250 | 55 | 73 | 60 |
| Waiting for a cut | the cut of its block | 711 | 118 | 3242 | 125 |
| Match | the proposer has matched it | 524 | 7.7 | 1208 | 19 |
| Waiting for the block before | it is proposed | 91 | 0.0 | 26 | 0.0 |
| Words and proposal | a quorum has prevoted | 271 | 78 | 316 | 78 |
| Prevotes | a quorum has precommitted | 131 | 80 | 144 | 81 |
| Precommits | the client's validator has a quorum's | 0.0 | 71 | 0.0 | 72 |
| Commit | that has stored the block | 0.0 | 0.0 | 0.0 | 0.0 |
| Delivery and proof | the client holds the fill | 253 | 47 | 433 | 56 |
| **All** |  | 2517 | 501 | 6383 | 546 |

Typical is the mean of the middle tenth. The p99 is 6061. The slowest 1% lost most in: Waiting for a cut (84%), Waiting for a batch (16%), To the validator (1%). They heard from validators 62 (18%), 68 (14%), 63 (14%), and were sent in seconds 40 (55%), 27 (25%), 26 (5%).

### A block

42 blocks, of which 10 needed more than one round. They came 712 apart (p99 4465), and were proposed 536 after their cuts (p99 1700).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 54 | 148 | 341 | 771 | 1754 | 1057 |  |
| Has the cut | 60 | 88 | 109 | 153 | 382 | 159 | 75 |
| Has its book at the block before | 50 | 94 | 206 | 515 | 1143 | 1193 |  |
| Has the cut's batches | 50 | 141 | 479 | 994 | 1587 | 1360 |  |
| Has matched | 46 | 396 | 1059 | 1096 | 1679 | 2104 |  |
| Has saved the match | 46 | 434 | 1180 | 1124 | 1855 | 2373 | 84 |
| Has the block | 59 | 675 | 715 | 863 | 1188 | 1888 |  |
| Stops holding it | 57 | 689 | 753 | 850 | 1029 | 1892 |  |
| Has checked it | 57 | 689 | 756 | 869 | 1172 | 1892 |  |
| Has prevoted | 57 | 696 | 763 | 876 | 1174 | 1895 | 84 |
| Has a quorum's prevotes | 57 | 864 | 883 | 939 | 1182 | 2010 |  |
| Has precommitted | 57 | 873 | 899 | 987 | 1212 | 2023 | 162 |
| Has a quorum's precommits | 60 | 1007 | 1024 | 1078 | 1704 | 2142 |  |
| Has committed | 60 | 1019 | 1046 | 1127 | 1778 | 2160 | 237 |

### What held a validator up

The first 90% to commit a block took a mean of 1108 from its cut: 28% computing, 27% sending, 5% on disk and 40% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 89 | 8% | 0.9 | 104 |
| waiting: for its book to reach the block before | 66 | 6% | 1.0 | 103 |
| waiting: for the cut's batches | 73 | 7% | 1.0 | 78 |
| computing: the match | 232 | 21% | 1.1 | 228 |
| on disk: batches and outcomes | 29 | 3% | 1.0 | 19 |
| waiting: for the proposer | 182 | 16% | 0.8 | 168 |
| sending: the block | 93 | 8% | 0.9 | 115 |
| waiting: for the block before to commit | 0.1 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 17 | 2% | 1.0 | 24 |
| computing: the check | 7.2 | 1% | 1.0 | 9.8 |
| on disk: before the prevote | 5.0 | 0% | 0.9 | 7.7 |
| waiting: for others to prevote | 78 | 7% | 0.8 | 9.3 |
| sending: prevotes | 53 | 5% | 0.9 | 46 |
| computing: prevotes, and their queues | 36 | 3% | 0.9 | 50 |
| on disk: before the precommit | 10 | 1% | 0.9 | 8.7 |
| waiting: for others to precommit | 25 | 2% | 0.8 | 29 |
| sending: precommits | 67 | 6% | 0.9 | 68 |
| computing: precommits, and their queues | 32 | 3% | 1.0 | 41 |
| on disk: the block | 13 | 1% | 1.0 | 20 |

That last prevoter was most often validator 10 (7%), 19 (7%), 38 (7%), 6 (5%), 9 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 0.59 | 0.95 | 0.99 | 1.02 |
| Cores that the host used in programs | 0.51 | 0.87 | 0.92 | 0.96 |
| Cores that it used in the kernel | 0.53 | 0.70 | 0.73 | 0.77 |
| Cores stolen by other guests | 0.02 | 0.19 | 0.26 | 0.29 |
| Idle cores | 0.02 | 0.21 | 0.37 | 0.95 |
| % of the time that some thread waited for a core | 31 | 51 | 54 | 57 |
| % of the time that some thread waited for a disk | 0.71 | 1.90 | 2.23 | 2.46 |
| % of the time that the disk was busy | 1.48 | 3.71 | 4.15 | 4.78 |
| Writes to the disk a second | 57 | 120 | 134 | 139 |
| MB/s to the disk | 10 | 20 | 22 | 23 |
| MB/s to validators | 2.14 | 15 | 19 | 20 |
| MB/s to clients | 0.05 | 2.12 | 4.01 | 5.91 |
| Fixed work, ms | 42 | 57 | 70 | 90 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (82%), waiting for others (12%), its own computing (5%), a slower host (0%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 48 | singapore | 83% | 384 | a robbed host (100%) | computing: precommits, and their queues (40%) | 60 | 0.98 | 0.29 | 0.62 |
| 24 | europe | 45% | 579 | a robbed host (100%) | computing: precommits, and their queues (53%) | 90 | 0.89 | 0.25 | 0.89 |
| 29 | europe | 45% | 260 | a robbed host (100%) | computing: precommits, and their queues (37%) | 77 | 0.94 | 0.27 | 1.17 |
| 42 | tokyo | 43% | 219 | a robbed host (100%) | computing: precommits, and their queues (28%) | 57 | 0.98 | 0.26 | 0.08 |
| 58 | singapore | 38% | 221 | a robbed host (100%) | sending: the cut (31%) | 57 | 0.98 | 0.24 | 0.14 |
| 52 | singapore | 31% | 177 | a robbed host (100%) | waiting: for the proposer (69%) | 58 | 1.00 | 0.27 | 0.05 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 222 | 44 | 3 | 27 | 4465 | 2323 | 1511 | 1551 | 216 | 1463 | 1549 | 1882 | 2023 | 2160 |
| 210 | 31 | 1 | 22 | 3292 | 1831 | 861 | 865 | 259 | 1060 | 1183 | 1160 | 1319 | 1502 |
| 202 | 21 | 1 | 57 | 2588 | 1165 | 814 | 828 | 249 | 1214 | 1280 | 1161 | 1302 | 1457 |
| 235 | 56 | 1 | 13 | 2435 | 1225 | 695 | 699 | 277 | 1098 | 1185 | 969 | 1073 | 1227 |
| 209 | 28 | 1 | 35 | 2095 | 1006 | 536 | 538 | 210 | 1182 | 1478 | 867 | 975 | 1119 |

