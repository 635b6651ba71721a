# Where the time went in 0.3.0: peak

60 validators, scale 1, seed 8003. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 71; cores 4 to 8 (median 4); fixed work 53 to 111 (median 73) ms
  round trips: 1 to 241 (median 99) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 30 to 330 s

### A crossing order

281109 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.4 | 0.0 | 186 | 0.0 |
| To the validator | it is admitted | 9.8 | 1.0 | 66 | 1.0 |
| Waiting for a batch | it is sealed | 21 | 0.0 | 41 | 0.0 |
| Gossip | the proposer has verified it | 77 | 56 | 108 | 60 |
| Waiting for a cut | the cut of its block | 130 | 114 | 323 | 117 |
| Match | the proposer has matched it | 63 | 0.8 | 98 | 1.2 |
| Waiting for the block before | it is proposed | 13 | 0.0 | 16 | 0.0 |
| Words and proposal | a quorum has prevoted | 104 | 78 | 121 | 79 |
| Prevotes | a quorum has precommitted | 81 | 79 | 86 | 82 |
| Precommits | the client's validator has a quorum's | 76 | 71 | 161 | 75 |
| Commit | that has stored the block | 3.6 | 0.0 | 25 | 0.0 |
| Delivery and proof | the client holds the fill | 8.1 | 1.0 | 167 | 1.0 |
| **All** |  | 588 | 400 | 1398 | 417 |

Typical is the mean of the middle tenth. The p99 is 978. The slowest 1% lost most in: Waiting for a cut (39%), Precommits (16%), The lab is late (15%), Delivery and proof (13%). They heard from validators 53 (22%), 20 (6%), 46 (6%), and were sent in seconds 288 (27%), 264 (7%), 265 (6%).

### A block

1098 blocks, of which 1 needed more than one round. They came 270 apart (p99 377), and were proposed 74 after their cuts (p99 161).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 60 | 92 | 115 | 150 | 268 | 151 |  |
| Has the cut | 60 | 52 | 76 | 109 | 120 | 90 | 75 |
| Has its book at the block before | 59 | 52 | 77 | 110 | 150 | 101 |  |
| Has the cut's batches | 59 | 66 | 89 | 122 | 244 | 121 |  |
| Has matched | 59 | 125 | 149 | 183 | 349 | 200 |  |
| Has saved the match | 59 | 134 | 158 | 195 | 376 | 210 | 76 |
| Has the block | 59 | 149 | 169 | 202 | 305 | 271 |  |
| Stops holding it | 59 | 153 | 175 | 203 | 269 | 275 |  |
| Has checked it | 59 | 154 | 175 | 204 | 279 | 275 |  |
| Has prevoted | 59 | 156 | 177 | 206 | 286 | 277 | 76 |
| Has a quorum's prevotes | 60 | 245 | 254 | 276 | 351 | 365 |  |
| Has precommitted | 60 | 248 | 258 | 280 | 363 | 372 | 152 |
| Has a quorum's precommits | 60 | 329 | 338 | 358 | 418 | 457 |  |
| Has committed | 60 | 332 | 341 | 362 | 446 | 462 | 227 |

### What held a validator up

The first 90% to commit a block took a mean of 339 from its cut: 18% computing, 57% sending, 5% on disk and 19% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 54 | 16% | 1.2 | 76 |
| waiting: for its book to reach the block before | 1.2 | 0% | 1.9 | 2.1 |
| waiting: for the cut's batches | 12 | 4% | 1.8 | 14 |
| computing: the match | 54 | 16% | 2.4 | 57 |
| on disk: batches and outcomes | 9.3 | 3% | 2.3 | 10.0 |
| waiting: for the proposer | 3.2 | 1% | 1.4 | 0.4 |
| sending: the block | 18 | 5% | 1.4 | 16 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 3.6 | 1% | 2.1 | 4.0 |
| computing: the check | 0.3 | 0% |  | 0.2 |
| on disk: before the prevote | 2.0 | 1% | 1.9 | 2.3 |
| waiting: for others to prevote | 33 | 10% | 1.0 | 10 |
| sending: prevotes | 60 | 18% | 1.1 | 54 |
| computing: prevotes, and their queues | 3.1 | 1% | 1.5 | 2.8 |
| on disk: before the precommit | 3.5 | 1% | 1.5 | 4.2 |
| waiting: for others to precommit | 13 | 4% | 1.1 | 14 |
| sending: precommits | 62 | 18% | 1.4 | 68 |
| computing: precommits, and their queues | 3.8 | 1% | 1.8 | 3.8 |
| on disk: the block | 3.0 | 1% | 1.9 | 3.8 |

That last prevoter was most often validator 17 (3%), 57 (3%), 36 (2%), 45 (2%), 59 (2%).

### The machines of the 60 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.21 | 1.48 | 1.66 | 1.84 |
| Cores that the host used in programs | 1.08 | 1.29 | 1.48 | 1.60 |
| Cores that it used in the kernel | 0.67 | 0.82 | 0.91 | 0.99 |
| Cores stolen by other guests | 0.01 | 0.24 | 0.55 | 0.75 |
| Idle cores | 0.91 | 1.60 | 1.84 | 2.00 |
| % of the time that some thread waited for a core | 22 | 30 | 35 | 42 |
| % of the time that some thread waited for a disk | 0.80 | 1.56 | 2.19 | 2.59 |
| % of the time that the disk was busy | 2.97 | 5.21 | 6.97 | 8.10 |
| Writes to the disk a second | 198 | 238 | 241 | 242 |
| MB/s to the disk | 19 | 20 | 21 | 25 |
| MB/s to validators | 1.39 | 7.15 | 17 | 49 |
| MB/s to clients | 0.01 | 0.37 | 0.57 | 1.64 |
| Fixed work, ms | 53 | 75 | 92 | 111 |

### Why the last were last

The last tenth to commit a block were late for: distance (54%), a robbed host (22%), its own computing (12%), waiting for others (10%), its disk (1%), a slower host (1%).

| Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients |
|---|---|---|---|---|---|---|---|---|---|
| 53 | singapore | 38% | 35 | distance (64%) | sending: the cut (64%) | 92 | 1.84 | 0.47 | 1.64 |
| 25 | europe | 35% | 60 | a robbed host (71%) | sending: the cut (25%) | 59 | 1.53 | 0.75 | 0.25 |
| 29 | europe | 26% | 45 | a robbed host (53%) | sending: the cut (43%) | 94 | 1.65 | 0.60 | 0.43 |
| 50 | singapore | 26% | 36 | distance (62%) | sending: the cut (67%) | 53 | 1.31 | 0.64 | 0.01 |
| 34 | europe | 24% | 45 | distance (52%) | sending: the cut (48%) | 73 | 1.46 | 0.55 | 0.27 |
| 54 | singapore | 22% | 34 | distance (69%) | sending: the cut (71%) | 91 | 1.59 | 0.41 | 0.34 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1149 | 289 | 1 | 9 | 965 | 561 | 126 | 127 | 82 | 191 | 202 | 248 | 329 | 416 |
| 1068 | 265 | 0 | 30 | 550 | 44 | 207 | 208 | 114 | 219 | 234 | 345 | 433 | 525 |
| 681 | 160 | 0 | 5 | 470 | -83 | 230 | 231 | 98 | 162 | 170 | 397 | 477 | 565 |
| 870 | 211 | 0 | 43 | 448 | 56 | 124 | 125 | 79 | 150 | 159 | 245 | 325 | 408 |
| 845 | 204 | 0 | 58 | 435 | 34 | 135 | 135 | 101 | 156 | 166 | 236 | 328 | 417 |

