# Matching one block on several cores

Status: current.

**Problem.** A block's match ran on one goroutine, and took 85 ms on fast machines and 160 to 200 on slow ones. It is on the path of every
fill, and a late block makes the next one larger ([faults at the full rate](../../runs/measurements/faults-at-the-peak.md)). The aim was 1.7 times the speed on
four cores, with the same blocks. **That is missed**: it is about 1.45 times in real validators, and 1.25 in the benchmark.

**Profile** (50,000 actions on 2.7 million resting, busy Xeon, 104 ms): 47 in the cancels, of which 17 went in finding the senders; 47 in the
placements, of which 11 were trades; and most of the rest in expiry and in waiting for the statements' hashes.

## The design

Accounts are split by their first four bits into 16 shards. No cancel of one account depends on another account, so the same code for the
rules now runs shard by shard, each with its own tables and lists.

| Step | Split by | Why the result is the same |
|---|---|---|
| Senders, cancels, sweeps, stranded orders, trimming | shard | Outcomes are ordered only within an account, and the digest is a sum |
| Checking each new order, and storing its proof | shard | The verdict is used only if the account has not changed by its turn. A proof that is not needed is freed |
| Taking removed orders off the ladders | ladder | A queue is the same whichever order leaves it first |
| **Placements, trades, triggers, liquidations** | **not split** | |
| The queues by expiry | one task, beside the last step | Only the start of a block reads them, so they follow the journal |
| Statements and their hashes | shard | Shards are ranges of addresses, so each has one stretch of the list |
| Undo | expiries; four groups of markets; four of shards | They write different fields, and storage is freed afterwards |

The caller takes tasks too, and never waits for a helper to start, so a busy machine gets about the old speed. A block of under 256 envelopes
gets no helper. Only where a proof lies in memory depends on timing, and nothing can observe that.

## Results

0166a32 against 00ec4d3, alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. Every run is shown. **Other work landed
between those commits**, in the ledger, the gate and gossip, so only the rows about the match itself can be put down to this.

Four validators at the full rate (`peak.toml` cut to 10 + 25 s), each pinned to four cores, with the lab on others and a profile being taken.
No run broke a promise.

| | Before | After |
|---|---|---|
| From `read` to `matched`, ms | 81, 82, 83 | 54, 57, 61 |
| Fill p99, ms | 893, 889, 875 | 781, 791, 803 |
| Fill p50, ms | 627, 625, 623 | 564, 570, 578 |
| Cores | 1.86, 1.84, 1.81 | 1.84, 1.92, 1.97 (worse) |
| MiB | 2,171; 2,166; 2,145 | 2,231; 2,176; 2,197 (worse) |

`BenchmarkFollow/3M` with `rate = 50_000`, 40 blocks, pinned. The crash ran at the same time on other cores.

| | Before | After |
|---|---|---|
| Four cores, median ms | 101, 86, 86 | 65, 69, 73 |
| Two cores | 106, 95, 94 | 66, 82, 83 |
| One core | 93, 113, 111 | 99, 106, 103 (within the noise) |
| 20% fall at the peak on four cores: worst match, ms | 740, 469, 517 | 338, 396, 424 (the target of 300 is still **missed**) |
| Bytes an order | 318 | 327 (worse) |

On the busy Xeon, old and new side by side on four cores each, four pairs gave 115 and 83, 108 and 59, 89 and 52, and 96 and 62 ms, as the
work went on; on one core the new code was 3 to 6% slower in each. An undo took 36 ms before and 15 after on four cores, and 32 and 34 on one, in one pair.
Why the EPYC gains less was not found. A guess is that its cores do not all share a cache, so the serial step finds its memory on another core.

**The same blocks.** Before and after this work alone gave the same headers, terms, depth and checkpoints for 7,200 random blocks with 2,400 more
undone, and for 20 blocks of a 20% fall on the full book. `crew_test.go` holds 1, 2, 3 and 16 goroutines to the same blocks and checkpoints, through
undos and stacked blocks, and the model test now runs on four. The simulator has one thread, so it does **not** exercise any of this side by side.

## What lost

- **One lock for marks and deadlines** (fb3bd8c, removed in 00ec4d3). `peak.toml` sets no marks, so it looked free. With every cancel made by
  client ID, a block of 50,000 took 562 ms on the old code, **621 with the lock**, and 286 with trees for each shard (busy Xeon, one run each, a small
  book). That also shows that a cancel by client ID costs several times one by ID, which nothing here mends.
- **Preparing a shard's orders after all its cancels** (fb3bd8c) or after each 32 envelopes (a08971f): no difference could be told from the noise.
  The second is kept, as the envelopes are then in the cache.
- **Reading ahead where outcomes and the journal will be written** (not committed). It moved an eighth of the placements' profile elsewhere, and
  changed nothing: 68 and 73 ms without, 69 and 70 with.

Not built: an arena for each shard, since one deposit could fill each in turn and none gives memory back; and workers for each market during the
placements, since about one order in thirty crosses and would have to wait for them.

## What is left

This was [done later](parallel-placements.md). The placements are over half of what remains on the caller's goroutine, and trades are a third of those. Orders far from the best price could
join their ladders afterwards, and accounts that do not trade could record theirs by shard. Each looks worth about a tenth, and needs a way to
catch up in mid-block. Senders who all choose addresses in one shard get the speed of one core. Nothing here was measured on 60 machines, or under faults.
