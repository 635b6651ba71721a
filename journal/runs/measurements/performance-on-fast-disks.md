# Performance on fast disks, before protocol 3

The manual gave these figures until [those on capped disks](a-third-missing-on-uneven-hosts.md) replaced them. This is its text as it stood.

**At the peak, on 60 validators in five regions, a crossing order's proven fill takes 0.58 s at the median and 0.82 s at p99.** The *peak* is 120,000 orders and cancels a second, with 3 million orders resting.
Halyard carries it with 19 validators down and 20 more lagging, under 19 liars, and on a crash day. It sheds orders at 500,000 messages a second.
**Targets for latency are missed** with 19 down, on 2 cores, and on 150 validators. No run that was judged gave a wrong answer or lost a fill.

**Every figure from separate machines is older than [protocols 3 and 4](../../../CHANGELOG.md),** and than the last few of 0.2.0. The journal has [what the fixes cost](cost-of-the-fixes.md) on one machine.

## Conditions

- Each validator has a shared virtual machine of 4 AMD EPYC vCPUs (with AVX-512 IFMA, where that was checked) and 16 GiB. There are twelve in each of five regions, with the round trips and jitter of `workloads/peak.toml`.
- The hosts are uneven: the lab's fixed piece of work took 38 to 112 ms on them, with a median of about 62. Traffic goes through tunnels, which use the machines' own cores and have a large MTU.
- Five machines of 4 or 8 cores send the load, and a sixth checks the record against [every promise](../../../lab/judge/README.md).
- Unless its row says otherwise, each workload file ran whole and **once**, at full scale, with default settings and a new seed. Every signature is checked, and durable writes are on.
- **Figures marked † are of still earlier builds,** on other hosts. So are those of named benchmarks, of an idle disk, and all from [old receipts](#old-receipts) on.

Times are in ms. *Fills* is the share of those that an ideal engine would make, and *gap* is the longest time in which no client got one. "Never" means that over 1% of crossing orders had no fill.
Cores and MiB are those of the worst validator that no fault touched in that phase. Figures in **bold** miss their target.

[results/](../results/fast-disks) has some of the reports, with their seeds. To repeat a run, start this [on every machine](../../../lab/machines.md):

```sh
make build
bin/halyard-lab join workloads/peak.toml --hosts H0,H1,...,H59 --as $(hostname) --out /tmp/run \
  --clients us-east=C0,us-west=C1,europe=C2,tokyo=C3,singapore=C4 --collector K
```

## With no faults

| Workload | Accepted | Fills | Fill p50 / p99 | Target | Cancel p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|
| `peak.toml` | all | 99% | 576 / 815 | 600 / 850 | 858 | 1.9 | 7,674 |
| `one-city.toml`: 30 validators, 2 ms apart | all | all | 115 / 298 | 150 / 300 | 326 | 2.6 | 7,690 |
| `real-clients.toml` †: 20,000 separate bots | all | 99% | 593 / 837 | Within 15% of the peak's | 901 | 1.9 | 7,574 |
| `wallets-all.toml` †: wallets sign everything | all | 98% | 645 / 916 | Sustained | 1,006 | 2.5 | 7,728 |
| `half-a-million.toml` †, on 8 cores and 32 GiB | **72%** | **61%** | 3,242 / **never** | p99 1,500 | 5,293 | 4.4 | 10,673 |

One city meets its p99 by only 2 ms, so another run may miss it. In both of the first two runs one slow host's book fell behind, and [clients moved](../../../docs/api/submitting.md#sending-again).
At the peak the median validator took 1.4 cores and 7,036 MiB, of which 3 GiB was spare memory that a node no longer takes. It sent 4 MB/s, and the busiest sent 47.
For the 20,000 bots the lab raised the limits of an address, and its load generators ran with `GOGC=1500`, `GOMEMLIMIT=24GiB` and huge pages. The validators did not.

**Validators of 2 shared cores do not carry the peak** †, even with the clients on observers: they refused 18% of it, and fills took 2 to 4 s, against a target of 1.2.
Tunnels and other guests took 0.7 of those cores. [Whole cores](#with-faults) do better.

Of 500,000 messages a second, sent by ten machines, the network carried 361,000, with 19,200 fills. The median host had matched a block 640 ms after its cut, so blocks were slow and [the window](../../../internal/core/budget/doc.go) stayed full.

## With faults

Every phase should be sustained, with no gap over 5 s. The target is for the p99 of fills and of cancels.

| Workload and phase | Accepted | Fills | Fill p50 / p99 | Cancel p99 | Target | Gap, s | Cores | MiB |
|---|---|---|---|---|---|---|---|---|
| `down-and-lagging.toml`: 19 are down | all | 97% | 1,661 / **2,731** | **2,856** | 2,500 | 1.7 | 1.9 | 6,160 |
| The same, from 10 s after their crash | | | 1,550 / **2,712** | **2,861** | 1,500 | | | |
| 20 of the others lag too | 99.9% | all | 1,910 / **4,543** | **4,833** | 2,500 | 3.4 | 1.9 | 6,788 |
| All come back | all | all | 891 / **2,634** | **2,773** | 2,500 | 1.3 | 2.7 | 7,816 |
| Calm | all | 99% | 716 / 1,022 | 1,064 | 2,500 | 0.4 | 2.9 | 7,838 |
| `down-and-lagging.toml` † with `memory_mib=4096`: 19 are down | all | 98% | 983 / 2,185 | 2,262 | 2,500 | 1.7 | 1.7 | 3,459 |
| The same, from 10 s after their crash | | | 958 / 1,492 | **1,599** | 1,500 | | | |
| 20 of the others lag too | 99.1% | 98% | 1,564 / **never** | **5,530** | 2,500 | 4.1 | 1.7 | 3,778 |
| All come back | 99.9% | all | 898 / **3,156** | **2,508** | 2,500 | 1.1 | 2.7 | 3,870 |
| Calm | all | all | 703 / 1,022 | 1,080 | 2,500 | 0.4 | 2.6 | 3,943 |
| `faults-at-peak.toml` †: orders reach 20 late | all | 99% | 620 / 1,259 | 1,518 | 2,500 | 0.9 | 1.8 | 6,684 |
| They do not reach them at all | all | 99% | 608 / 883 | 939 | 2,500 | 0.4 | 1.8 | 6,876 |
| Those 20 catch up | all | 98% | 664 / 1,527 | 1,595 | 2,500 | 1.3 | 2.4 | 7,669 |
| 19 are down, and then 20 more lag | 99.9% | 99% | 1,442 / **4,424** | **4,633** | 2,500 | 3.9 | 1.5 | 7,557 |
| The 19 restart | 99.9% | all | 802 / 2,002 | 2,089 | 2,500 | 1.0 | 3.0 | 8,390 |
| They lie | all | 98% | 698 / 1,686 | 1,747 | 2,500 | 1.2 | 2.4 | 9,566 |
| Calm | all | 98% | 680 / 983 | 1,030 | 2,500 | 0.4 | 2.5 | 8,563 |
| `stalling-liars.toml` † | all | all | 839 / 1,413 | 1,435 | 3,000 | 1.1 | 2.2 | 7,151 |
| Its last minute | | | 832 / 1,210 | 1,259 | 1,500 | | | |
| `crash-day.toml` †: calm | all | 99% | 573 / 818 | 951 | 2,500 | 0.4 | 2.5 | 5,625 |
| The first fall | all | 99% | 749 / 1,139 | 1,344 | 2,500 | 0.5 | 2.7 | 7,626 |
| The second | 99.8% | 98% | 796 / 1,396 | 1,550 | 2,500 | 0.9 | 2.8 | 7,642 |
| Calm again | 99.8% | 98% | 616 / 920 | 961 | 2,500 | 0.4 | 2.8 | 8,201 |

The checker found no violation. Stale fills were under 0.01% in every phase, against a limit of 0.1%. `faults-at-peak.toml` ran on a build that also logged every vote.

- **With 19 down, every other vote is needed,** so blocks go at the pace of the slowest host. In the first run two of the 41 lost 1.3 and 2.0 cores to other guests, which is [the likely cause](../../decisions/consensus/slow-hosts-in-a-bare-quorum.md) of its slow blocks.
- **The start of a lag costs rounds.** In that run four laggards in a row declined their turns, and 0.2% of the phase's crossing orders got no fill.
- **A calm last phase should be within a quarter of a calm run's p99.** The first misses that by 3 ms.
- **The stalling liars never vote,** so [nobody waits for them](../../../internal/consensus/rota/doc.go). Liars that vote each waste a turn before they rest.
- **Given 4 GiB, every validator stayed within it.** By default a node uses [the memory that it finds](../../../docs/operating/install.md#hardware), so the other runs **miss** that target.
- **Nine validators of two whole cores sustain `down-and-lagging.toml`, but missed its p99 in one run of three.** On an idle machine with AVX2, every phase accepted 99.9% and made 98% of its fills, with no gap over 1.6 s.
  The worst p99s of fills / cancels were 1,258 / 1,346 from 10 s after the crash, **2,618 / 2,605** in the lag, 1,658 / 1,854 on the return and 1,199 / 1,256 when calm. They held up to **7,783** MiB. [Each run](../../decisions/consensus/slow-hosts-in-a-bare-quorum.md#the-final-build) is listed.

## Where the time goes

These are means in the run of `peak.toml`. A report has them as `stages_ms`, and the admin port's `/metrics` as histograms.

| From | To | Time |
|---|---|---|
| Sending | The cut of its block | 227 |
| The cut | A validator has been told of it | 57 |
| | The proposer has matched it, and proposes | 82 |
| | A validator has matched it | 136 |
| | A voter has the block | 159 |
| | The block is committed | 341 |
| | The client holds the proven fill | 350 |

Matching takes about 70 ms of 577. The rest is distance, and waiting for the next cut.

## What a message and a fill cost

These are microseconds of one validator's CPU, by [the method of the rig's page](../../../lab/rig.md#what-it-prints), on an idle AMD EPYC of 32 cores with AVX2 and no AVX-512.
Each is the median of three runs. The targets are 7 µs a message and 25 a fill, and both are **missed**.

| Stage | A message | A fill |
|---|---|---|
| Verifying signatures | 3.9 | |
| Matching | 3.2 | 17.5 |
| The voter's check | | 4.5 |
| Hashing the ledger | 0.1 | 4.2 |
| Archive, history and compaction | 0.6 | 4.9 |
| **All, with the stages not listed** | **11.3** (11.1 to 11.6) | **30.6** (30.6 to 30.7) |

The profiles last 15 s, and had almost no checkpoint in them. With AVX-512 IFMA, verifying costs about 1.2 µs a message, so prefer such processors. In two runs † on a busy one, a message cost 8.9 and 10.2 µs, and a fill 24 and 26.
