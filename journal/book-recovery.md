# Getting a lost book back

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

Taking a checkpoint still undoes the block being tried on top, which every donor then matches again.

## What it gives up

A committed root would let a book be recovered from a single survivor. This needs f+1 of them, and a reset needs a quorum without
a book. With every validator up, one of the two always holds. But if 19 stay down while between 22 and 40 of the others lose their
books, neither does, and the chain commits empty blocks until some of the 19 return. That is more than f faults at once, and it
loses nothing, but it is a stall that a committed root would not have.

A liar that never stops asking makes everyone write a checkpoint every period. The period grows with the book, which bounds that
at 100,000 orders a block: at the peak, with three blocks a second, one checkpoint in about 10 s. It gains nothing from the quick
first height, which comes only after a whole period without one.
