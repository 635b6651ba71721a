# Where the time went

60 validators, scale 1, seed 9. Times are in ms.

  commit unknown
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 52 to 169 (median 80) ms
  round trips: 1 to 235 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 180 s

### A crossing order

149141 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.1 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 9.5 | 1.0 | 30 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 32 | 0.0 |
| Gossip | the proposer has verified it | 85 | 55 | 99 | 60 |
| Waiting for a cut | the cut of its block | 317 | 114 | 1279 | 115 |
| Match | the proposer has matched it | 114 | 1.9 | 322 | 4.1 |
| Waiting for the block before | it is proposed | 115 | 0.0 | 87 | 0.0 |
| Words and proposal | a quorum has prevoted | 108 | 78 | 122 | 77 |
| Prevotes | a quorum has precommitted | 265 | 79 | 420 | 79 |
| Precommits | the client's validator has a quorum's | 147 | 70 | 148 | 74 |
| Commit | that has stored the block | 4.4 | 0.0 | 8.0 | 0.0 |
| Delivery and proof | the client holds the fill | 6.4 | 1.0 | 9.3 | 1.0 |
| **All** |  | 1193 | 400 | 2558 | 411 |

Typical is the mean of the middle tenth. The p99 is 2399. The slowest 1% lost most in: Waiting for a cut (94%), Match (2%), Waiting for the block before (1%), To the validator (1%). They heard from validators 42 (5%), 32 (3%), 47 (3%), and were sent in seconds 24 (23%), 141 (20%), 96 (14%).

### A block

261 blocks, of which 25 needed more than one round. They came 544 apart (p99 1658), and were proposed 217 after their cuts (p99 780).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 97 | 119 | 153 | 519 | 210 |  |
| Has the cut | 60 | 52 | 76 | 109 | 119 | 95 | 75 |
| Has its book at the block before | 59 | 52 | 77 | 110 | 517 | 95 |  |
| Has the cut's batches | 59 | 70 | 93 | 128 | 748 | 115 |  |
| Has matched | 59 | 162 | 188 | 250 | 746 | 289 |  |
| Has saved the match | 59 | 175 | 202 | 270 | 776 | 330 | 77 |
| Has the block | 60 | 293 | 311 | 337 | 384 | 867 |  |
| Stops holding it | 60 | 299 | 319 | 352 | 490 | 870 |  |
| Has checked it | 60 | 299 | 320 | 353 | 506 | 870 |  |
| Has prevoted | 60 | 302 | 322 | 355 | 517 | 874 | 78 |
| Has a quorum's prevotes | 60 | 569 | 585 | 619 | 653 | 1380 |  |
| Has precommitted | 60 | 573 | 588 | 624 | 662 | 1383 | 153 |
| Has a quorum's precommits | 60 | 735 | 748 | 771 | 804 | 1535 |  |
| Has committed | 60 | 739 | 754 | 777 | 834 | 1541 | 228 |

### What held a validator up

The first 90% to commit a block took a mean of 785 from its cut: 44% computing, 28% sending, 3% on disk and 26% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 7% | 1.2 | 77 |
| waiting: for its book to reach the block before | 5.2 | 1% | 1.7 | 6.5 |
| waiting: for the cut's batches | 15 | 2% | 2.0 | 16 |
| computing: the match | 92 | 12% | 2.6 | 98 |
| on disk: batches and outcomes | 13 | 2% | 2.6 | 13 |
| waiting: for the proposer | 98 | 13% | 1.1 | 79 |
| sending: the block | 52 | 7% | 1.5 | 65 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 5.1 | 1% | 2.2 | 4.7 |
| computing: the check | 1.5 | 0% | 2.6 | 1.0 |
| on disk: before the prevote | 2.3 | 0% | 1.9 | 2.3 |
| waiting: for others to prevote | 31 | 4% | 1.1 | 11 |
| sending: prevotes | 58 | 7% | 1.1 | 57 |
| computing: prevotes, and their queues | 168 | 21% | 1.3 | 162 |
| on disk: before the precommit | 3.5 | 0% | 1.8 | 3.2 |
| waiting: for others to precommit | 47 | 6% | 1.3 | 52 |
| sending: precommits | 51 | 6% | 1.4 | 56 |
| computing: precommits, and their queues | 82 | 10% | 1.5 | 84 |
| on disk: the block | 4.3 | 1% | 2.0 | 4.4 |

That last prevoter was most often validator 34 (5%), 11 (4%), 13 (3%), 28 (3%), 5 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.09 | 1.40 | 1.71 | 2.42 |
| Cores that the host used in programs | 0.98 | 1.25 | 1.54 | 2.35 |
| Cores that it used in the kernel | 0.68 | 0.79 | 0.87 | 1.05 |
| Cores stolen by other guests | 0.01 | 0.08 | 0.59 | 1.29 |
| Idle cores | 0.36 | 1.75 | 2.04 | 2.24 |
| % of the time that some thread waited for a core | 18 | 25 | 34 | 44 |
| % of the time that some thread waited for a disk | 0.69 | 0.96 | 2.03 | 3.32 |
| % of the time that the disk was busy | 1.86 | 3.70 | 6.63 | 12 |
| Writes to the disk a second | 145 | 179 | 182 | 183 |
| MB/s to the disk | 18 | 21 | 22 | 24 |
| MB/s to validators | 3.11 | 10 | 18 | 36 |
| MB/s to clients | 0.08 | 0.20 | 0.36 | 1.01 |
| Fixed work, ms | 52 | 80 | 101 | 169 |

### Why the last were last

The last tenth to commit a block were late for: its own computing (27%), distance (20%), a robbed host (19%), waiting for others (11%), a fault (10%), more work (9%), a slower host (4%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 37 | tokyo | 59% | 57 | more work (92%) | waiting: for its book to reach the block before (38%) | 62 | 2.42 | 0.24 | 0.21 |
| 30 | europe | 46% | 63 | a robbed host (74%) | computing: the match (24%) | 82 | 2.03 | 0.58 | 0.14 |
| 18 | us-west | 37% | 67 | a robbed host (100%) | waiting: for the others' word, its floors, or the engine's queue (26%) | 169 | 1.70 | 1.29 | 0.08 |
| 38 | tokyo | 36% | 49 | a robbed host (83%) | computing: precommits, and their queues (41%) | 98 | 1.33 | 0.90 | 0.17 |
| 25 | europe | 33% | 53 | a slower host (64%) | computing: the match (28%) | 110 | 1.90 | 0.08 | 0.26 |
| 35 | europe | 28% | 50 | distance (38%) | computing: precommits, and their queues (33%) | 76 | 1.32 | 0.12 | 0.22 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 367 | 143 | 1 | 46 | 1775 | 878 | 217 | 311 | 85 | 266 | 291 | 415 | 762 | 907 |
| 206 | 45 | 1 | 2 | 1677 | 47 | 99 | 780 | 85 | 179 | 191 | 874 | 1485 | 1652 |
| 174 | 26 | 2 | 34 | 1658 | 550 | 435 | 445 | 106 | 386 | 424 | 591 | 967 | 1123 |
| 363 | 139 | 1 | 39 | 1509 | 783 | 185 | 187 | 90 | 289 | 330 | 335 | 593 | 754 |
| 288 | 97 | 1 | 25 | 1493 | 374 | 341 | 349 | 95 | 273 | 297 | 490 | 959 | 1136 |

