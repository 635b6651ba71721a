# Falling behind should make the work lighter

Status: current.

## The problem

On 60 ordinary machines under overload, books trailed by 100 blocks, and the laggards pulled 55 MB/s and held 7 GiB. A validator that
fell behind had more to do than one that kept up. It verified every signature of every batch, although a book that trails cannot witness.
Its inbox overflowed, so it pulled the same batches again. At 20 s behind it had every peer write a checkpoint, even if it was catching up.

## Who checks a committed batch

Signatures are about half of a validator's CPU. An honest witness has checked all of those below a committed cut, and the cut's hashes
cover them. The one thing that a follower cannot tell from the hashes is which batches were void.

| Option | Verdict |
|---|---|
| The block lists its void batches | It needs a bounded list. Or it needs a new rule, that a cut may not read past a void batch, which proposers keep today but witnesses do not enforce |
| One bit for each lane: "none was void". A lane without it is verified in full | Chosen. There is no new reason to refuse a cut, and a missing bit means "verify". A liar can make laggards verify its own lane, within its credit |
| Check the origin's signature still, as a prototype did | Not needed: the hash covers that signature too |

That alone helps only with batches that are still unverified when their block commits. A starved validator would go on spending its cores on fresh
batches, just ahead of their blocks, while its book starved. So a validator whose book is 1 s behind, or that has none, *parks* what is pushed to it.
It stops parking only when its book has caught up altogether. With one threshold, a slow machine would settle at that lag and never witness.

Three things came up while building it:

- **The first rule for unparking was wrong.** It verified a parked batch as soon as a block had passed its place. But a lane is read
  backwards from its tip, and a slow validator often hears of the block before the tip has come. A batch now stays parked while a block that vouches for its place lacks a later one.
- **Admission stops hearing.** It learns of orders in flight from verified batches. Without them it would take a cancel of such an order for junk, and might
  shed it. At first it therefore counted every cancel as useful, which [flooded its own lane](work-budget.md#on-sixty-validators). Now it keeps such cancels
  until its book has caught up with them. It also cannot see that another lane carries a copy, so a laggard carries its copies itself.
- **The capacity would have been wrong either way.** Counting the cheap work inflates it. Leaving that work out deflates it, since matching still uses the CPU.
  The work is counted, together with the time that verifying it would have taken.

`go test ./internal/orders/gossip -run '^$' -bench Trailing -cpu 4` gives the CPU for one envelope, from its arrival to the matcher's input. In three runs a witness
took 7.8 to 8.6 µs, and a laggard 1.1 to 1.5. The benchmark's envelopes share one key, which flatters the witness.

With the bit ignored, `TestTrailingBookStillFindsAVoidBatch` fails. Twenty-four seeds of the random adversary did not notice that planted bug.

## What laggards cost their peers

Each peer could pull 32 MiB a second, so twenty laggards could ask one donor for 640. Committed batches now have one ration of 32 MiB a second, shared
equally among those who have asked in the last 2 s. A common pool was set aside by reasoning: liars would drain it. Batches that have not
committed keep only the bound for each peer, because the next block may wait for them.

A book that is 20 s behind is now replaced only if, at its pace over the last 3 s, it would not catch up within a minute. "Any shrinking at all" would
let a book that gains a tenth of a second in each second trail for over three minutes.

To replace a book, a validator used to hold both. It now saves the checkpoint to disk, frees the old book, and then restores the new one. Freeing the old
book before the download would be quicker, but a failed download would then bring the network nearer to a reset.

## From a checkpoint to a book

With 3.1 million orders, on a busy shared machine:

| Step | Before | After |
|---|---|---|
| Restoring, three alternating runs | 4.7, 4.7, 6.5 s | 3.4, 3.5, 3.6 s |
| Listing the open orders for admission, one run | 1.8 s, afterwards | on another core, meanwhile |

We had guessed that the listing was the dear part of the second step, and that a lighter iterator would cure it. The listing was 0.5 s, and filling
admission's table 1.3 s. So the restorer now hands over each order as it reads it, and another goroutine fills the table.

Two fifths of restoring was queueing the orders by arrival, which jumped between the levels of 40 markets. They are now queued one market at a time.

## On a network

Four validators with `GOMAXPROCS=4` shared one busy machine, with the delays of `peak.toml`. There was **one run of each**. The later build also had
other changes, among them a faster table in admission. No run broke a promise, and every phase was sustained.

**A restart at the full peak.** One validator was killed 15 s into the load, and started again 5 s later. The book had 3.1 million orders.

| From its start | Before | After |
|---|---|---|
| Donors have written the checkpoint | 5.0 s | 4.4 s |
| It has a book | 15.2 s | 10.3 s |
| Its book is within one block | 21.9 s | 13.1 s |
| Its CPU until then | 44 s | 21 s |
| Its memory by then | 2,476 MiB | 2,013 MiB |

**One validator on one core, at half the peak.** This was meant to starve it, and did not. It used 0.8 of its core and kept within a block in both
builds, for 43.9 s of CPU before and 43.8 s after. So the run shows only that a validator which keeps up pays nothing for the change.

**What a healthy validator holds.** It had 2.6 GiB after a minute at the peak, of which 1.05 GiB was live on Go's heap:

| | MiB |
|---|---|
| Batches kept for laggards | 350, and rising towards `retain_mib` (512) |
| The book's lists of IDs, and its totals | about 220 |
| Admission's table of open orders | 64 |
| Ledgers, statements and fixed tables | most of the other 450 |

The rest is the book's orders and proofs, which are outside the heap, and the collector's headroom. The kept batches are the largest part that is still
growing after a minute. We left them alone: they are what lets a book replay a minute without a checkpoint.

## Not measured

- A validator that is starved of CPU for long, and so parks and catches up by turns. Only unit tests cover that.
- A wiped validator at the peak, many laggards at once, and anything on 60 machines.
- The memory of a validator that replaces a book which it still has. That it stays under 4 GiB is reasoning: it never holds two books.
- Whether laggards ever reach the ration on a real network.
