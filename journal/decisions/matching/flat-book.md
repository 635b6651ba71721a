# A flat book, read account by account

Status: current. It replaces the layout in [book-layout.md](book-layout.md), and the order of a desk's work in [parallel-placements.md](parallel-placements.md).

## The problem

In a crash, one block's match set the pace of the whole network. `BenchmarkBigCrash` has 150,000 messages and 9,300 trades in a block. Its profile at a55afadd, on five
cores of a busy shared machine, in ms a block:

| Phase | Wall | CPU | Of that, serial | Where the book's part went |
|---|---|---|---|---|
| Cancels and pre-trade checks | 76 | 275 | 3 | Searching lists of IDs 60, evidence 30, positions and margin 25, unlinking 12 |
| Placements and trades | 108 | 270 | 69 | The makers' passes 23 and the takers' 46, of which the ledger had 14. Linking 19 |
| Closing | 16 | 46 | 0 | Checking the margin of every side of every trader 26 |
| Statements and digests | part of 45 | 31 | | Four passes over the outcomes |
| Commit | 13 | 32 | 0 | The queues by expiry 25 |

## The roofline

Measured on the same machine, with huge pages, in a gigabyte: a miss that another depends on takes 250 to 280 ns. About 100 ns of that is the page tables, since it falls to 190 with eight reads
to a page. A line that is asked for ahead costs 10 ns if 32 hints come together, **and 28 if they come one at a time between other work,** because the walks of the page tables then do not overlap. A streamed line costs 8.

A message has to touch about 20 lines: its envelope, its ID, a record, a level and its neighbours, a total, its proof, two journals and an outcome. That is 0.2 µs, or 30 ms of CPU for such a block.
The rules themselves are a few hundred instructions. So the floor is about 0.35 µs a message, where the book and the matcher took 2.3.

## What was built, and what each step gained

The rules were not rewritten, and every step gives the blocks and the checkpoints of a55afadd (`lab/differ`). Gains are CPU from the profiles of single runs, while the machine's load
swung between 15 and 50. They are good to about a third, so the figures to trust are those under "Results".

| Step | Before, ms | After |
|---|---|---|
| No queues by expiry. Groups of 16 records have a bound, and a search reads the groups that it reaches | 18 to 25 | 5 |
| A record is one line that its shard owns, and its links are apart. Levels lie in a hash table, ordered by a tree of bitmaps. Racks of ladders make their edits | 22 to 31 | 17 |
| Every arrival is postponed, and the desks decide what skips the first pass | serial, 10 to 23 | 5, on another machine (see below) |
| A desk reads its envelopes by account, and checks each account's orders straight after its cancels | 171 | 160 |
| Most checks of margin come from the account's headroom, and read no position | 25 in the review, 12 in the checks | 5 and 7 |
| Small structs are written in place, IDs are found without branches, and the rate is worked out once an account | 750 ns a message, all in the cache | 600 |
| One table by client ID has both the open order and the cancel's mark | 318 for a quarter of a second of the peak, cancelled by client ID | 141 |
| The crew lists due triggers, with all that it takes to pass one over | 1,400 of wall time, with 262,144 stops waiting | 330 |
| A restore has its pages backed ahead, and checks orders side by side | 4.0 s of wall time for 3 million orders | 1.2 |

The restore's first figure is partly the host's: a page that the virtual machine has never touched costs far more than one that it has.

## Results

**The targets for `BenchmarkBigCrash` are missed:** a mean of 60 ms and a longest block of 150, on 8 cores. Six runs on 8 cores of a fresh machine of 32, with the ledger's and the liquidator's changes of the same day:

| | Open | Cancels and checks | Placements and trades | Liquidation | Closing | Finish | Commit | Mean | CPU | Longest |
|---|---|---|---|---|---|---|---|---|---|---|
| ms a block | 13 | 43 | 59 | 10 | 7 | 25 | 1.3 | 156 to 162 | 521 to 550 | 527 to 656 |

a55afadd was not run on that machine. On another it had a mean of about 206 and a longest of 716.

A small block costs what it did: `Phases/quiet` took 4.5 to 5.1 ms of CPU before and 4.2 to 4.8 after. Taking a checkpoint holds the book for 0.5 ms.

Against a55afadd on one such machine, the commits in turn: medians of three runs of 20 blocks, with the four benchmarks side by side on cores of their own.
A block's time is the sum of its phases. These too have the ledger's gains in them.

| | Cores | A block, ms | CPU, ms |
|---|---|---|---|
| `Phases/half-a-million` | 8 | 126 to 100 | 436 to 322 |
| `Phases/peak` | 4 | 43 to 33 | 116 to 89 |
| `Phases/peak` | 2 | 52 to 36 | 97 to 64 |
| `MillionAccounts/switches_fire`, its longest block | 8 | **249 to 398: worse** | |

The switches' loss has not been traced. It is in the first block, which lists the lapsed orders of a million accounts: the blocks that follow take a fifth as long.
Opening a block got slower too, from 3.4 ms to 5.2 at half a million. In single runs on three loaded cores, the longest block in which a million orders expire went from 0.77 to 0.62 s.

## Wrong guesses, and what was not built

- **I took the match for bound by memory alone.** With all of it in the cache, reading a desk's envelopes still cost 750 ns a message, against 900 in the large book. Much was Go copying a struct
  just after storing its bytes one by one, which stalls. So sorting by account gained little by itself. What it bought is that an account's questions are asked once.
- **Hints spread evenly through the work,** one link of a chain at each step, should have hidden every miss. They were slower than batches, for the reason under "The roofline". Batches of 16 to 32 are back.
- **Levels in a hash table take more memory** than shelves of neighbouring prices did where quotes are dense: 70 MB at the peak. With the smaller record, an order went only from 347 bytes to 337.
  Of those, 134 are its signature and Merkle path with their rounding, 80 its record and place, 47 the account's IDs, 24 levels, and the rest journals and buffers.
  Leaving out of the proof what the record repeats would save about 20. It was not built, since a checkpoint would then have to encode every action again.
- **Finding a trader through its account,** where each desk had a map, and hinting only as many makers as a taker's lots can reach, gained nothing that `BigCrash` could show. At the peak, on 4 cores, cancels went from about 15 ms to 13.
- **A stock of free storage for each shard** was to close the gap between the desks' busy time (205 to 242 ms) and their CPU (165). A profile of the mutexes shows no clear gain, so the gap is unexplained.
- **The makers' passes by market.** An order that is not approved reads its account's other orders and the best price, so the busy markets would all fall back to one goroutine.
  Arrival numbers are in the digest too, and are the block's order across markets. The passes stay serial, and do little for each order.
- **Takers that write only notes.** The makers' bookkeeping is 3 ms of the takers' 27, and every later step would have had to catch up with an account first. Only the search for an order's ID is put off.
- **Accounts with no pointers at all.** An account still points to its runs of IDs and its totals, whose sizes run from one item to a million.
- **Who is in a desk's roster can reach the digest,** in protocols 1 to 3: a subaccount's deadline for its keys is mended whenever a block takes it up. So the forecasts, which should change only speed, must take up the same accounts as a55afadd's.

## What stands in the way now

A crash block with no liquidation takes 120 to 135 ms on those 8 cores.

- **The takers, 26 ms on one goroutine.** About 12 is the ledger's `TradeOrders`. With the makers' 5, that is half of the target before anything else has run.
- **Instructions for each message,** 32 to 37 ms of wall time. In CPU: cancels 45, staging evidence 42, and the stages of hints 34. The cores are about 79% busy meanwhile.
- **Finishing, 16 ms,** and forecasting what the takers will touch, 10.
- **The longest blocks are those with liquidations and bankruptcies,** which this work did not profile.

Marks, deadlines and ties are still B-trees. Admission still keeps its own summary of open orders.
