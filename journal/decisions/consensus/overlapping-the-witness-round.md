# Overlapping the witness round with consensus

Status: replaced by [voting on one's own match](voting-on-ones-own-match.md).

## The problem

A fill waits for the next cut, and then for that cut to commit. With the witness round and the votes in series, the time between
cuts is their sum, and the slowest 1% pay it twice.

## What was built

All runs: 60 validators on 4-core machines in five regions, the full peak, 40 measured seconds, one run each, the same seed, no
violation. Times in ms. "Committed" is the mean time from a block's cut.

| | Commit | Least interval | Fill p50 | Fill p99 | Block, median | Committed | Cores |
|---|---|---|---|---|---|---|---|
| In series | e4337c2 | 250 | 1,006 | 1,599 | 616 | 599 | 2.22 |
| Overlapped | 3901019 | 500 | 907 | 1,360 | 501 | 558 | 2.31 |
| Overlapped | 3901019 | 250 | 772 | 1,148 | 317 | 512 | 2.02 |

Overlapped, the next proposer starts its round as soon as it sees the proposal before, and witnesses match on top of their
uncommitted match of that. The same commit runs the voter's check on a witnessed block while the proposal is on its way, which took
the check off the critical path (35 ms to 3) without skipping any of it.

It won, and the least interval became 250 ms. Smaller blocks are also quicker to match and to send, so the gain is more than the
round that is hidden. The price is a second level of undo in the book, and a wasted match whenever the guess is wrong. The series
design is commit e4337c2; what is left of it is the fallback after a wrong guess.

## Then: do not send what the receiver has worked out

In `price-jump.toml` blocks reach 3 MB, and took 400 ms to arrive. A longer interval makes a larger block, which makes a longer
interval: p99 was 6.2 s and the load was not sustained. But every witness already has the block's body. So the proposer first sends
a *sketch*, the block without its body, and whoever can fills in the gap. The whole block still follows, for those who cannot.

Arrival fell from 397 ms to 133 in the jump and from 94 to 71 in calm, and the jump's p99 to 3.8 s. The p99 figure is not the
sketch's alone: that build also had a cheaper signature check and less garbage collection. No run isolates it.

## Wrong guesses

- **That an early block goes stale in 500 ms.** With 19 validators down the votes alone take that long, so the early block was thrown
  away and made again just when time was shortest. It now keeps for 1.5 s.
- **That only the first proposer of a height need start early.** With 19 down, a third of heights pass over a proposer. The next
  in line now starts during that round. With both changes, a run that only killed 19 had p99 3.0 s and no gap over 1.4 s.
- **That slow votes were a slow disk.** Timing every vote showed signing, with its fsyncs, at under 13 ms. With 41 up, each vote step
  simply waits for the furthest validator, about 170 ms, and now and then for a link that stalls for 300 to 1,000.
