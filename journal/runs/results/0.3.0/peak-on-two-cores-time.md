# Where the time went in 0.3.0: peak-on-two-cores

60 validators, scale 1, seed 8012. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 76; cores 2 to 4 (median 2); fixed work 54 to 144 (median 80) ms
  round trips: 1 to 242 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 30 to 330 s

### A crossing order

50481 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 4.6 | 0.0 | 15 | 0.0 |
| To the validator | it is admitted | 424 | 55 | 5541 | 51 |
| Waiting for a batch | it is sealed | 116 | 0.0 | 4534 | 0.0 |
| Gossip | the proposer has verified it | 210 | 55 | 219 | 51 |
| Waiting for a cut | the cut of its block | 758 | 118 | 3305 | 118 |
| Match | the proposer has matched it | 449 | 6.1 | 542 | 8.7 |
| Waiting for the block before | it is proposed | 111 | 0.0 | 148 | 0.0 |
| Words and proposal | a quorum has prevoted | 323 | 79 | 222 | 79 |
| Prevotes | a quorum has precommitted | 149 | 80 | 149 | 80 |
| Precommits | the client's validator has a quorum's | 0.0 | 70 | 0.0 | 68 |
| Commit | that has stored the block | 0.0 | 0.0 | 0.0 | 0.0 |
| Delivery and proof | the client holds the fill | 304 | 57 | 996 | 59 |
| **All** |  | 2850 | 521 | 15671 | 515 |

Typical is the mean of the middle tenth. The p99 is 11105. The slowest 1% lost most in: To the validator (50%), Waiting for a batch (32%), Waiting for a cut (16%), Delivery and proof (2%). They heard from validators 69 (13%), 67 (13%), 68 (12%), and were sent in seconds 38 (8%), 49 (7%), 52 (6%).

### A block

344 blocks, of which 56 needed more than one round. They came 685 apart (p99 2933), and were proposed 447 after their cuts (p99 1129).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 48 | 171 | 568 | 811 | 1643 | 2407 |  |
| Has the cut | 60 | 93 | 121 | 185 | 801 | 170 | 75 |
| Has its book at the block before | 43 | 97 | 416 | 549 | 1010 | 1606 |  |
| Has the cut's batches | 43 | 139 | 907 | 998 | 1482 | 2084 |  |
| Has matched | 39 | 327 | 918 | 993 | 1533 | 2772 |  |
| Has saved the match | 39 | 351 | 943 | 1055 | 1571 | 3004 | 83 |
| Has the block | 59 | 595 | 656 | 832 | 2212 | 1318 |  |
| Stops holding it | 55 | 652 | 722 | 829 | 1027 | 1481 |  |
| Has checked it | 55 | 656 | 730 | 855 | 1079 | 1482 |  |
| Has prevoted | 55 | 658 | 736 | 863 | 1096 | 1489 | 83 |
| Has a quorum's prevotes | 55 | 847 | 878 | 938 | 1131 | 1627 |  |
| Has precommitted | 55 | 855 | 897 | 974 | 1195 | 1665 | 161 |
| Has a quorum's precommits | 60 | 1011 | 1034 | 1149 | 4028 | 1783 |  |
| Has committed | 60 | 1023 | 1053 | 1213 | 4165 | 1808 | 236 |

### What held a validator up

The first 90% to commit a block took a mean of 1037 from its cut: 21% computing, 31% sending, 5% on disk and 43% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 98 | 9% | 0.9 | 117 |
| waiting: for its book to reach the block before | 62 | 6% | 1.0 | 110 |
| waiting: for the cut's batches | 59 | 6% | 1.0 | 87 |
| computing: the match | 137 | 13% | 1.1 | 125 |
| on disk: batches and outcomes | 17 | 2% | 1.0 | 10 |
| waiting: for the proposer | 166 | 16% | 0.8 | 129 |
| sending: the block | 107 | 10% | 0.9 | 119 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 37 | 4% | 1.0 | 50 |
| computing: the check | 4.7 | 0% | 1.0 | 5.6 |
| on disk: before the prevote | 5.4 | 1% | 0.9 | 7.1 |
| waiting: for others to prevote | 88 | 8% | 0.8 | 9.8 |
| sending: prevotes | 55 | 5% | 0.9 | 45 |
| computing: prevotes, and their queues | 40 | 4% | 0.9 | 58 |
| on disk: before the precommit | 11 | 1% | 0.9 | 14 |
| waiting: for others to precommit | 29 | 3% | 0.8 | 25 |
| sending: precommits | 66 | 6% | 0.9 | 72 |
| computing: precommits, and their queues | 40 | 4% | 0.9 | 47 |
| on disk: the block | 14 | 1% | 0.9 | 17 |

That last prevoter was most often validator 1 (4%), 12 (4%), 26 (4%), 43 (4%), 36 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 0.73 | 0.91 | 0.98 | 1.00 |
| Cores that the host used in programs | 0.68 | 0.86 | 0.94 | 0.97 |
| Cores that it used in the kernel | 0.55 | 0.64 | 0.67 | 0.69 |
| Cores stolen by other guests | 0.05 | 0.24 | 0.31 | 0.66 |
| Idle cores | 0.07 | 0.25 | 0.41 | 0.70 |
| % of the time that some thread waited for a core | 38 | 51 | 55 | 61 |
| % of the time that some thread waited for a disk | 0.85 | 1.80 | 2.12 | 2.25 |
| % of the time that the disk was busy | 1.92 | 3.65 | 4.21 | 4.80 |
| Writes to the disk a second | 49 | 111 | 118 | 124 |
| MB/s to the disk | 9.22 | 14 | 15 | 15 |
| MB/s to validators | 2.22 | 11 | 19 | 26 |
| MB/s to clients | 0.03 | 1.77 | 3.25 | 6.26 |
| Fixed work, ms | 54 | 79 | 100 | 144 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (98%), its own computing (1%), waiting for others (1%), a slower host (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 0 | us-east | 94% | 1992 | a robbed host (100%) | computing: precommits, and their queues (94%) | 95 | 1.00 | 0.29 | 0.07 |
| 47 | tokyo | 78% | 817 | a robbed host (100%) | computing: precommits, and their queues (76%) | 105 | 0.99 | 0.29 | 0.03 |
| 23 | us-west | 62% | 1018 | a robbed host (100%) | computing: precommits, and their queues (75%) | 88 | 0.86 | 0.66 | 0.76 |
| 40 | tokyo | 53% | 518 | a robbed host (100%) | computing: precommits, and their queues (66%) | 82 | 0.93 | 0.28 | 0.22 |
| 22 | us-west | 45% | 813 | a robbed host (100%) | computing: precommits, and their queues (73%) | 84 | 0.99 | 0.34 | 0.62 |
| 42 | tokyo | 44% | 395 | a robbed host (100%) | computing: precommits, and their queues (51%) | 79 | 0.99 | 0.28 | 0.24 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 278 | 147 | 2 | 15 | 4356 | 3002 | 830 | 898 | 251 | 1339 | 1397 | 1055 | 1208 | 1385 |
| 205 | 83 | 2 | 4 | 3982 | 2887 | 647 | 650 | 153 | 744 | 818 | 821 | 954 | 1138 |
| 364 | 219 | 1 | 21 | 3600 | 2097 | 1036 | 1065 | 181 | 940 | 981 | 1255 | 1394 | 1560 |
| 210 | 89 | 3 | 20 | 2933 | 1912 | 598 | 608 | 154 | 727 | 811 | 777 | 912 | 1053 |
| 194 | 73 | 1 | 12 | 2718 | 1536 | 631 | 668 | 180 | 927 | 1043 | 915 | 1052 | 1212 |

