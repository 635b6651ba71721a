# Large networks and venues, measured

[Performance](../../../docs/performance.md#conditions) describes the machines and the columns. Times are in ms, and figures in **bold** miss their target.
All these figures are of builds before 0.2.0, and so are older than [protocols 3 and 4](../../../CHANGELOG.md).

## 150 validators

`many-validators.toml` ran once, at the peak, on 150 machines of 4 cores in the five regions. Both phases were sustained, and no promise was broken.

| Phase | Accepted | Fills | Fill p50 / p99 | Target | Cancel p99 | Gap, s | Cores | MiB |
|---|---|---|---|---|---|---|---|---|
| Calm | all | 99% | 684 / **1,230** | 1,200 | 1,334 | 0.7 | 2.0 | 6,756 |
| 49 are down | all | 98% | 1,623 / **2,718** | 2,500 | 2,692 | 1.2 | 2.0 | 7,001 |
| The same, from 10 s after their crash | | | 1,545 / 2,436 | | 2,385 | | | |

The calm phase includes the orders that were in flight at the crash. With 49 down, all 101 other votes are needed, and blocks came 716 ms apart instead of 299.
When calm, the busiest validator sent 42 MB/s, as it does among 60.

## A thousand nodes

[150 validators and 860 observers](../../../lab/machines.md#a-thousand-nodes) ran once under a light load, as processes on 25 machines of 8 cores in the five regions. The observers formed nine tiers.
In 20 s the latest block reached the farthest 547 ms after its votes. In the 20 s after 100 were killed it was 567 ms, and none ceased to serve.

## A large venue

These have a million accounts and 400 markets, on **20** validators of 8 cores, each given 16 GiB. No promise was broken.

| Workload and phase | Accepted | Fills | Fill p50 / p99 | Target | Gap, s | Cores | MiB |
|---|---|---|---|---|---|---|---|
| `big-venue.toml`, its worst phase | all | 99% | 550 / 864 | 1,000 | 0.4 | 2.7 | 8,451 |
| `big-crash.toml`: calm | all | 99% | 566 / 832 | 1,000 | 0.4 | 2.9 | 8,409 |
| Two falls | **90%** | **84%** | 1,829 / **never** | 2,000 | 3.3 | 5.0 | 9,842 |
| A gap in prices, while six fail | **84%** | **63%** | 2,951 / **never** | 3,000 | 4.4 | 5.0 | 12,008 |
| The rebound, with **0.13%** stale fills | 99.8% | 96% | 862 / 1,753 | 3,000 | 0.9 | 4.0 | 11,955 |
| Calm again | 99.8% | 98% | 705 / **1,025** | 1,000 | 0.5 | 4.2 | 13,790 |

111,924 pools were closed by force. One was due for **17.5 s**, against a target of 10. With thousands due, a match takes about a second, so the window fills and orders are shed.
That was protocol 3, and the longest fall took 19 blocks. Protocol 4 takes 9 in the benchmark below, and closes the gap's bankruptcies in one. It has not been shown to meet the target.

## A million accounts

These have 400 markets where it matters, and eight cores of an idle machine. Times are medians of three runs. [The design](../../../internal/core/ledger/doc.go) says how it is done.

| | Figure | Method |
|---|---|---|
| CPU at 200,000 messages/s | 2.43 cores (2.41 to 2.68), against 2.37 (2.13 to 2.59) with 20,000 accounts | [The rig](../../../lab/rig.md), with `big-venue.toml`'s flow for 20 s |
| Memory of that validator | 4,264 MiB, against 3,395 | The same |
| The ledger, for each account with 0, 3 and 30 positions | 212, 569 and 3,184 bytes | `BenchmarkAccounts` |
| What those add to each block in which a price moves. **Plan on a few million open positions at most** | 1, 5 and 130 ms | The same |
| The slowest block when a million switches, switches for quotes or keys run out | 0.29, 0.28 and 0.45 s | `BenchmarkMillionAccounts` |
| The match of half a second of `big-crash.toml`'s worst minute: the mean, and the slowest | 0.16 s, and 0.53 to 0.66 s | `BenchmarkBigCrash`, in six runs |
| The same when a million pay funding | 0.05 s | `BenchmarkManyPools` |
| The same when 100,000 pools are due | 0.14 s | The same, on a busy machine |
| The longest block when 100,000 or a million are bankrupt | 0.8 s, or **5.6 s** | The same, once, on four busy cores |

The benchmarks leave out consensus and the disk. At that size, on four cores of a busy machine, a wiped validator had a book after 51 s.
