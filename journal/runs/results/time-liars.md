# Where the time went: stalling liars

60 validators, scale 1, seed 9. Times are in ms.

  commit 3cebe0ba
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 39 to 94 (median 59) ms
  round trips: 1 to 232 (median 105) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 90 s

### A crossing order

65228 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.4 | 0.0 | 1.1 | 0.0 |
| To the validator | it is admitted | 10 | 1.0 | 13 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 26 | 0.0 |
| Gossip | the proposer has verified it | 69 | 54 | 86 | 57 |
| Waiting for a cut | the cut of its block | 226 | 113 | 605 | 114 |
| Match | the proposer has matched it | 88 | 1.3 | 160 | 2.1 |
| Waiting for the block before | it is proposed | 60 | 0.0 | 85 | 0.0 |
| Words and proposal | a quorum has prevoted | 101 | 78 | 105 | 77 |
| Prevotes | a quorum has precommitted | 162 | 78 | 218 | 78 |
| Precommits | the client's validator has a quorum's | 123 | 69 | 149 | 72 |
| Commit | that has stored the block | 5.1 | 0.0 | 6.0 | 0.0 |
| Delivery and proof | the client holds the fill | 8.1 | 1.0 | 10.0 | 1.0 |
| **All** |  | 875 | 396 | 1464 | 402 |

Typical is the mean of the middle tenth. The p99 is 1378. The slowest 1% lost most in: Waiting for a cut (92%), Waiting for the block before (6%), Prevotes (1%), Waiting for a batch (1%). They heard from validators 42 (15%), 54 (8%), 46 (6%), and were sent in seconds 85 (34%), 80 (21%), 74 (8%).

### A block

160 blocks, of which 15 needed more than one round. They came 411 apart (p99 780), and were proposed 133 after their cuts (p99 397).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 82 | 94 | 128 | 251 | 146 |  |
| Has the cut | 60 | 52 | 76 | 109 | 117 | 102 | 75 |
| Has its book at the block before | 60 | 52 | 76 | 109 | 128 | 102 |  |
| Has the cut's batches | 60 | 61 | 84 | 120 | 204 | 109 |  |
| Has matched | 60 | 131 | 153 | 197 | 386 | 207 |  |
| Has saved the match | 60 | 143 | 168 | 218 | 419 | 229 | 76 |
| Has the block | 60 | 204 | 225 | 256 | 283 | 498 |  |
| Stops holding it | 60 | 208 | 231 | 262 | 309 | 499 |  |
| Has checked it | 60 | 208 | 231 | 265 | 339 | 500 |  |
| Has prevoted | 60 | 210 | 233 | 268 | 343 | 502 | 77 |
| Has a quorum's prevotes | 60 | 390 | 401 | 430 | 450 | 709 |  |
| Has precommitted | 60 | 392 | 406 | 434 | 461 | 711 | 152 |
| Has a quorum's precommits | 60 | 526 | 541 | 568 | 580 | 879 |  |
| Has committed | 60 | 531 | 546 | 572 | 595 | 883 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 547 from its cut: 36% computing, 39% sending, 4% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 10% | 1.1 | 78 |
| waiting: for its book to reach the block before | 1.8 | 0% | 1.4 | 0.6 |
| waiting: for the cut's batches | 9.9 | 2% | 1.7 | 11 |
| computing: the match | 66 | 12% | 2.4 | 67 |
| on disk: batches and outcomes | 12 | 2% | 2.4 | 12 |
| waiting: for the proposer | 40 | 7% | 1.0 | 28 |
| sending: the block | 42 | 8% | 1.3 | 54 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.5 | 1% | 2.0 | 3.2 |
| computing: the check | 1.3 | 0% | 2.4 | 0.5 |
| on disk: before the prevote | 2.3 | 0% | 1.7 | 2.4 |
| waiting: for others to prevote | 31 | 6% | 1.0 | 9.4 |
| sending: prevotes | 61 | 11% | 1.0 | 58 |
| computing: prevotes, and their queues | 78 | 14% | 1.1 | 65 |
| on disk: before the precommit | 3.5 | 1% | 1.5 | 3.5 |
| waiting: for others to precommit | 24 | 4% | 1.1 | 36 |
| sending: precommits | 58 | 11% | 1.3 | 72 |
| computing: precommits, and their queues | 53 | 10% | 1.4 | 58 |
| on disk: the block | 4.3 | 1% | 1.9 | 4.8 |

That last prevoter was most often validator 29 (4%), 3 (4%), 11 (4%), 1 (3%), 4 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 0.98 | 1.31 | 1.51 | 1.74 |
| Cores that the host used in programs | 0.82 | 1.08 | 1.28 | 1.53 |
| Cores that it used in the kernel | 0.70 | 0.83 | 0.95 | 1.10 |
| Cores stolen by other guests | 0.01 | 0.22 | 0.60 | 0.75 |
| Idle cores | 1.16 | 1.76 | 2.04 | 2.44 |
| % of the time that some thread waited for a core | 17 | 28 | 34 | 38 |
| % of the time that some thread waited for a disk | 0.87 | 1.25 | 1.84 | 2.72 |
| % of the time that the disk was busy | 2.57 | 4.56 | 6.42 | 8.76 |
| Writes to the disk a second | 202 | 207 | 214 | 217 |
| MB/s to the disk | 22 | 23 | 27 | 28 |
| MB/s to validators | 4.38 | 9.74 | 18 | 53 |
| MB/s to clients | 0.08 | 0.15 | 0.37 | 1.19 |
| Fixed work, ms | 39 | 59 | 69 | 94 |

### Why the last were last

The last tenth to commit a block were late for: distance (36%), a fault (23%), its own computing (16%), a robbed host (15%), waiting for others (8%), more work (1%), a slower host (1%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 35 | europe | 35% | 51 | distance (55%) | sending: the cut (36%) | 58 | 1.36 | 0.52 | 0.21 |
| 34 | europe | 29% | 54 | distance (55%) | computing: precommits, and their queues (38%) | 66 | 1.26 | 0.22 | 0.08 |
| 32 | europe | 28% | 52 | distance (59%) | computing: precommits, and their queues (48%) | 71 | 1.49 | 0.05 | 0.53 |
| 25 | europe | 26% | 55 | distance (63%) | computing: precommits, and their queues (39%) | 63 | 1.25 | 0.26 | 0.23 |
| 47 | tokyo | 25% | 44 | a robbed host (82%) | computing: precommits, and their queues (28%) | 88 | 1.48 | 0.43 | 0.10 |
| 30 | europe | 23% | 56 | distance (68%) | sending: the cut (41%) | 54 | 1.29 | 0.21 | 0.20 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 183 | 28 | 3 | 57 | 842 | 310 | 65 | 77 | 104 | 216 | 238 | 242 | 400 | 539 |
| 313 | 85 | 0 | 30 | 780 | -48 | 61 | 107 | 84 | 147 | 161 | 206 | 696 | 837 |
| 189 | 30 | 2 | 48 | 727 | 123 | 160 | 180 | 92 | 184 | 197 | 288 | 455 | 617 |
| 192 | 32 | 2 | 49 | 683 | 152 | 89 | 100 | 95 | 195 | 217 | 232 | 420 | 546 |
| 201 | 36 | 1 | 8 | 674 | -10 | 153 | 201 | 102 | 185 | 196 | 302 | 582 | 708 |

