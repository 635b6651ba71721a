# Performance up to 0f70929

This was the page on performance until the work on [twice the peak](twice-the-peak.md). "The present code" in it is 0f70929.
[The current page](../../../docs/performance.md) has today's figures.

**At the full peak, on 60 validators in five regions, a crossing order's proven fill takes about 0.9 s at the median and 1.4 s at p99 on slow
hosts.** On fast ones, earlier code took 0.72 and 0.96 s. The targets are **missed** under overload, with copies, on a crash day, under
faults, and with 150 validators. No run gave a wrong answer.

[The next section but one](#since-the-budget-of-work) has the present code's figures. All the sections after it are from before the
[budget of work](../../../internal/core/budget/doc.go), and "the last code" in them and in the conditions means commit 5c9ce8b.

## Conditions

One validator on each virtual machine of 4 AMD EPYC vCPUs and 16 GiB, twelve in each of five regions, with the round trips and jitter of
`workloads/peak.toml` between regions and about 1 ms within one. One 8-core load machine in each region. Scale 1.0, the default config,
every signature and fill checked, durable writes on. Traffic goes through tunnels that use the machines' own cores and have a large MTU,
bandwidth is not capped, and machines differ in speed by up to a factor of two. "Cores" and "MiB" are those of the worst validator that no
fault touched. Times are in ms. Each report is in [results/](../results), under the name in the first column.

**Without faults, the machines matter more than the commit.** They were rented several times, and their hosts are shared. On the *fast* sets a witness
matched a block in about 85 ms; on the *slow* ones it took 160 to 200, and a few machines could not keep up at all. The last code had a set that seems fast, but no older
commit ran on it, so **its gains below are not separated from the machines'**. The journal has alternating runs of [the matcher](../../decisions/matching/parallel-matching.md) and
[the proposer's fix](faults-at-the-peak.md#a-proposer-that-threw-its-own-block-away). The same short run, on the
same machines, before and after the second API, history and the work on faults:

| Machines | a7791c3: fill p50, p99 | Later code | Reports |
|---|---|---|---|
| Fast | 733, 994 | 736, 981 (c54469e) | `before1`, `after1` |
| Slow | 970, 1,601 | 972, 1,608 (8641db9) | `before2`, `after2` |

On one quiet machine with four validators, three alternating runs a side, the later code (0fbe9ba) was a little **slower**: p99 was 927, 887 and 941
against 890, 861 and 884, with 6% less CPU and 16% more memory. Batches waited 20 ms longer to be verified. That has since been
[won back](../../decisions/ordering/overload.md#the-20-ms-that-verification-had-lost); the memory has not.

To repeat a row, run this on every machine ([lab.md](../../../lab/machines.md)):

```sh
make build
bin/halyard-lab join workloads/peak.toml --hosts H0,H1,...,H59 --as $(hostname) --out /tmp/run \
  --clients us-east=C0,us-west=C1,europe=C2,tokyo=C3,singapore=C4 --collector K
```

The short runs use the same load for 10 s unmeasured and 40 s measured, with seed 21.

## Since the budget of work

These runs had slow hosts, which took about 65 ms for the lab's fixed piece of work where fast ones take 45. Only the one under faults broke a promise.

**The peak,** for 15 s unmeasured and 60 s measured, alternately with commit 961dcce, which has none of the new defences or rules:

| Seed | New commit | Fill p50: old, new | Fill p99: old, new | Cores: old, new | MiB: old, new |
|---|---|---|---|---|---|
| 1501 | 58fb2cd | 825, 847 | 1,262, 1,237 | 2.35, 2.39 | 2,855, 2,944 |
| 1502 | 208454d | 842, 873 | 1,261, 1,210 | 2.39, 2.42 | 2,710, 2,914 |
| 1503 | 208454d | 898, 906 | 1,359, **1,586** | 2.46, 2.39 | 2,858, 3,003 |
| 1504 | 208454d | 925, 963 | 1,470, 1,462 | 2.44, 2.56 | 2,810, 2,986 |
| 1505 | 0f70929 | 862, 896 | 1,429, 1,294 | 2.49, 2.36 | 2,734, 2,916 |
| The mean changed by | | +3.1% | +0.1% | −0.1% | +5.7% |

The median is a little worse in every pair. One run's p99 varies by far more than 5%, so five pairs show only that it has not moved much.
An earlier version was 19% dearer in CPU, and [the journal](../../decisions/matching/winning-back-the-peak.md) says how that was won back.

**Under strain.** These are single runs of the code between 58fb2cd and 86b7b49. Each kept stale fills under 0.1% in every phase, refused no useful cancel, and stayed
within 4 GiB. Each **misses** its targets for speed, and [the journal](../../decisions/ordering/work-budget.md#what-still-misses-and-why) says why.

| Report | What is wanted | What was seen |
|---|---|---|
| `overload-and-halt` | At five times the peak, 150,000 messages a second, and a cancel p99 of 2 s | 117,000, and 5.0 s. The last phase was normal, with a fill p99 of 1.6 s |
| `crash-day` | A cancel p99 of 2 s, and a normal last phase | 9.1 s. The last phase had a fill p99 of 4.9 s |
| `copies` | Sustained, with a p99 of 2 s | It degraded after 70 s with no fault. 87% of messages were accepted, and cancel p99 was 12 s |

**With faults,** `faults-at-peak.toml` **misses** its targets, and on slow hosts it broke one promise. Neither run gave a wrong answer, in about a million fills each.

| Run | Phases sustained | Phases with a fill p99 under 4 s | Most stale fills | Most memory | Promises broken |
|---|---|---|---|---|---|
| An early version of the budget, fast hosts (seed 1411; its report was not kept) | 7 of 7 | 4 of 7 | 0.043% | 5.3 GiB | None |
| `faults6`: 0f70929, slow hosts (seed 1418) | 2 of 7 | 1 of 7 | 0.045% | 6.3 GiB | `recovers`: 10 s after the lies, 0.9 blocks a second had a cut, against 2.9 before the faults |

In `faults6` no useful cancel was refused, and the worst phase accepted 81% of messages. But blocks did not become short again, and the last phase's median fill took 2.5 s.
[The journal](../../decisions/ordering/work-budget.md#what-still-misses-and-why) has the causes that are known.

## Without faults

The load was sustained in every row but the one marked, and the history checker found no violation but as noted for `n150-full`.
"Never" means that over 1% of crossing orders, or of cancels, had no result.

| Report | Workload | Commit, machines | Fill p50 | Fill p99 | Target; aim | Cancel p99 | Stale | Block p50, max | Cores | MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak7` | `peak.toml`, seed 307 | **5c9ce8b**, fast | 716 | **959** | 2,000; 1,200 | 1,006 | 0.000% | 278, 901 | 2.04 | 3,243 |
| `peak6` | seed 206 | 46dfa9b, slow | 960 | **1,833** | | 2,068 | 0.012% | 331, 1,467 | 2.62 | 4,455 |
| `peak5` | seed 205 | 4655238, the same | 982 | **1,736** | | 1,948 | 0.029% | 352, 1,220 | 2.59 | 4,550 |
| `peak4` | seed 204 | 0fbe9ba, slower | 1,197 | **2,703** | | 3,016 | 0.57% | 380, 1,489 | 2.65 | 4,870 |
| `peak1` | seed 1 | cf3bd6f, fast | 702 | **977** | | 1,055 | 0.002% | 285, 669 | 2.28 | 2,898 |
| `peak2` | seed 102 | 277f304, fast | 704 | **1,048** | | 1,139 | 0.002% | 274, 1,083 | 2.39 | 2,951 |
| `peak3` | seed 103 | 277f304, fast | 686 | **1,014** | | 1,193 | 0.004% | 277, 932 | 2.59 | 2,932 |
| `unbatched2` | `peak-unbatched.toml` | **5c9ce8b**, fast | 980 | **1,704** | 2,000; 1,500 | 2,027 | 0.000% | 330, 891 | 2.69 | 4,938 |
| `unbatched` | the same | cf3bd6f, fast | 831 | **1,296** | | 1,478 | 0.002% | 316, 774 | 2.90 | 3,206 |
| `jump3` | `price-jump.toml`, in the jump | **5c9ce8b**, fast | 1,294 | **2,600** | 4,000; 2,000 | 2,709 | 0.000% | 395, 1,630 | 2.64 | 3,986 |
| `jump` | the same; **not sustained** | cf3bd6f, fast | 2,545 | **7,705** | | never | 1.5% | 520, 2,676 | 2.85 | 3,661 |
| `jump2` | the same, after [a fix](bugs.md) to load shedding | 277f304, fast | 1,108 | **3,680** | | 4,223 | 0.13% | 394, 1,747 | 2.94 | 3,480 |
| `n150` | `peak.toml` on **150** validators, short run | 277f304, fast | 774 | **1,205** | 3,000; 2,000 | 1,291 | 0.005% | 307, 700 | 2.27 | 2,350 |
| `n150-full` | the whole file, sealing every 100 ms as is now the default | 98d5d77, slower | 1,678 | **never** | | never | 4.2% | 500, 6,234 | 2.41 | 5,421 |

- `peak7` meets every target of the peak, and both aims for latency. **`unbatched2` is slower than the earlier run**, and misses its aim: a few validators could not
  verify fast enough, fell behind and fetched checkpoints. Whether the code or the machines are to blame is not known.
- On the slow machines the fill target was met, but 2.5 cores and 4 GiB were **missed**, and so was 2 s for cancels in one run of two. A validator
  that falls behind sheds load: 433 cancels were refused in `peak6`. The aim of 2-core machines and 2 GiB is missed everywhere.
- `peak4` and `n150-full` **miss**, and both decayed as they ran: machines that could not keep up had all the others write checkpoints, again and again.
  [That was then limited](faults-at-the-peak.md) (8641db9), but 150 were not run again. A first try with 150, sealing every 25 ms, was
  stopped after a minute with fills at 3.5 s.
- The checker **failed** `n150-full`, with six violations: three validators leapt over the last height by a checkpoint, so their books could not be
  compared there. No book or fill differed.
- The jump meets its target, in one run of the last code, and misses its aim. Its blocks hold up to 12,000 fills, and take twice as long to match.
  In the jump phase of `jump3`, 8,903 crossing orders found no bid; the format reports those and does not count them.
- Order gossip is received 1.00 times over at the median (target 1.5). The worst validator had 1.00 in `peak7`, but one that was catching up had 1.67 in `unbatched2`, 1.84 in `peak6` and 2.00 in `peak5`.
- **A wiped validator** at the peak voted after 4 s and had its book after 18 s (`power`; targets 60 and 120 s). The chain was only 200
  blocks long, too short for state sync.
- **Hyperliquid's API**: with 2,000 sockets and 5,000 requests a second on one 4-core validator, ccxt had its committed answer in 614, 557 and
  576 ms at p99 (target 800; [conditions](crowd-benchmark.md#on-separate-machines)).

## Where the time goes

Means in `peak7`. The report has them as `stages_ms`, and the admin port's `/metrics` as histograms.

| From | To | Time |
|---|---|---|
| Sending | the cut of its block | 253, of which 6 to be admitted, up to 40 to be sealed, 80 to reach a peer and be verified; the rest is waiting |
| The cut | a witness has the request | 61 |
| | it has matched | 131 |
| | the proposer has 20 signatures | 150 |
| | it proposes, the block before having committed | 197 |
| | a voter has the block | 268 |
| | and has checked it | 270 |
| | committed, and served | 461 |

Matching is about 65 ms of 718, and a witnessed block now waits 47 ms for its parent. So a faster matcher would buy margin, but little time. The rest is
distance and waiting for the next cut.

## With faults

On the last code `faults-at-peak.toml` is sustained throughout, and **misses its target in one phase of seven**. No run had a violation. The targets are a
fill p99 of 4 s in each phase (aim 2.5), and no gap between blocks over 5 s (aim 2). The table gives that p99; a star marks a phase whose load was not sustained.

| Phase | `faults5` (**5c9ce8b**, fast) | `faults4` (46dfa9b, slow) | A shorter schedule (fast, unchecked) | `faults3` (8af8b60, fast) | `faults2` (277f304, fast) | `faults` (cf3bd6f, fast) |
|---|---|---|---|---|---|---|
| Orders reach 20 validators 3 s late | 1,168 | 2,081 | | 1,380 | 1,248 | 1,305 |
| They do not reach them at all | 1,086 | 2,744 | 1,113 | 1,189 | 1,174 | 1,188 |
| Those catch up | 1,658 | never | 1,686 | never* | 1,939 | 2,217 |
| 19 crashed, then 20 more lagging | 2,941 | never* | 3,831 | never* | 5,162 | never* |
| The 19 restart | **5,698** | never* | 4,279 | never* | 4,284 | never* |
| The 19 lie | 2,296 | never* | 2,978 | never | never* | never* |
| No faults | 1,395 | 3,830 | 1,367 | 1,620 | never* | 2,547 |
| Longest gap between blocks | 3,116 | 4,794; 7,253 between those that trade | 2,238 | 8,292 | 3,660 | |

In `faults5` one height took 3.1 s just as the 19 came back, for a reason that was not found. Clients failed over, the next three blocks were large, and for
some seconds lanes shed load: 51 crossing orders and 2,375 cancels were refused. Fills were back to 1.4 s within 15 s.

With 19 down and 20 lagging, a block needs 20 of the other 21 to match it, so the second slowest machine sets the pace. On the slow machines of `faults4`
the worst phase accepted 84% of messages, with a median fill of 10.7 s. Two causes of that [have since been removed](faults-at-the-peak.md), but the last code has not
run on slow machines. The liars of earlier runs may not have told `break_priority` ([why](../reviews/audit.md#what-it-found)); those of `faults5` told every lie.
[The audit's schedule](../reviews/audit.md#poor-but-within-the-promises) is harsher, and met 4 s in only two phases of six.

**Power loss** (`power`, `workloads/power-loss.toml`, unsynced writes dropped), no violation and no fill lost. With 19 down p99 was 3,430 and
the load was sustained. After all 60 lost power, blocks stopped for 11.5 s, outage included; the book was reset, and trading went on. The
power was cut 5 to 20 s later than the file says.

## The limit

`workloads/limit.toml` (277f304; not repeated on the last code), 20 s a step. Its history check was stopped before it ended, so these figures (`limit-unchecked.txt`) are **unchecked**.

| Messages/s | Accepted | Sustained | Fill p99 | Match, mean | Block p50 | Cores |
|---|---|---|---|---|---|---|
| 180,000 | all | yes | 1,133 | 124 | 309 | 2.6 |
| 240,000 | 99.95% | yes | 2,474 | 251 | 438 | 3.0 |
| 300,000 | 94% | no | never | 521 | 900 | 2.9 |
| 900,000, for 60 s | 42% | no | never | 465 | 943 | 3.0 |

The limit is between 240,000 and 300,000, which **misses** the aim of 300,000. Matching then ran on one goroutine. A longer interval makes a larger
block, and there the time to match and send it outgrows the interval. Blocks kept coming throughout, at most 2 s apart. From 30 s after the
minute of overload p99 was 2,259, which **misses** the 2 s target; memory had reached 7.4 GiB, and some books still trailed.

## Memory over 30 minutes

`workloads/soak.toml`, 4 validators in one region (`soak`, 070c0c3): sustained throughout, with no violation in 4,265,770 fills. Of the largest validator:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| MiB | 3,078 | 3,218 | 3,263 | 3,358 | 3,344 | 3,359 |
| Live ledger records | 69,284 | 68,639 | 65,920 | 64,133 | 65,175 | 65,908 |

These orders expire soon, and the run is from before [records were folded](../../decisions/ledger/order-records.md). Orders that live for weeks now leave
at most two records for each that is open, and expired records stay a little longer.

## Beside the baseline and the bare engine

Short runs, one each, on the same machines.

| | Fill p50 | Fill p99 | Block p50 | Cores | MiB |
|---|---|---|---|---|---|
| `baseline`: [901e050](baseline.md), with today's lab and its 250 ms least interval | 1,085 | 1,779 | 640 | 2.18 | 4,499 |
| `direct`: cf3bd6f | 690 | 924 | 275 | 2.05 | 2,112 |
| Ratio | 0.64 | 0.52 | 0.43 | 0.94 | 0.47 |

Bare CometBFT with its own flooding, 20 peers each and random 256 KiB blocks, made a block every 331 ms on 0.36 cores, as seen at one
validator over 25 s. Halyard's blocks at the peak are of about that size, by estimate, and come in 0.83 of the time, because votes and blocks go
[straight to every peer](../../decisions/consensus/consensus-gossip.md).

The other reports are of the designs compared in the journal: [`series`, `overlapped` and `overlapped-500ms`](../../decisions/consensus/overlapping-the-witness-round.md),
[`relay`](../../decisions/ordering/spreading-batches.md), `faults-short1`, [the shorter schedule's first run](faults-at-the-peak.md), `outside` and `second-audit`, [the audits](../reviews/audit.md), `faults-short2-unchecked.txt`, the shorter schedule above,
and `faults-first`, the fault run that led to [majorities](../../decisions/consensus/passing-over-proposers.md).

## As the network grows

| Validators, at the full peak | Cores | Received, MB/s | Fill p99 |
|---|---|---|---|
| 4, in one region, each with a quarter of the clients (the mean, in the soak) | 1.9 | | |
| 60 (`direct`, short run) | 2.05 | 7.3 | 924 |
| 150 (`n150`) | 2.27 | 8.2 | 1,205 |

Cost hardly grows, because most of it is checking and matching the same orders. On paper, at 1,000 the first thing to break is direct push:
the busiest origin would upload its lane 999 times, hundreds of MB/s ([relays](../../decisions/ordering/spreading-batches.md) are the remedy). Next come
2,000 vote signatures a block on CometBFT's one goroutine, adverts that grow with n² for each validator, and 5,000 connections each.
