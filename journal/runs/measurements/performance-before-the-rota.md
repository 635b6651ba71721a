# Performance up to db3998e8

This was the page on performance until [the rota](../../decisions/consensus/the-rota.md), [the window](../../decisions/ordering/stated-capacity.md) and [cheaper messages](../../decisions/ordering/cheaper-messages.md). "This code" and "new" in it mean commits up to db3998e8.
[The current page](../../../docs/performance.md) has today's figures, and [the page before this one](earlier-performance.md) still older ones.

**With 20,000 separate bots at the full peak, on 60 validators in five regions, a crossing order's proven fill takes 0.78 s at the median and 1.3 s at p99.**
That is on slow shared hosts. On such hosts the targets are **missed** at twice the peak, on a crash day, with 19 validators down, and with 19 liars that stall.
No run that was judged gave a wrong answer.

## What the fixes cost

**Every figure for 60 machines on this page is of code from before the fixes of [the numbered bugs](../../../README.md#the-numbered-bugs).**
Each bug's file says what its fix cost. The largest costs are the saved book's checkpoints, the voter's check by every witness, and a round trip for each question about the present.

These are the medians and ranges of three runs of each commit, taken in turn. Each is `peak.toml` at full scale, for its full 300 s, on four validators that share one
otherwise idle machine of 32 cores with the load. All six sustained the peak, met every target and broke no promise.

| | Before (af213d3) | After (1e0960dc) |
|---|---|---|
| Fill p50, ms | 457 (457 to 458) | 479 (475 to 479) |
| Fill p99, ms | 655 (655 to 657) | 681 (678 to 682) |
| Slowest fill, ms | 732 (725 to 754) | 790 (788 to 810) |
| Block p99, ms | 289 (288 to 294) | 305 (297 to 306) |
| Cores | 1.90 (1.88 to 1.91) | 2.24 (2.22 to 2.25) |
| Sent to other validators, MB/s | 7.89 in each run | 7.89 in each run |
| Memory, MiB | 2,758 (2,750 to 2,768) | 3,576 (3,498 to 3,612) |
| Data on disk at the end, MiB | 1,752 (1,752 to 1,757) | 3,693 (3,677 to 3,762) |

The last four rows are of the worst validator. Changes that came after 1e0960dc are not in these figures.
The fixes add 22 ms to the median fill and 26 ms at p99. They take 18% more processor time, 30% more memory and 2.1 times the disk. In every row but the bytes sent, each new run was worse than each old one.
The most memory in these 300 s, 3,612 MiB, is 88% of the target of 4 GiB.
To repeat a run, use `bin/halyard-lab run workloads/peak.toml --validators 4 --out DIR --keep-homes`, and then `du -sm DIR/homes/*/data` for the last row.
Some bugs' files quote an earlier comparison of af213d3 with c18674b. It measured only 90 s, so its memory and disk are lower.

On a machine that was short of processors, the checkpoint that all validators write at one height ([bug 38](../../bugs/fixed/recovery/bug-38-too-few-books.md)) came with about 10 s at half the usual pace of blocks.
It has since been synced in small pieces, and no gap between blocks in the runs above was over 383 ms. Validators of four cores may still feel it more than these did.

**When all four are killed at once** under the peak, with 3.1 million orders resting, no order or outcome is lost. The first fill comes 18.6 s (17.5 to 21.1) after the kill.
[The journal](../../decisions/storage/saved-book.md#all-killed-at-the-peak) has those runs, which are of 6e9f281. They missed the target for stale fills, because of [bug 125](../../bugs/fixed/ordering/bug-125-restart-drops-waiting-cancels.md).
Three runs with its fix had at most 0.001% in the minute after the kill, against a target of 0.1%.

### The later fixes, on 60 validators

The fixes between 8a411e6 and 0eef154 (bugs 44, 113, 114, 122, 124, 125, 127, 128 and 134 among them) changed gossip, the engine and the budget. **Their main cost is bandwidth: 2.3 times the bytes, at a light load.**
These are the medians of three runs of each commit, taken in turn, with ranges in brackets. Each is `make faults`: 60 validators and a hundredth of the peak, on one otherwise idle machine of 32 cores.
All six sustained every phase, accepted at least 99.9% of the load, had no stale fill and broke no promise.

| Phase | Fill p50, ms: old, new | Fill p99, ms: old | New | Block p99, ms: old, new | MB/s sent: old, new |
|---|---|---|---|---|---|
| Orders reach 20 late, and then not at all | 944, 919 | 1,536 (1,520 to 1,713) | 1,467 (1,270 to 1,605) | 738, 536 | 0.40, 0.94 |
| 19 crash, and then 20 more lag | 1,243, 1,232 | 2,161 (1,777 to 2,766) | 2,273 (1,921 to 3,242) | 755, 1,033 | 0.38, 1.02 |
| The 19 restart | 865, 854 | 3,923 (2,505 to never) | 2,974 (2,784 to 3,572) | 1,282, 1,735 | 0.43, 1.21 |
| The 19 lie | 1,024, 1,101 | 1,749 (1,740 to 1,989) | 1,978 (1,978 to 2,052) | 1,291, 1,433 | 0.44, 1.86 |
| The 20 s after the lies | 901, 935 | 1,513 (1,463 to 1,720) | 1,472 (1,402 to 1,493) | 596, 564 | 0.34, 1.80 |

- What is sent is the mean of the validators that no fault touched. The most that one of them sent in any phase rose from 1.3 to 2.7 MB/s.
  Over a whole run the links carried 7.2 GB (7.1 to 7.3) before, and 16.5 (15.3 to 16.6) after. The larger and more frequent adverts of bugs [44](../../bugs/fixed/consensus/bug-44-turns-in-a-row.md) and [114](../../bugs/fixed/ordering/bug-114-relay-hides-a-cancel.md) would explain that, but the bytes were not counted by kind.
- The whole machine, with the lab, used 5% more processor time: 4,039 core-seconds (4,033 to 4,052) before, and 4,243 (4,157 to 4,261) after.
- The worst validator ended with 460 MiB (460 to 475) before, and 465 (463 to 466) after.
- A phase has only some hundreds of fills, so its p99 varies widely, and the old and new ranges overlap in every phase. The first two runs of 8a411e6 also waited longest for their processors, which flatters the new code.

**Not measured:** 60 validators at the full peak or with no fault at all, each fix apart, a lane that is busy enough to use relays, and, on 60 validators, the fixes after 0eef154, some of which change gossip again.

## Conditions

- Each validator has a virtual machine of 4 AMD EPYC vCPUs and 16 GiB. There are twelve in each of five regions, with the round trips and jitter of `workloads/peak.toml`.
- The load comes from five or six machines of 8 cores. The scale is 1.0, the config is the default, every signature is checked, and durable writes are on.
- The hosts are shared. *Slow* ones took about 67 ms for the lab's fixed piece of work, and *fast* ones about 46.
- Traffic goes through tunnels, which use the machines' own cores and have a large MTU.
- Each row is one run. Times are in ms. "Cores" and "MiB" are those of the worst validator that no fault touched.
- "Never" means that over 1% of crossing orders had no result.

The reports are in [results/](../results), under the names in the first column. To repeat a row, run this on every machine ([lab.md](../../../lab/machines.md)):

```sh
make build
bin/halyard-lab join workloads/real-clients.toml --hosts H0,H1,...,H59 --as $(hostname) --out /tmp/run \
  --clients us-east=C0,us-west=C1,europe=C2,tokyo=C3,singapore=C4 --collector K
```

## The peak

The peak is 120,000 orders and cancels a second, with 3 million orders resting. In these runs the bots share connections. They alternate with commit 961dcce on the same
slow hosts, and each measures 60 s where `peak.toml` has 300.

| Reports | Fill p50: old, new | Fill p99: old, new | Cores: old, new | MiB: old, new |
|---|---|---|---|---|
| `pair1-old`, `pair1-new` | 923, 703 | 1,450, 975 | 2.32, 1.79 | 2,783, 2,473 |
| `pair2-old`, `pair2-new` | 931, 701 | 1,438, 1,025 | 2.37, 1.86 | 2,754, 2,441 |
| `pair3-old`, `pair3-new` | 925, 677 | 1,446, 951 | 2.33, 1.77 | 2,856, 2,428 |
| New over old | 0.75 | **0.68** | **0.77** | 0.87 |

The targets are a p99 of 1.2 s, and 0.75 of the old p99 and CPU. The one for CPU is **missed**, and so are the aims of 600 and 800 ms.
The new code is fadff42, or in the first pair bf98cf0, which lacks one small fix.

## Separate bots

Each of 20,000 bots has a connection of its own, and uses the real Go client. These runs are of 80ba154 on slow hosts, with every validator capped at 1 Gbit/s.

| Report | The bots talk to | Fill p50 | Fill p99 | Target | Cores | MiB |
|---|---|---|---|---|---|---|
| `real-clients` | The validators | 776 | **1,264** | 2,000 | 2.06 | 2,828 |
| `observers` | Ten observers, with the validators' public ports closed | 753 | **1,489** | 2,000 | 1.90 | 2,517 |
| | The same, as the two busiest observers are killed | 822 | **1,653** | 4,000 | 2.04 | 2,990 |

- The load generator itself ran 380 to 670 ms late at p99, and the latencies include that.
- The busiest validator sent 0.4 Gbit/s. The busiest observer used 2.0 cores.
- Each 1,000 clients cost a validator [0.20 to 0.27 cores](twice-the-peak.md#separate-clients-on-slow-hosts), which **misses** the target of 0.2.

## Heavier loads

| Report | Workload | Hosts, commit | Accepted | Fill p99 | Cancel p99 | Verdict |
|---|---|---|---|---|---|---|
| `double-fast` | Twice the peak, for 60 s | fast, 7a993b6 | all | 1,343 | 1,422 | Within 2 s |
| `double-slow` | `double-peak.toml` | slow, 80ba154 | 89% | never | 3,173 | **Missed** |
| `crash-day-fast` | `crash-day.toml`, in its two falls | fast, 7a993b6 | 99.3%; 99.5% | never; 3,251 | 3,574; 2,744 | **Missed** |
| `crash-day-slow` | The same | slow, 80ba154 | 75%; 86% | never | 10,479; 3,876 | **Missed** |
| `unbatched-copies` | A signature for each message, sent to two validators, for 60 s | fast, 7a993b6 | all | 956 | 1,000 | Within 2 s |
| `wallets-half` | Half of the traders sign with wallets, for 60 s | fast, 7a993b6 | all | 815 | 842 | Within 2 s |
| `busy-lane` | One validator takes 40% of the orders, capped at 1 Gbit/s, for 60 s | slow, 80ba154 | all | 1,340 | 1,487 | Within 2 s |
| `stalling-liars` | 19 liars stall as long as they can | slow, 80ba154 | 80% | never | 11,925 | **Missed:** gaps of 7.4 s, and 4,350 MiB |

In every one of them, stale fills were under 0.02% and no useful cancel was refused. So under strain makers are protected, and what suffers is new orders and time.
[The journal](twice-the-peak.md) has the causes of the misses. The reports of 7a993b6 come from a build that also logged its budget each second.

## With faults

This is the fill p99 in each phase of `faults-at-peak.toml`. The target is 4 s, with the load sustained.

| Phase | Fast hosts, 7a993b6 | Slow hosts, fadff42 |
|---|---|---|
| Orders reach 20 validators 3 s late | 1,093 | 1,186 |
| They do not reach them at all | 1,004 | 1,202 |
| Those catch up | 1,809 | **4,167** |
| 19 crash, and then 20 more lag | 2,950 | **never;** 96% accepted |
| The 19 restart | 3,181 | **never;** 97% accepted |
| The 19 lie | 1,548 | 2,198 |
| No faults | 1,037 | 1,235 |
| Most memory, against a limit of 4,096 MiB | **4,111** | **4,360** |
| The record | No violation in 1,070,901 fills | **Not judged:** two machines were lost after the load |

Stale fills were under 0.1% in every phase of both. Neither run's report was kept.

## Where the time goes

These are means in `pair3-new`. A report has them as `stages_ms`, and the admin port's `/metrics` as histograms.

| From | To | Time |
|---|---|---|
| Sending | The cut of its block | 248 |
| The cut | A validator has been told of it | 60 |
| | The proposer has matched it, and proposes | 114 |
| | A validator has matched it | 145 |
| | A voter has the block | 206 |
| | The block is committed | 402 |
| | The client holds the proven fill | 429 |

Matching takes about 80 ms of 677. The rest is distance, and waiting for the next cut.

## Not measured on this code

Five times the peak (`overload-and-halt.toml`), three copies of every request (`copies.toml`), 150 validators, and 30 minutes at the peak.
Earlier code **missed** its targets in the first three. [The earlier figures](earlier-performance.md) have those runs.
