# The release on separate machines

**Question.** Does one plain build of the finished code meet the targets for latency and size, over whole workload files and with default settings?
The figures so far are of shortened files, of builds that logged each step, or of a third of the validators, and `many-validators.toml` has never run.
One machine of 32 cores cannot say: it gives the full peak to at most nine validators, and the targets name 30, 60 and 150, each with 4 or 8 cores of its own. Those numbers, with machines for the load and the checker, are the smallest that answer.

**Answer.** Yes for the peak, separate bots, wallets and the bound on memory. No for the tail in one city, for 150 validators, and for latency under faults in 4 GiB. The runs on 8 cores were not made.
[The performance page](../../../docs/performance.md) and [the page on size](large-networks.md) have the figures, which are of c932aa17.

## The runs

Each ran once, in this order, and the checker found no violation in any. The first five had the same 60 hosts. No slow host was replaced.

| Workload | Seed | Fills checked | Fill p50 / p99 of its worst phase, ms |
|---|---|---|---|
| `peak` | 9301 | 789,805 | 582 / 829 |
| [`peak`, with db3998e8](../results/peak-db3998e8.json) | 9301 | 791,207 | 898 / 2,188 |
| `real-clients` | 9302 | 449,796 | 593 / 837 |
| `wallets-all` | 9303 | 467,281 | 645 / 916 |
| `down-and-lagging`, with `memory_mib=4096` | 9304 | 393,633 | 1,564 / never |
| `many-validators` | 9305 | 243,496 | 1,623 / 2,718 |
| `one-city` | 9306 | 366,352 | 136 / 505 |

**Not run:** `big-venue`, `big-crash` and `half-a-million` on 60 machines of 8 cores. After `many-validators`, an interruption on our side left 161 machines idle for six minutes, which used the time and the allowance meant for `big-venue`.
The four workloads with faults were not repeated on this build with default settings.

## What they showed

- **The p99 is 0.38 of db3998e8's,** where the target is 0.5. That is one pair of runs, eight minutes apart. The worst validator used 1.7 cores against 2.1, but 8,371 MiB against 4,024, and sent 43 MB/s against 16.
- **One slow host did not slow the peak.** It lost 1.7 of its 4 cores to other guests (1.0 in db3998e8's run), trailed by over 200 blocks, and fetched a peer's book three times.
- **The bots' tail was probably the load generator's.** With fewer garbage collections it was 43 ms late at p99 instead of 993, and the fills' p99 fell from 1,804. The validators' code changed too, so the two gains are not separated.
- **In 4 GiB, the lag's onset cost three rounds in a row.** Heights 260 to 262 each went to round 1, and two had no fills. One proposer declined, and another's cut was refused as not level. The backlog passed the window, and 665 crossing orders of that phase got no fill.
  Later four untouched books fell behind while the 19 returned. No node logged that it was short of memory, and we made no run with 16 GiB on these hosts, so **memory is not shown to be the cause.** `faults-at-peak` missed in the like phase with 16 GiB.
- **One city was worse than its rehearsal,** which gave 119 / 295 on 20 validators for 60 s. Three books fell behind, one by 1,385 blocks. In the slowest fill, and in the first of three orders that got none, a client had moved *to* a validator whose book was behind. We did not trace the rest of the tail.
- **With 49 of 150 down, the time is in the votes.** A block was with the voters at 419 ms, and committed at 1,029. When calm those were 200 and 405. No validator used over 2 cores. It was not traced further.
