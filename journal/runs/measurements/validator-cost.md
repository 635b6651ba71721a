# What a validator costs at the peak

The target is 2.5 cores and 4 GiB, flat over time; the aim is 2 cores and 2 GiB. The first full-rate runs gave 2.16 cores and
4,152 MiB after 50 s (5 validators on one machine), and 2.0 cores and 4,387 MiB (60 machines). Memory was still rising in both.

## Where it went

From `halyard-lab run --profile-at`, before any change:

| CPU, 3 of the 60 machines | | Live heap, 1 of them, 1.79 GiB | |
|---|---|---|---|
| Verifying gossip | 50% | Resting orders' signatures and proofs | 0.92 GiB |
| Matching | 19% | The rest of the book | about 0.4 |
| Checking the block, scan for liquidations included | about 7% | Retained batches, growing 6 MB/s | 0.17 |
| Allocating | 5% | | |

The collector, Pebble and decoding, the first suspects, were each under 5%. The process was over twice its live heap.

## Memory

**Garbage.** Go lets garbage grow as large as the live heap. But the book and the retained batches have no pointers, so they
bought gigabytes of headroom for collections that they make no dearer. [Package collector](../../../internal/base/collector) sets GOGC so
that the headroom is 320 MiB, or the size of what is scanned if that is more.

- A fixed low GOGC would collect small heaps several times as often, for nothing.
- A default GOMEMLIMIT must guess the book's size. Set too high it fills all that it is given, and once the live heap nears it the
  collector runs all the time: just when a validator is behind. An operator can still set one.

I built neither. **The price:** collecting went from 2.5% to 10% of CPU (profiles of 4 and of 2 validators on a busy machine; with
2, each also serves half the clients). It ran every 1.6 s, in the background. Of five cycles that I read, none had over 0.3 ms of assists.

**Retained gossip** was allowed 2 GiB, and now 768 MiB. By the rates above that is about 100 s of `peak.toml` and 50 s of
`peak-unbatched.toml`. A book cut off for longer needs a checkpoint. I did not move it to disk: 6 to 15 MB/s of writes would
share a journal with the syncs that votes wait for.

**The evidence arena** reused a freed room only for a string of its own size class. The lab preloads in large envelopes, with long
proofs, and then trades in small ones, so the old rooms would have lain empty while the arena grew. It now splits them. I found
this by reading, and only its unit test shows the effect.

**Over time.** Two validators at the full rate on a very busy machine (f669cfc, by when the book had left the Go heap): 2,740 MiB
each at 4 minutes, 2,903 at 7 and 2,914 at 12.75, where I stopped it. While the machine was starved, 7% of the messages were
refused. Half an hour was not run.

## Signatures

The library's batch gives each signature a term for its key, and its key cache took a lock and allocated on every hit (4% of
CPU). Busy traders sign most envelopes, so [our batch](../../../protocol/signature/batch.go) adds up each key's weights first. The curve
arithmetic is still the library's. The price is that the equation is ours to get right: tests and a fuzzer hold it to the
library's verdicts, on ZIP-215's edge cases and on points of mixed order.

Microseconds a signature on a quiet AMD EPYC, f8e718a and 62fb62b in turn, all three runs
(`go test ./protocol/signature -bench Batch -benchtime 32768x -cpu 2`):

| Batch of | Before | After | Bytes allocated |
|---|---|---|---|
| 1 | 51.7, 47.1, 50.9 | 33.5, 38.0, 34.0 | 4,433 to 4 |
| 8 | 22.4, 21.8, 25.2 | 23.0, 28.0, 22.4 (no gain) | 3,201 to 3,325 |
| 128 | 17.3, 16.9, 18.5 | 15.7, 16.1, 15.6 | 1,668 to 455 |
| 512 | 17.2, 14.6, 16.6 | 13.0, 13.1, 13.6 | 1,628 to 427 |
| 1,024 | 15.7, 13.9, 16.1 | 11.7, 13.2, 11.6 | 2,032 to 414 |
| 2,048 | 13.9, 14.2, 13.6 | 10.8, 11.0, 11.3 | 2,234 to 389 |

Gossip closed a pool at 512 units of work, about 140 signatures. It now waits for 2,048 or 10 ms, unless a witness is waiting.
That delays a batch a little, to save CPU.

## Together

Four validators at the full rate of `peak.toml`, GOMAXPROCS=4, on a quiet 32-core machine: 2738522 and 441ce39 in turn. Each
serves a quarter of the clients. Means over seconds 7 to 20 of the load, from `/proc` and `/metrics`; these runs were stopped
there, so their histories were not checked and they give no p99.

| | Before | After |
|---|---|---|
| Cores | 2.13, 1.96, 1.84 | 1.78, 1.70, 1.60 |
| MiB at 20 s | 3,392, 3,325, 3,340 | 2,066, 2,065, 2,066 |
| Sealed to verified, ms | 80, 77, 76 | 84, 84, 83 (worse) |
| Cut to matched, ms | 254, 240, 221 | 236, 225, 214 |
| Cut to committed, ms | 490, 466, 447 | 460, 445, 441 |

The last two rows overlap, so I claim only that the larger pools and more frequent collections did not slow them.

The same for `peak-unbatched.toml`, over seconds 6 to 16:

| | Before | After |
|---|---|---|
| Cores | 3.58, 3.63, 3.59 | 2.87, 2.86, 2.81 |
| MiB at 16 s | 3,709, 3,606, 3,529 | 2,150, 2,160, 2,174 |
| Cut to read, ms | 549, 184, 214 | 66, 68, 67 |
| Failovers by 14 s | 42,502, 675, 675 | 0, 0, 0 |

**That misses 2.5 cores**, though one of 60 admits far fewer than these 30,000 envelopes a second. The load generator ran up to
2.8 s late before and 0.8 s after, so neither side had quite the full rate.

## Not done

- **2 GiB is missed.** The book, the retained gossip and the headroom come to more. Retention would have to leave memory.
- **Signatures set a floor.** At 12 µs, 120,000 a second are 1.4 cores before anything else. Lower needs either wider vector
  arithmetic, for which I would not write assembly that guards money, or that not every validator checks every signature.
  [Both were built later](../../decisions/ordering/signatures.md).
- **Huge pages for the whole heap.** Forcing them on one of two running validators saved it 5 to 11% of CPU against the other, on
  a starved machine, but took 20 s. Dropped.
- **Disk** is unchanged. After 13 minutes a validator held 1,093 MiB of outcomes, 431 of blocks, 614 of
  consensus log and 133 of ledger. At that rate the default hour of outcomes is 5 GiB: lower `keep_outcomes` on a small disk.
