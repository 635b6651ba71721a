# Where the time went in 0.3.0: stalling-liars-again

60 validators, scale 1, seed 8014. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 54 to 189 (median 82) ms
  round trips: 1 to 297 (median 102) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 180 s

### A crossing order

81138 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.5 | 0.0 | 1.5 | 0.0 |
| To the validator | it is admitted | 119 | 11 | 57 | 18 |
| Waiting for a batch | it is sealed | 25 | 0.0 | 34 | 0.0 |
| Gossip | the proposer has verified it | 69 | 55 | 75 | 74 |
| Waiting for a cut | the cut of its block | 1116 | 116 | 4913 | 123 |
| Match | the proposer has matched it | 321 | 6.4 | 709 | 13 |
| Waiting for the block before | it is proposed | 600 | 0.0 | 225 | 0.0 |
| Words and proposal | a quorum has prevoted | 159 | 77 | 132 | 85 |
| Prevotes | a quorum has precommitted | 1619 | 78 | 3866 | 85 |
| Precommits | the client's validator has a quorum's | 223 | 69 | 271 | 68 |
| Commit | that has stored the block | 9.3 | 0.0 | 42 | 0.0 |
| Delivery and proof | the client holds the fill | 28 | 12 | 86 | 20 |
| **All** |  | 4291 | 425 | 10412 | 486 |

Typical is the mean of the middle tenth. The p99 is 10097. The slowest 1% lost most in: Waiting for a cut (97%), Prevotes (2%), To the validator (0%), Delivery and proof (0%). They heard from validators 5 (6%), 13 (5%), 14 (4%), and were sent in seconds 164 (66%), 100 (13%), 106 (7%).

### A block

81 blocks, of which 13 needed more than one round. They came 1780 apart (p99 7984), and were proposed 632 after their cuts (p99 2326).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 58 | 95 | 118 | 150 | 506 | 357 |  |
| Has the cut | 60 | 61 | 80 | 115 | 397 | 112 | 75 |
| Has its book at the block before | 58 | 73 | 83 | 117 | 750 | 168 |  |
| Has the cut's batches | 58 | 99 | 123 | 179 | 786 | 245 |  |
| Has matched | 58 | 293 | 347 | 588 | 1254 | 1041 |  |
| Has saved the match | 58 | 316 | 386 | 652 | 1284 | 1147 | 83 |
| Has the block | 60 | 695 | 719 | 746 | 1177 | 2440 |  |
| Stops holding it | 60 | 703 | 723 | 777 | 1694 | 2452 |  |
| Has checked it | 60 | 705 | 747 | 818 | 1694 | 2452 |  |
| Has prevoted | 60 | 710 | 753 | 820 | 1806 | 2460 | 84 |
| Has a quorum's prevotes | 60 | 1968 | 1993 | 2034 | 2106 | 5808 |  |
| Has precommitted | 60 | 1976 | 2014 | 2041 | 2280 | 5814 | 162 |
| Has a quorum's precommits | 60 | 2215 | 2224 | 2287 | 2513 | 6109 |  |
| Has committed | 60 | 2220 | 2228 | 2290 | 2641 | 6131 | 238 |

### What held a validator up

The first 90% to commit a block took a mean of 2458 from its cut: 52% computing, 9% sending, 2% on disk and 37% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 64 | 3% | 1.3 | 80 |
| waiting: for its book to reach the block before | 35 | 1% | 1.2 | 17 |
| waiting: for the cut's batches | 40 | 2% | 2.0 | 36 |
| computing: the match | 216 | 9% | 2.6 | 245 |
| on disk: batches and outcomes | 23 | 1% | 2.4 | 22 |
| waiting: for the proposer | 464 | 19% | 1.1 | 447 |
| sending: the block | 64 | 3% | 1.6 | 81 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 9.5 | 0% | 2.0 | 6.5 |
| computing: the check | 5.6 | 0% | 2.4 | 4.6 |
| on disk: before the prevote | 3.5 | 0% | 1.8 | 3.9 |
| waiting: for others to prevote | 36 | 1% | 1.2 | 8.4 |
| sending: prevotes | 56 | 2% | 1.2 | 54 |
| computing: prevotes, and their queues | 905 | 37% | 1.2 | 929 |
| on disk: before the precommit | 5.2 | 0% | 1.6 | 4.9 |
| waiting: for others to precommit | 320 | 13% | 1.1 | 312 |
| sending: precommits | 47 | 2% | 1.2 | 46 |
| computing: precommits, and their queues | 159 | 6% | 1.1 | 157 |
| on disk: the block | 6.8 | 0% | 1.7 | 7.1 |

That last prevoter was most often validator 11 (6%), 24 (6%), 6 (5%), 23 (5%), 53 (5%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.04 | 1.29 | 1.49 | 1.71 |
| Cores that the host used in programs | 0.84 | 1.10 | 1.27 | 1.53 |
| Cores that it used in the kernel | 0.49 | 0.84 | 0.95 | 1.04 |
| Cores stolen by other guests | 0.03 | 0.29 | 0.79 | 2.35 |
| Idle cores | 0.26 | 1.64 | 2.07 | 2.24 |
| % of the time that some thread waited for a core | 20 | 28 | 36 | 53 |
| % of the time that some thread waited for a disk | 0.62 | 1.05 | 1.67 | 3.34 |
| % of the time that the disk was busy | 1.81 | 3.25 | 5.28 | 11 |
| Writes to the disk a second | 52 | 113 | 116 | 121 |
| MB/s to the disk | 9.26 | 16 | 18 | 19 |
| MB/s to validators | 6.63 | 11 | 16 | 22 |
| MB/s to clients | 0.32 | 0.53 | 0.95 | 1.23 |
| Fixed work, ms | 54 | 82 | 106 | 189 |

### Why the last were last

The last tenth to commit a block were late for: a robbed host (60%), its own computing (21%), distance (9%), a fault (6%), waiting for others (4%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 5 | us-east | 67% | 286 | a robbed host (100%) | sending: the block (33%) | 78 | 1.31 | 2.35 | 0.53 |
| 0 | us-east | 62% | 100 | a robbed host (96%) | sending: the block (18%) | 189 | 1.56 | 1.95 | 0.57 |
| 25 | europe | 38% | 77 | a robbed host (84%) | computing: prevotes, and their queues (45%) | 82 | 1.29 | 0.85 | 0.32 |
| 40 | tokyo | 26% | 89 | a robbed host (95%) | computing: prevotes, and their queues (43%) | 125 | 1.40 | 1.67 | 0.45 |
| 26 | europe | 25% | 75 | a robbed host (80%) | computing: precommits, and their queues (35%) | 98 | 1.24 | 0.41 | 0.34 |
| 1 | us-east | 23% | 77 | a robbed host (95%) | computing: the match (42%) | 79 | 1.48 | 0.71 | 0.93 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 205 | 52 | 2 | 57 | 7984 | 1874 | 603 | 1131 | 136 | 650 | 706 | 1269 | 5814 | 6131 |
| 252 | 169 | 0 | 48 | 5487 | 112 | 858 | 884 | 161 | 639 | 687 | 1018 | 5130 | 5405 |
| 223 | 105 | 1 | 35 | 5386 | 65 | 443 | 836 | 147 | 541 | 585 | 964 | 5054 | 5344 |
| 206 | 60 | 2 | 29 | 4131 | 1542 | 789 | 812 | 169 | 1041 | 1147 | 1004 | 2358 | 2597 |
| 237 | 139 | 0 | 58 | 4089 | -1484 | 573 | 1518 | 131 | 423 | 472 | 1663 | 5391 | 5578 |

