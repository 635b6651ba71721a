# Getting a lost book back

## The problem

The book lives in memory, so every restart loses it, and at the peak it is 640 MiB written out. Whoever supplies it may lie.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Replay the gossip | Orders live for an hour and more; that is 25 GB of batches at the peak | No |
| A cryptographic hash of the book in every header, kept up incrementally | A multiset hash that is safe against an adversary costs over a microsecond a change: an estimated 150 ms a second, on the witness's critical path | No |
| The starting design: a checkpoint now and then, its root committed in a later block | Every validator writes 640 MiB (0.9 s) every period for ever, and if one is late, its witnessing waits | No |
| Checkpoints only when somebody asks, at heights that all use, and believed if f+1 offer the same root | Nothing in the steady state; a wait of up to one period (8 blocks, 32 at the peak) | Chosen |

The first three were set aside by reasoning. The header does carry a cheap sum over the book, which catches drift through a bug in
the very block where it happens, but is no defence against a liar.

On one machine, 60 validators at scale 0.05: after 19 were restarted together, all had books again within 19 s, and their whole
books hashed the same as the others'.

## What it gives up

A committed root would let a book be recovered from a single survivor. This needs f+1 of them, and a reset needs a quorum without
a book. With every validator up, one of the two always holds. But if 19 stay down while between 22 and 40 of the others lose their
books, neither does, and the chain commits empty blocks until some of the 19 return. That is more than f faults at once, and it
loses nothing, but it is a stall that a committed root would not have.

A liar that never stops asking makes everyone write a checkpoint every period. The period grows with the book, which bounds that
at 100,000 orders a block.
