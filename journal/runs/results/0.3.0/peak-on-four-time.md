# Where the time went in 0.3.0: peak-on-four

4 validators, scale 1, seed 8009. Times are in ms.

  commit c5bf699a63a5b1bb06714df5bc05ad4b2744d02b
  settings: all default
  machines: 9; cores 4; fixed work 59 to 87 (median 64) ms
  round trips: 1 to 229 (median 102) ms


A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.

## From 30 to 330 s

### A crossing order

280615 filled and were traced, and 0 were not traced. Those that never filled are only in the report.

| Leg | Until | Typical | Limit | Slowest 1% | Limit |
|---|---|---|---|---|---|
| The lab is late | it is sent | 1.5 | 0.0 | 1.8 | 0.0 |
| To the validator | it is admitted | 10 | 1.3 | 331 | 6.4 |
| Waiting for a batch | it is sealed | 12 | 0.0 | 74 | 0.0 |
| Gossip | the proposer has verified it | 48 | 42 | 67 | 45 |
| Waiting for a cut | the cut of its block | 134 | 81 | 411 | 92 |
| Match | the proposer has matched it | 46 | 0.8 | 54 | 0.9 |
| Waiting for the block before | it is proposed | 1.9 | 0.0 | 49 | 0.0 |
| Words and proposal | a quorum has prevoted | 74 | 58 | 105 | 69 |
| Prevotes | a quorum has precommitted | 59 | 56 | 96 | 62 |
| Precommits | the client's validator has a quorum's | 54 | 52 | 67 | 53 |
| Commit | that has stored the block | 2.0 | 0.0 | 12 | 0.0 |
| Delivery and proof | the client holds the fill | 7.1 | 1.3 | 38 | 11 |
| **All** |  | 449 | 293 | 1305 | 339 |

Typical is the mean of the middle tenth. The p99 is 813. The slowest 1% lost most in: To the validator (46%), Waiting for a cut (40%), Waiting for the block before (6%), Precommits (3%). They heard from validators 0 (51%), 1 (34%), 3 (11%), and were sent in seconds 314 (16%), 302 (12%), 315 (8%).

### A block

1185 blocks, of which 0 needed more than one round. They came 254 apart (p99 360), and were proposed 45 after their cuts (p99 143).

| From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit |
|---|---|---|---|---|---|---|---|
| (Has verified a batch, from its seal) | 4 | 56 | 78 | 107 | 107 | 135 |  |
| Has the cut | 4 | 36 | 52 | 77 | 77 | 92 | 50 |
| Has its book at the block before | 4 | 36 | 53 | 77 | 77 | 115 |  |
| Has the cut's batches | 4 | 42 | 62 | 91 | 91 | 120 |  |
| Has matched | 4 | 78 | 104 | 144 | 144 | 175 |  |
| Has saved the match | 4 | 84 | 110 | 152 | 152 | 188 | 51 |
| Has the block | 3 | 113 | 154 | 154 | 154 | 332 |  |
| Stops holding it | 4 | 92 | 117 | 149 | 149 | 263 |  |
| Has checked it | 4 | 92 | 117 | 149 | 149 | 263 |  |
| Has prevoted | 4 | 94 | 118 | 150 | 150 | 265 | 51 |
| Has a quorum's prevotes | 4 | 160 | 172 | 190 | 190 | 337 |  |
| Has precommitted | 4 | 162 | 174 | 192 | 192 | 339 | 109 |
| Has a quorum's precommits | 4 | 222 | 239 | 253 | 253 | 431 |  |
| Has committed | 4 | 224 | 241 | 255 | 255 | 437 | 174 |

### What held a validator up

The first 90% to commit a block took a mean of 244 from its cut: 18% computing, 57% sending, 5% on disk and 20% waiting.

| Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter |
|---|---|---|---|---|
| sending: the cut | 48 | 20% | 1.2 | 63 |
| waiting: for its book to reach the block before | 0.6 | 0% |  | 0.3 |
| waiting: for the cut's batches | 4.7 | 2% | 1.7 | 4.5 |
| computing: the match | 38 | 16% | 2.8 | 38 |
| on disk: batches and outcomes | 6.8 | 3% | 2.4 | 6.8 |
| waiting: for the proposer | 1.4 | 1% | 1.1 | 0.4 |
| sending: the block | 7.0 | 3% | 1.3 | 9.3 |
| waiting: for the block before to commit | 0.0 | 0% |  | 0.0 |
| waiting: for the others' word, its floors, or the engine's queue | 0.9 | 0% |  | 1.2 |
| computing: the check | 0.1 | 0% |  | 0.1 |
| on disk: before the prevote | 1.2 | 0% | 1.9 | 1.2 |
| waiting: for others to prevote | 26 | 10% | 1.0 | 0.5 |
| sending: prevotes | 39 | 16% | 1.1 | 33 |
| computing: prevotes, and their queues | 3.5 | 1% | 1.5 | 0.9 |
| on disk: before the precommit | 2.2 | 1% | 1.6 | 1.9 |
| waiting: for others to precommit | 15 | 6% | 1.0 | 28 |
| sending: precommits | 46 | 19% | 1.1 | 65 |
| computing: precommits, and their queues | 1.3 | 1% | 1.5 | 1.3 |
| on disk: the block | 2.3 | 1% | 1.8 | 2.2 |

That last prevoter was most often validator 2 (34%), 1 (27%), 3 (26%), 0 (13%).

### The machines of the 4 that were up

| Mean over the phase | Least | Half | 90% | Most |
|---|---|---|---|---|
| Cores that the validator used | 1.26 | 1.32 | 1.56 | 1.56 |
| Cores that the host used in programs | 1.04 | 1.10 | 1.37 | 1.37 |
| Cores that it used in the kernel | 0.49 | 0.51 | 0.56 | 0.56 |
| Cores stolen by other guests | 0.07 | 0.11 | 0.29 | 0.29 |
| Idle cores | 1.81 | 1.89 | 2.34 | 2.34 |
| % of the time that some thread waited for a core | 16 | 18 | 23 | 23 |
| % of the time that some thread waited for a disk | 1.09 | 1.24 | 1.81 | 1.81 |
| % of the time that the disk was busy | 4.32 | 4.68 | 6.46 | 6.46 |
| Writes to the disk a second | 289 | 300 | 314 | 314 |
| MB/s to the disk | 19 | 19 | 20 | 20 |
| MB/s to validators | 3.52 | 5.25 | 9.15 | 9.15 |
| MB/s to clients | 1.82 | 2.44 | 4.75 | 4.75 |
| Fixed work, ms | 62 | 64 | 87 | 87 |

### The slowest blocks

The cut is timed from the parent's commit, and all that follows from the cut.

| Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1283 | 301 | 0 | 3 | 431 | 24 | 49 | 49 | 80 | 202 | 250 | 257 | 349 | 453 |
| 1094 | 253 | 0 | 3 | 425 | 38 | 89 | 92 | 123 | 177 | 189 | 213 | 335 | 433 |
| 1262 | 295 | 0 | 3 | 395 | 50 | 55 | 55 | 120 | 149 | 155 | 176 | 294 | 376 |
| 1364 | 323 | 0 | 3 | 392 | 36 | 101 | 102 | 79 | 159 | 167 | 225 | 298 | 374 |
| 1274 | 299 | 0 | 3 | 388 | 42 | 53 | 53 | 119 | 151 | 157 | 177 | 295 | 395 |

