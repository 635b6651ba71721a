# Getting a lost book back

Status: replaced by [one-snapshot.md](one-snapshot.md).

## The problem

The book lives in memory, so every restart loses it, and at the peak it is 640 MiB written out. Whoever supplies it may lie.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Replay the gossip | Orders live for an hour and more; that is 25 GB of batches at the peak | No |
| A cryptographic hash of the book in every header, kept up incrementally | A multiset hash that is safe against an adversary costs over a microsecond a change: an estimated 150 ms a second, on the witness's critical path | No |
| The starting design: a checkpoint now and then, its root committed in a later block | Every validator writes 640 MiB (0.9 s) every period for ever, and if one is late, its witnessing waits | No |
| Checkpoints only when somebody asks, at heights that all use, and believed if f+1 offer the same root | Nothing in the steady state; a wait for such a height | Chosen |

The first three were set aside by reasoning. The header does carry a cheap sum over the book, which catches drift through a bug in
the very block where it happens, but is no defence against a liar.

On one machine, 60 validators at scale 0.05: after 19 were restarted together, all had books again within 19 s, and their whole
books hashed the same as the others'.

## Making it quick

On 4-core machines at the full peak (7 validators, 3 sites), the first version left a restarted validator without a book for
24-32 s, of which 25 s could be the download, and then 12 s behind. The checkpoint was 1,983 chunks of 512 KiB, not the 640 MiB
of the benchmark: the lab preloads orders a hundred to an envelope, so their Merkle paths are longer.

| Cause | Change | Before | After |
|---|---|---|---|
| 16 chunks in flight, from donors drawn at random, read in order | 128, each from the donor that should deliver it soonest (a0e45d2) | 20.6-22.0 s | 2.7-2.8 s |
| Every order repeated its key, signature and path | Evidence is written as a change to the one before (6c7dda8) | 636 MiB | 337 MiB |
| Checkpoint heights were 8 to 32 blocks apart | The first after a quiet period is at the next even height (a0e45d2) | up to 32 blocks | up to 2 |
| The checkpoint aged while the ledger caught up, and a validator cut off from gossip had everyone write checkpoints that could not reach it | Ask only when the ledger is current, and only peers that can be heard (55c7536) | not measured | |
| After a cut in gossip, everything missed was verified and matched: 25 s took about 13 s to make up at scale 0.5 | Beyond 20 s, fetch a checkpoint, keeping the old book until it is whole (0640b8e) | not compared | |

The download times are simulated, five runs each of `TestDownloadIsSpreadOverTheNearDonors`: 2,000 chunks, donors of 40 MB/s, 8 of
them near, 14 at 150 ms and 19 silent. The sizes are from `BenchmarkCheckpoint`, with 3 million orders. In the lab, 1.55 million
orders now take 317-359 chunks.

We had guessed that the old download used one donor at a time. The test showed that it used six to ten. What held it back was that
every window had a far donor's chunk in it, so it moved 16 chunks in each far round trip.

Restoring runs as the chunks arrive, and is now the longest step: 6 s for 3 million orders on a busy shared machine. Nearly a third
of that is queueing the orders by arrival, which cannot begin before the last chunk.

With four validators at scale 0.3 on that machine, a restarted one had its book 4.4 s after it started (1.9 s to fetch and restore
190 chunks; donors took 0.5-0.8 s to write them), and was level within 9 s. After a cut of 35 s it was level within 14 s. Both
times the three donors split two to one between neighbouring heights. Had one of the two been faulty, the next regular height would
have had to serve.

Set aside by reasoning:

- **A general compressor.** Its output need not be the same on every processor, so the root would still be over the full bytes.
- **Fewer donors.** Any 19 may be silent, so 39 must hash the book for 20 to agree. Of 41 survivors, that spares two.
- **Writing at low priority.** A starved thread would hold up Go's collector, and the matcher shares a lock with it.

## What it gives up

A committed root would let a book be recovered from a single survivor. This needs f+1 of them, and a reset needs a quorum without
a book. With every validator up, one of the two always holds. But if 19 stay down while between 22 and 40 of the others lose their
books, neither does, and the chain commits empty blocks until some of the 19 return. That is more than f faults at once, and it
loses nothing, but it is a stall that a committed root would not have.

## Askers and donors that lie

At first only the period bounded a liar that never stops asking: at the peak, a checkpoint on every validator each 32 blocks.
Nothing tells it from a validator that has really lost its book, so any rule that serves the honest at once serves each liar at least once.

| Option | Verdict |
|---|---|
| One budget of time for all askers | One liar drains it, and then the honest wait. Donors of different speeds would also choose different heights |
| A debt for each asker, of the whole checkpoint | In [the audit](../../runs/reviews/audit.md) some validators needed three in five minutes, always along with others. They would have waited minutes |
| Less credit while the debts of all are high | Liars can raise those, and then split the donors over an honest asker's one chance |
| A debt in orders, shared by those who ask together, that doubles the asker's period | Chosen. [recovery.md](../../../docs/internals/recovery.md#a-lost-book) has the rule |

The first three were set aside by reasoning. In a model of one donor, with 3 million orders and three blocks a second:

| Checkpoints | First hour | Each later hour |
|---|---|---|
| Before, by the period alone | 337 | 337 |
| One liar | 24 | 21 |
| 19 together | 68 | 21 |
| 19 in turn | 79 | 21 |

On a real network of 7, with 3 million orders and 6,000 messages a second, one validator begged for 110 s while another crashed and was later wiped.
The machine was shared and badly overloaded, and there was one run of each, so only the counts mean much.

| | Checkpoints by an honest donor | From start to book, after the crash | After the wipe |
|---|---|---|---|
| Before | 13, at one every 32 blocks to the end | 10.7 s | 15.5 s |
| After | 6, of which 4 for the liar, ever further apart | 10.2 s | 11.3 s |

A small book is rationed only much later, since the debt is in orders: `workloads/lies/checkpoints.toml`, with 13 validators and 150,000 orders,
still got one every 8 blocks for its 85 s. It had no violation. An earlier run of it showed a fault of the first version: a donor that was replaying
the chain wrote out every eighth height on its way.

**Dripping.** A reader used to wait 20 s for each chunk. In simulated time, with 800 chunks and 19 lying donors:

| The liars | Before | After |
|---|---|---|
| Alone have it, and send a chunk every 10 s | 2 h 13 min | Given up after 20 s |
| Are quick, but withhold two chunks; one far donor is honest | 15.5 s | 2.6 s |
| The same, with one chunk in 128 | 18.9 s | 7.8 s |
| Are among the first 20 to offer it, and the honest one goes | Failed | 2.0 s, from a donor that offers later |

A chunk that is late twice is now asked of every donor. Doing that always made an honest link of 4 MB/s take 5 minutes instead of 3, so it is done only
while some donor is quick. Such a link does pay for the demand on pace: its first two tries fail, which costs it about a minute.
On the network of 7, downloads took 6.7 and 10.0 s in a run where a liar served some chunks and held back every eighth, and 6.7 and 6.0 s in one where it served none.

## Why 21 validators had no book for a minute

The obvious suspect was 21 downloads at once. The logs of [the audit](../../runs/reviews/audit.md#the-earlier-runs)'s second run show that those took 5 to 19 s, and that most of the time
nobody was doing anything:

- Donors had written height 430 for some laggards. The 21 started again at 449, with no earlier ledger, so could not use it. Only the first checkpoint
  after a quiet period came at once, so the next was 480, **35 s later**. A want now says how old a checkpoint may be, and they would be given 456.
- The five that were wiped fetched the ledger of 480 just as the book of 480 was offered, and **could not use it**: a replica kept the ledger of every height
  but the one that it started from. They waited 32 s for the next. That was a plain bug.

Each has a test with those heights. In [the last audit](../../runs/reviews/audit.md#poor-but-within-the-promises), on another schedule, the 21 had books after 22 to 33 s and the wiped after 11 to 29 s.

## What a checkpoint costs the donor's matching

Writing runs beside the matcher, and the capture takes 1 ms. But a capture undid the next block if that had been matched ahead, and it then had to be matched again.
With 3 million orders and 120,000 messages in a block, eight times each on the busy machine, the undo took 28-38 ms, and a block 155-237 ms, or 203-302 ms
just after a capture, when the book copies the lists that it has lent out. A donor now knows a block ahead, and matches nothing on top of a block that it is to capture.
That saves the undo and a match, and gives up the overlap for that one block. The copying remains. We did not measure the effect on a network.
