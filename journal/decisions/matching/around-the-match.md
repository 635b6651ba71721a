# Around the match

Status: current. It follows [the ledger's heavy blocks](../ledger/heavy-blocks.md).

**A witness's match is no quicker.** Its profile is flat, so the changes here are to what runs beside it and after it. [Collecting between matches](../operations/collecting-between-matches.md) gained most.

## The problem

On 60 machines a match took 180 to 500 ms under every load beyond the peak. One validator took 100 s over a checkpoint and never caught up, and one that had been away for 80 s still trailed after 45.
The profiles are those of [runs 7 and 10](../../runs/measurements/a-third-missing-on-uneven-hosts.md#every-run), and of a later run of `crowd-and-whale.toml`.

## Each change by itself

A share is of a real validator's processor time before the change. Those savings were not measured again on separate machines.

| Change | Gain |
|---|---|
| A book that follows a recent block takes the voter's ledger: see below | The peak: 72.6 ms of CPU became 64.6, and 24.4 of time 22.4. The big crash: 450 became 376, and 157 became 139 |
| An account's fills are found through two flat lists, and not a map of slices | Every client's news of a block waits for that. With 45,000 fills, 1.7 ms for 13.8 (`BenchmarkFillsOf`, three runs each in turn) |
| The archive keeps the encodings and the tree that the match has made | The first reader of a block's outcomes no longer encodes and hashes them while the others wait, nor does a book that trails encode them to write them. Not timed apart |
| A validator that comes back fetches no old statements while its book advances | They were 9%, and came at ten blocks a second where the book replays twelve |
| A view of the network covers the 32 blocks that are in memory, and not 60 | 0.65%, with a scrape every 2 s. The comment had said that the archive held 60 |
| A long list grows fourfold as it is decoded | With the rows above, the rig makes 3 to 5% less garbage |
| A restore reads each order's path into the same room | 0.2 s of CPU for 3 million orders, in one pair of runs. **No gain in its time** |
| A checkpoint stops giving way once it has taken a period and a quarter | See below. Not measured |

## A block that was sealed twice

A validator that is too late to witness a block checks it as a voter, and then matches it for its book. On a crash day those were a sixth of all matches, and an observer's are all so.
The match sealed the ledger again, only to compare its root and throw it away. But a voter needs only the parent and the body, so the same body proves the same ledger.
The match now stops at the body, and is still held to the header's statements and book. If the body differs it seals as before, so that the error shows both headers.

The figures are of `BenchmarkFollowCommitted` on four cores of a busy machine, in one run of 90 blocks, each matched both ways in turn.
It helps only a book that is within 8 blocks, since [older ledgers are not kept](../ledger/heavy-blocks.md#memory).

## The checkpoint of 100 s

A checkpoint [gives way](../storage/background-work.md) to other work for up to three quarters of the time, and the book waits for one that takes two periods. On a starved host both held at once.
The validator's log does not show the wait itself. But its book moved 104 blocks in those 100 s, and 313 in the 27 s around its next two checkpoints.

Counting no more than 5 ms of each step as work was tried first, since waiting for the disk or for a core also earns rest. A checkpoint's real steps take about that long, so it would have rested too little on a sound host.

## Where a heavy block waits

Each parallel step of `BenchmarkBigCrash` was timed, on five cores of a busy machine. These are the stretches in which one or two cores work.

| Block | Serial stretches, ms |
|---|---|
| Ordinary, of about 90 | The takers 24, the makers' passes 8, linking the busiest rack 3 |
| Deleverages, of about 250 | Those, and merging the due pools 9, liquidating into the book 14, closing against counterparties 20 to 33 |
| The gap, of about 440 | Those, and the plan's turns 38 |

No function has over a tenth of any of them. Each is a few percent of its block, and decides who pays, so none was touched.

## Not built

- **A replay that skips its statements.** They are a tenth of its match, and admission and the check against the header both need them. Matching and decoding are 54% of a replaying validator's time, so no pruning of the rest reaches 15 s.
- **Backfill that waits for the replay.** After a second crash, a validator fetches terms that its book is about to make, for 8%. That needs a crash while it trails.
- **Half as much room for garbage in a crash.** It would save about 1.5 GiB and double the collector's 0.3 cores. `memory_mib` already makes that trade.
- **Pausing the history for a match.** It is 4%, and its readers would wait.
- **Profile-guided optimisation,** which [gains 7% in the benchmark](floor-of-a-match.md#what-lost). Every patched build of the tests would compile all its libraries again.
