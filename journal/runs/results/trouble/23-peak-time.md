# Where the time went

60 validators, scale 1, seed 1. Times are in ms.

  commit 89cbd1494130146dde3421c0c5405ffa0c98ed82
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 52 to 241 (median 79) ms
  round trips: 1 to 238 (median 100) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 15 to 75 s

### A crossing order

55977 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.6 | 0.0 | 1.7 | 0.0 |
| To the validator | it is admitted | 9.6 | 1.0 | 48 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 40 | 0.0 |
| Gossip | the proposer has verified it | 73 | 56 | 106 | 65 |
| Waiting for a cut | the cut of its block | 129 | 114 | 260 | 114 |
| Match | the proposer has matched it | 52 | 0.8 | 64 | 0.9 |
| Waiting for the block before | it is proposed | 7.7 | 0.0 | 4.8 | 0.0 |
| Words and proposal | a quorum has prevoted | 106 | 78 | 108 | 79 |
| Prevotes | a quorum has precommitted | 78 | 79 | 81 | 80 |
| Precommits | the client's validator has a quorum's | 74 | 70 | 118 | 74 |
| Commit | that has stored the block | 3.4 | 0.0 | 14 | 0.0 |
| Delivery and proof | the client holds the fill | 6.7 | 1.0 | 23 | 1.0 |
| **All** |  | 562 | 399 | 869 | 415 |

Typical is the mean of the middle tenth. The p99 is 801. The slowest 1% lost most in: Waiting for a cut (66%), Precommits (13%), To the validator (10%), Gossip (5%). They heard from validators 12 (25%), 49 (14%), 26 (9%), and were sent in seconds 69 (15%), 24 (10%), 23 (7%).

### A block

219 blocks, of which 0 needed more than one round. They came 273 apart (p99 358), and were proposed 59 after their cuts (p99 97).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 91 | 113 | 145 | 327 | 142 |  |
| Has the cut | 60 | 52 | 76 | 109 | 126 | 89 | 75 |
| Has its book at the block before | 60 | 52 | 77 | 109 | 228 | 90 |  |
| Has the cut's batches | 60 | 66 | 90 | 123 | 334 | 126 |  |
| Has matched | 59 | 119 | 144 | 182 | 409 | 175 |  |
| Has saved the match | 59 | 126 | 152 | 195 | 436 | 183 | 76 |
| Has the block | 59 | 136 | 155 | 190 | 296 | 203 |  |
| Stops holding it | 59 | 140 | 162 | 189 | 270 | 206 |  |
| Has checked it | 59 | 140 | 162 | 189 | 285 | 206 |  |
| Has prevoted | 59 | 142 | 164 | 192 | 295 | 210 | 76 |
| Has a quorum's prevotes | 60 | 229 | 238 | 260 | 341 | 296 |  |
| Has precommitted | 60 | 233 | 241 | 264 | 352 | 298 | 152 |
| Has a quorum's precommits | 60 | 313 | 322 | 343 | 402 | 374 |  |
| Has committed | 60 | 316 | 326 | 345 | 424 | 376 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 318 from its cut: 17% computing, 59% sending, 5% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 55 | 17% | 1.3 | 76 |
| waiting: for its book to reach the block before | 1.3 | 0% | 2.1 | 2.7 |
| waiting: for the cut's batches | 13 | 4% | 1.9 | 16 |
| computing: the match | 46 | 15% | 2.5 | 51 |
| on disk: batches and outcomes | 6.9 | 2% | 2.4 | 6.9 |
| waiting: for the proposer | 1.2 | 0% | 1.6 | 0.0 |
| sending: the block | 11 | 3% | 1.4 | 8.4 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 2.6 | 1% | 2.2 | 2.7 |
| computing: the check | 0.3 | 0% |  | 0.1 |
| on disk: before the prevote | 1.8 | 1% | 2.0 | 1.9 |
| waiting: for others to prevote | 32 | 10% | 1.1 | 6.9 |
| sending: prevotes | 59 | 19% | 1.1 | 53 |
| computing: prevotes, and their queues | 3.5 | 1% | 1.4 | 2.8 |
| on disk: before the precommit | 3.2 | 1% | 1.6 | 3.9 |
| waiting: for others to precommit | 13 | 4% | 1.1 | 16 |
| sending: precommits | 62 | 20% | 1.3 | 69 |
| computing: precommits, and their queues | 2.8 | 1% | 1.8 | 4.4 |
| on disk: the block | 2.7 | 1% | 1.9 | 3.8 |

That last prevoter was most often validator 12 (5%), 34 (5%), 21 (4%), 9 (4%), 42 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.03 | 1.48 | 1.87 | 2.05 |
| Cores that the host used in programs | 0.92 | 1.34 | 1.73 | 1.94 |
| Cores that it used in the kernel | 0.63 | 0.79 | 0.87 | 1.16 |
| Cores stolen by other guests | 0.00 | 0.08 | 0.49 | 1.15 |
| Idle cores | 0.50 | 1.72 | 2.04 | 2.43 |
| % of the time that some thread waited for a core | 17 | 28 | 37 | 48 |
| % of the time that some thread waited for a disk | 0.83 | 1.54 | 2.69 | 4.38 |
| % of the time that the disk was busy | 3.29 | 5.45 | 8.82 | 14 |
| Writes to the disk a second | 222 | 268 | 275 | 279 |
| MB/s to the disk | 27 | 33 | 38 | 39 |
| MB/s to validators | 2.67 | 7.44 | 16 | 49 |
| MB/s to clients | 0.12 | 0.20 | 0.42 | 1.38 |
| Fixed work, ms | 52 | 79 | 93 | 241 |

### Why the last were last

The last tenth to commit a block were late for: distance (48%), a robbed host (23%), more work (10%), a slower host (10%), its own computing (5%), waiting for others (3%), its disk (0%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 49 | singapore | 70% | 104 | a slower host (87%) | computing: precommits, and their queues (34%) | 241 | 2.05 | 0.35 | 0.15 |
| 26 | europe | 66% | 56 | a robbed host (67%) | waiting: for the cut's batches (26%) | 129 | 1.87 | 1.15 | 0.15 |
| 29 | europe | 41% | 45 | more work (64%) | sending: the block (21%) | 80 | 2.04 | 0.18 | 0.12 |
| 10 | us-east | 39% | 86 | a robbed host (95%) | sending: the block (32%) | 84 | 1.56 | 0.81 | 0.13 |
| 48 | singapore | 35% | 30 | distance (71%) | sending: the cut (71%) | 85 | 1.83 | 0.41 | 0.34 |
| 30 | europe | 34% | 46 | distance (51%) | sending: the cut (51%) | 80 | 1.57 | 0.80 | 0.12 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 345 | 69 | 0 | 55 | 383 | -14 | 136 | 136 | 116 | 175 | 183 | 237 | 331 | 412 |
| 179 | 24 | 0 | 8 | 382 | 62 | 72 | 72 | 86 | 144 | 151 | 160 | 241 | 322 |
| 178 | 24 | 0 | 51 | 358 | -41 | 32 | 55 | 156 | 202 | 209 | 213 | 315 | 413 |
| 343 | 69 | 0 | 43 | 330 | 11 | 59 | 59 | 85 | 153 | 162 | 172 | 246 | 325 |
| 307 | 59 | 0 | 24 | 320 | -20 | 53 | 54 | 120 | 163 | 172 | 181 | 261 | 348 |

