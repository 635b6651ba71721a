# Where the time went

60 validators, scale 1, seed 9. Times are in ms.

  commit 89cbd1494130146dde3421c0c5405ffa0c98ed82
  settings: all default
  machines: 66; cores 4 to 8 (median 4); fixed work 53 to 156 (median 76) ms
  round trips: 1 to 233 (median 103) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 20 to 180 s

### A crossing order

149148 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.6 | 0.0 | 1.4 | 0.0 |
| To the validator | it is admitted | 11 | 1.0 | 8.6 | 1.0 |
| Waiting for a batch | it is sealed | 22 | 0.0 | 21 | 0.0 |
| Gossip | the proposer has verified it | 73 | 56 | 55 | 54 |
| Waiting for a cut | the cut of its block | 336 | 114 | 2450 | 109 |
| Match | the proposer has matched it | 94 | 2.0 | 363 | 0.0 |
| Waiting for the block before | it is proposed | 39 | 0.0 | 13 | 0.0 |
| Words and proposal | a quorum has prevoted | 115 | 78 | 132 | 76 |
| Prevotes | a quorum has precommitted | 304 | 79 | 1116 | 76 |
| Precommits | the client's validator has a quorum's | 161 | 70 | 254 | 74 |
| Commit | that has stored the block | 3.9 | 0.0 | 4.5 | 0.0 |
| Delivery and proof | the client holds the fill | 9.4 | 1.0 | 18 | 1.0 |
| **All** |  | 1172 | 401 | 4437 | 391 |

Typical is the mean of the middle tenth. The p99 is 3667. The slowest 1% lost most in: Waiting for a cut (100%), Waiting for the block before (0%). They heard from validators 42 (7%), 54 (6%), 28 (4%), and were sent in seconds 20 (62%), 21 (38%), 22 (0%).

### A block

243 blocks, of which 2 needed more than one round. They came 578 apart (p99 1497), and were proposed 119 after their cuts (p99 1048).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 59 | 96 | 118 | 154 | 414 | 226 |  |
| Has the cut | 60 | 52 | 77 | 110 | 123 | 89 | 75 |
| Has its book at the block before | 59 | 53 | 77 | 113 | 305 | 108 |  |
| Has the cut's batches | 59 | 76 | 95 | 128 | 505 | 125 |  |
| Has matched | 59 | 162 | 188 | 252 | 673 | 357 |  |
| Has saved the match | 59 | 174 | 202 | 273 | 673 | 388 | 77 |
| Has the block | 60 | 196 | 212 | 240 | 280 | 1134 |  |
| Stops holding it | 60 | 210 | 227 | 250 | 362 | 1136 |  |
| Has checked it | 60 | 210 | 229 | 259 | 425 | 1136 |  |
| Has prevoted | 60 | 211 | 231 | 261 | 438 | 1138 | 78 |
| Has a quorum's prevotes | 60 | 486 | 503 | 539 | 582 | 1623 |  |
| Has precommitted | 60 | 488 | 512 | 549 | 604 | 1625 | 153 |
| Has a quorum's precommits | 60 | 667 | 693 | 724 | 751 | 1915 |  |
| Has committed | 60 | 670 | 696 | 731 | 773 | 1919 | 228 |

### What held a validator up

The first 90% to commit a block took a mean of 757 from its cut: 18% computing, 28% sending, 3% on disk and 51% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 57 | 8% | 1.2 | 76 |
| waiting: for its book to reach the block before | 5.4 | 1% | 1.6 | 6.0 |
| waiting: for the cut's batches | 16 | 2% | 2.0 | 17 |
| computing: the match | 90 | 12% | 2.6 | 98 |
| on disk: batches and outcomes | 11 | 1% | 2.6 | 11 |
| waiting: for the proposer | 32 | 4% | 1.1 | 27 |
| sending: the block | 24 | 3% | 1.6 | 27 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.8 | 1% | 2.3 | 3.1 |
| computing: the check | 3.3 | 0% | 2.5 | 1.3 |
| on disk: before the prevote | 2.2 | 0% | 2.1 | 2.2 |
| waiting: for others to prevote | 211 | 28% | 1.1 | 189 |
| sending: prevotes | 58 | 8% | 1.2 | 54 |
| computing: prevotes, and their queues | 29 | 4% | 1.2 | 27 |
| on disk: before the precommit | 4.2 | 1% | 1.6 | 4.1 |
| waiting: for others to precommit | 118 | 16% | 1.1 | 125 |
| sending: precommits | 75 | 10% | 1.5 | 77 |
| computing: precommits, and their queues | 12 | 2% | 1.7 | 12 |
| on disk: the block | 3.3 | 0% | 2.0 | 3.7 |

That last prevoter was most often validator 19 (5%), 0 (5%), 6 (4%), 11 (4%), 23 (3%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.01 | 1.40 | 1.73 | 2.48 |
| Cores that the host used in programs | 0.86 | 1.26 | 1.58 | 2.40 |
| Cores that it used in the kernel | 0.64 | 0.79 | 0.88 | 1.02 |
| Cores stolen by other guests | 0.00 | 0.09 | 0.40 | 1.63 |
| Idle cores | 0.29 | 1.73 | 2.07 | 2.46 |
| % of the time that some thread waited for a core | 17 | 25 | 35 | 49 |
| % of the time that some thread waited for a disk | 0.82 | 1.25 | 1.82 | 4.02 |
| % of the time that the disk was busy | 2.36 | 4.35 | 5.91 | 14 |
| Writes to the disk a second | 140 | 187 | 191 | 192 |
| MB/s to the disk | 23 | 27 | 29 | 29 |
| MB/s to validators | 3.18 | 9.93 | 17 | 45 |
| MB/s to clients | 0.11 | 0.19 | 0.40 | 1.22 |
| Fixed work, ms | 53 | 76 | 91 | 156 |

### Why the last were last

The last tenth to commit a block were late for: waiting for others (37%), distance (22%), a robbed host (13%), more work (11%), a fault (8%), a slower host (8%), its own computing (1%), its disk (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 37 | tokyo | 69% | 71 | more work (95%) | waiting: for the others' word, its floors, or the engine's queue (32%) | 70 | 2.48 | 0.27 | 0.25 |
| 30 | europe | 40% | 69 | a robbed host (65%) | computing: the match (28%) | 76 | 2.04 | 0.73 | 0.20 |
| 45 | tokyo | 35% | 46 | a slower host (87%) | waiting: for others to prevote (36%) | 98 | 1.50 | 0.09 | 0.31 |
| 46 | tokyo | 35% | 47 | waiting for others (85%) | waiting: for others to prevote (34%) | 76 | 1.46 | 0.19 | 0.47 |
| 18 | us-west | 33% | 90 | a robbed host (100%) | waiting: for the others' word, its floors, or the engine's queue (25%) | 156 | 1.65 | 1.63 | 0.11 |
| 34 | europe | 32% | 63 | distance (53%) | sending: the cut (34%) | 68 | 1.70 | 0.11 | 0.16 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 170 | 23 | 1 | 43 | 1949 | 49 | 364 | 376 | 99 | 380 | 415 | 508 | 1625 | 1919 |
| 354 | 138 | 0 | 25 | 1732 | 31 | 121 | 122 | 98 | 235 | 252 | 254 | 1559 | 1714 |
| 341 | 126 | 0 | 15 | 1497 | -152 | 178 | 181 | 91 | 272 | 303 | 316 | 1186 | 1668 |
| 347 | 132 | 0 | 32 | 1437 | -182 | 144 | 214 | 101 | 249 | 264 | 313 | 557 | 1652 |
| 339 | 123 | 0 | 40 | 1388 | -86 | 88 | 95 | 93 | 206 | 217 | 225 | 1223 | 1507 |

