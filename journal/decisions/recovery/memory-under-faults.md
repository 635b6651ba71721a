# Memory and restarts under faults

Status: current.

**Decision.** Keep 320 MiB of old gossip in place of 768, and give the collector less room when the heap is large. Restore a checkpoint on several cores.

## What held the 6.3 GiB

Under `faults-at-peak.toml` one of 60 validators reached 6.3 GiB, and nobody had a profile of it. I took heap profiles of four validators at the full
rate, through late gossip, a crash, lies, and a 45 s cut of half of them. For the cut I also made blocks 900 ms apart, as they had been in that run.
**I never saw more than 3.5 GiB,** since my runs lasted under two minutes. So the last column is worked out from the bounds.

| Holder | Seen, MiB | Its bound then |
|---|---|---|
| The book's orders, and the database, outside Go's heap | about 1,000 | The same |
| The book's lists of IDs, admission's tables, and fixed tables | about 600 | The same |
| Gossip kept for laggards | 550 to 650, and rising by 7 a second | 768, and **1,536** while this book or a third of all books trail. That is just what faults bring about |
| What is kept by the block: 64 ledgers, recent blocks, statements | about 250 at 250 ms a block, and 500 at 900 ms | It grows with the time between blocks |
| The collector's headroom | 600 to 800 | As much as the heap that holds pointers, which is mostly the row above |

Together the bounds come to about 5 GiB. The rest I cannot account for. Resident memory follows the heap's highest mark and not its present size,
which may be part of it. In that run memory rose steadily for 100 s after the restarts, as kept gossip would.

These suspects were small or absent in every profile: parked batches, queues to dead peers (they share the stored batches' memory), checkpoints
being written, and a second book.

## Changes

- **Kept gossip** is 320 MiB, which is 44 s of the peak, and twice that while books trail. A longer replay was not worth its memory:
  replaying 45 s took 35 s, where a checkpoint took 17 to 22 s. A validator with no book now counts as trailing, so it keeps what its checkpoint will need.
- **The collector** gives pointers half their usual headroom once the heap would pass 2,304 MiB. That costs processor time only then.

The same cut, with the same seed, then peaked at 3,238 MiB against 3,545, and fell back to 2,700 where it had stayed at 3,500. That is one run each, and
the later code also frees old ledgers sooner. It is an aim and not a limit: a crash day's records of fills come on top.

## How long a restart takes

At the full rate, on one busy machine, a restarted validator's book was current after 22 s:

| Step | Seconds |
|---|---|
| Catching up with the blocks, and asking | 2.6 |
| Peers write a checkpoint | 3.5 |
| Fetching and restoring it, from three peers across regions | 8.7, of which 5.3 was one core restoring |
| Replaying the blocks that passed meanwhile | 6.5 |

Every second before the replay adds about half a second to it. So restoring now decodes on one core while it stores on another, and then
links the orders to their levels and expiries on four. A donor hashes and writes each chunk while it encodes the next.

## What grows with the number of validators

I profiled 30 validators at 2% of the peak, where nearly all the cost is by the peer. Each used 0.17 cores in the profile. About a fifth was CometBFT's goroutine, mostly
checking votes; a seventh was the mesh's reads and writes; and a seventh was verifying batches. Nothing that is quadratic in one validator
(adverts, leads, choosing a cut) was among the 170 largest items. Votes grow with the number of validators, and batches are already held to 1,500 a second. So I
expect about half a core more at 150, and changed nothing. **That is an estimate:** I did not run 150.
