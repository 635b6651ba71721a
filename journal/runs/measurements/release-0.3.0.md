# Release 0.3.0 on separate machines

These runs use the method of [Where the time goes](where-the-time-goes.md): virtual machines in five regions, capped disks and default settings. [The questions](#the-questions) were written first.

**Answer. The peak takes 588 / 978 ms with nothing shed, and a crash of 112,000 liquidations sheds 1 to 3% where it shed 8 to 20%. Nearly every target for a fill's time is still missed.**
No fill was wrong or lost in 9.4 million that were checked, of which 7.7 million were on 60 validators. One run broke a promise of progress: two restarts took too long.
**Whenever a third did not vote, the figures were worse than [the last ones](a-third-missing-on-uneven-hosts.md),** and so was `half-a-million.toml`. [The manual](../../../docs/performance.md) has the table of targets.

## The final runs

All are of c5bf699a, and of whole workloads with new seeds. One later commit changed the core, for protocols 1 to 3 only. Times are a fill's p50 / p99 in ms, by phase, and a share is what was accepted, if under 99.9%.
*Hosts* gives the median of the lab's fixed work in ms, and the cores stolen from the median host and from the worst, in the worst phase.

| Run | Workload and flags | Hosts | Result | The check |
|---|---|---|---|---|
| [11](../results/0.3.0/many-validators.txt), [times](../results/0.3.0/many-validators-time.md) | `many-validators.toml --seed 8001` | 81; 0.28, 1.8 | 771 / 3,250; 2,865 / 6,178 with 93.9% | Not checked |
| [12](../results/0.3.0/down-and-lagging.txt), [times](../results/0.3.0/down-and-lagging-time.md) | `down-and-lagging.toml --seed 8002` | 78; 0.25, 1.8 | 1,027 / 1,803; 1,603 / 4,132 with 95.6%; 740 / 1,515 with 99.8%; 627 / 1,548 | No violation in 390,689 fills |
| [13](../results/0.3.0/peak.txt), [times](../results/0.3.0/peak-time.md) | `peak.toml --seed 8003` | 73; 0.24, 0.75 | 588 / 978. The lab was once 2.8 s late, and its p99 was 13 ms | None in 798,041 |
| [14](../results/0.3.0/sixty.txt), [times](../results/0.3.0/sixty-time.md) | `audit/sixty.toml --seed 8005` | 88; 0.38, 2.6 | Under tolerable faults, no fill came for 5.3 s. The lab was up to 7 s late during the lies | None in 376,570 |
| [15](../results/0.3.0/stalling-liars.txt), [times](../results/0.3.0/stalling-liars-time.md) | `stalling-liars.toml --seed 8004` | 81; 0.38, 1.5 | 1,834 / 3,976 with 99.88% | **`recovers` broke twice:** restarts took 17.7 and 18.2 s, against 16. All else was kept in 427,287 |
| [16](../results/0.3.0/stalling-liars-again.txt), [times](../results/0.3.0/stalling-liars-again-time.md) | The same with `--seed 8014`, on the hosts of run 13 | 82; 0.29, 2.4 | 8,111 / never with 74% | Not checked |
| [17](../results/0.3.0/crowd-and-whale.txt), [times](../results/0.3.0/crowd-and-whale-time.md) | `crowd-and-whale.toml --seed 8006` | 80; 0.21, 1.5 | 1,310 / 6,925 with 99.0%; 1,448 / never with 98.3%. In the spam 1.0% of fills were stale, and the lab was up to 4 s late | None in 1,806,902 |
| [18](../results/0.3.0/crash-day.txt), [times](../results/0.3.0/crash-day-time.md) | `crash-day.toml --seed 8007` | 80; 0.35, 2.3 | 600 / 892; 1,370 / 3,060 with 99.8%; 1,064 / 3,527 with 99.6%; 688 / 1,150 with 99.8% | None in 1,392,548 |
| [19](../results/0.3.0/big-crash.txt), [times](../results/0.3.0/big-crash-time.md) | `big-crash.toml --backstop 0.02 --seed 8010`, on 8 cores | 80; 1.1, 4.1 | 646 / 1,018; 1,468 / 3,566 with 98.9%; 1,661 / 8,268 with 96.9%; 786 / 1,327 with 99.7%; 658 / 1,255 with 99.8% | None in 2,547,633 |
| [20](../results/0.3.0/half-a-million-progress.txt) | `half-a-million.toml --seed 8011`, on the same | | **No report:** the collector had not merged the record 140 s after the load, and the budget ended it. By its progress, 29,000 fills came in a second, of about 32,000, mostly after 3 to 5 s. 69% of messages were first refused or answered `unknown_outcome` | Not checked |
| [21](../results/0.3.0/peak-on-four.txt), [times](../results/0.3.0/peak-on-four-time.md) | `peak.toml --validators 4 --seed 8009` | 64; 0.11, 0.29 | 449 / 813, with 99.91%. The last minute's p99 was 2,480, which was not traced | None in 794,934 |
| [22](../results/0.3.0/comebacks.txt), [times](../results/0.3.0/comebacks-time.md) | `comebacks-at-peak.toml --seed 8008` | 81; 0.88, 2.3 | 1,122 / 4,779 with 98.2%; 1,650 / 3,817 with 97.8%; 873 / 12,967 with 99.5%. After the crash of all, no fill came for 9.2 s, 70% was accepted, and 3.1% of fills were stale | None in 476,458 |
| [23](../results/0.3.0/peak-on-two-cores.txt), [times](../results/0.3.0/peak-on-two-cores-time.md) | `peak.toml --observers 10 --seed 8012`, on 2 cores | 80; 0.24, 0.66 | Never, with 54%. 7% of fills were stale, and 4,120 useful cancels were never received | Not checked |
| 24 | `one-city.toml --seed 8013` | | **It did not start.** One robbed host did not keep up with blocks of 50 ms | |
| [25](../results/0.3.0/one-city.txt), [times](../results/0.3.0/one-city-time.md) | The same, with that host replaced | 79; 0.19, 1.2 | 156 / 497 | None in 356,435 |

A phase counts the orders that were sent in it, so the next phase's fault can make its p99. Run 11's calm is 760 / 1,222 without its last 3 s, and run 22's 12,967 is the crash of all.

- **The backstop.** Run 19 deleveraged 68,599 winners, with haircuts of $28.1 million, and no pool was due for over 5.0 s. **The other sizes were not run on separate machines,** for want of time and budget. [The benchmark](one-machine-at-the-release.md#the-big-crash) has them.
- **Comebacks.** In run 22 the four that had been away for 80 s had a current book after 32 to 43 s. In run 12 the 19 took 29 to 81 s.
- **What is not accepted while 20 lag** is again almost exactly the placements that [shared an `unknown_outcome` with a cancel](../../decisions/ordering/trouble-that-feeds-itself.md#while-20-lag-nothing-is-shed): 209,001, beside 343 that were shed.
- **The limit on a restart** is twice the first start plus 10 s, and the first start has no book. The median restart of run 4, with 2.6 million orders, took 6.5 s.

| Receipts, p50 / p99 | An order's | A cancel's | In the busiest lane |
|---|---|---|---|
| The target | p99 50 | 330 / 450 | 330 / 450 |
| The peak | 9 / 91 | 354 / 582 | 381 / 741 |
| The calm of run 18 | 10 / 77 | 351 / 522 | 339 / 395 |
| 19 down | 9 / 75 | 509 / 910 | 514 / 833 |
| 20 lag too | 10 / 92 | Never | Never |
| 150 validators | 10 / 98 | 555 / never | 574 / never |
| One city, where a cancel's target is 65 / 120 | 9 / 50 | 108 / 218 | 106 / 202 |

## Where the time goes

Each cell has the typical order that filled, and its limit in brackets.

| Leg | The peak | 19 down | 20 lag too | Liars (15) | 150 | 49 down | One city | The crowd | The crash's falls |
|---|---|---|---|---|---|---|---|---|---|
| The lab is late | 1 (0) | 1 (0) | 1 (0) | 2 (0) | 1 (0) | 2 (0) | 2 (0) | 3 (0) | 5 (0) |
| To the validator | 10 (1) | 10 (1) | 12 (1) | 18 (6) | 11 (1) | 15 (1) | 8 (1) | 22 (1) | 18 (1) |
| Waiting for a batch | 21 (0) | 20 (0) | 21 (0) | 21 (0) | 52 (0) | 51 (0) | 13 (0) | 26 (0) | 21 (0) |
| Gossip | 77 (56) | 81 (54) | 90 (59) | 96 (55) | 93 (57) | 73 (56) | 20 (1) | 112 (56) | 87 (57) |
| Waiting for a cut | 130 (114) | 257 (145) | 418 (149) | 454 (115) | 162 (115) | 631 (147) | 34 (2) | 323 (116) | 291 (118) |
| Match | 63 (1) | 105 (2) | 181 (3) | 198 (3) | 97 (1) | 275 (5) | 33 (0) | 292 (2) | 409 (2) |
| Waiting for the block before | 13 (0) | 84 (0) | 172 (0) | 246 (0) | 30 (0) | 441 (0) | 2 (0) | 89 (0) | 148 (0) |
| Words and proposal | 104 (78) | 205 (104) | 442 (109) | 128 (78) | 135 (79) | 986 (110) | 20 (2) | 194 (79) | 247 (80) |
| Prevotes | 81 (79) | 158 (111) | 150 (112) | 476 (79) | 94 (80) | 247 (112) | 11 (2) | 104 (81) | 104 (83) |
| Precommits | 76 (71) | 89 (71) | 98 (69) | 168 (69) | 78 (70) | 114 (64) | 6 (1) | 89 (72) | 92 (70) |
| Commit | 4 (0) | 6 (0) | 8 (0) | 8 (0) | 8 (0) | 12 (0) | 3 (0) | 12 (0) | 21 (0) |
| Delivery and proof | 8 (1) | 9 (1) | 11 (1) | 19 (6) | 10 (1) | 16 (1) | 6 (1) | 39 (1) | 24 (1) |
| **All** | 588 (400) | 1,027 (488) | 1,604 (503) | 1,834 (413) | 771 (403) | 2,862 (497) | 156 (9) | 1,306 (410) | 1,465 (413) |

## What stands in the way

1. **When calm, distance:** 400 of 588 ms.
2. **With a third silent, the slowest of the rest.** Run 12's p99 is five heights in which two of the 21 witnesses lost up to 3.3 of their 4 cores. In run 16 three honest hosts lost 1.7 to 2.1 throughout: a quorum had the block 0.7 s after its cut, and a quorum's prevotes only after 2.0.
   No older build ran on these hosts, so a regression is not ruled out. [On 22 others](#stalling-liars-old-against-new) there was no sign of one.
3. **Under heavier loads, the match,** at 180 to 410 ms a block.
4. **These machines.** Kernels and tunnels take 0.8 core of 4, and 0.6 of 2. A validator needs 1.5 at the peak.

## Stalling liars, old against new

These are `stalling-liars.toml --validators 22 --seed 8014`, cut to 10 s of warm-up and 50 of lies. They ran in this order on the same hosts, of which none was left out. Each build had its own lab, and none was checked.

| Run | Build | Accepted | Fill | Longest block | Heights with a second round | Stolen: median, worst |
|---|---|---|---|---|---|---|
| 26 | c5bf699a | 99.99% | 859 / 1,585 | 836 | 8 of 118 | 0.24, 2.0 |
| 27 | 16bb9f75 | 99.8% | 960 / 4,701 | 3,642 | 8 of 103 | 0.53, 1.9 |
| 28 | c5bf699a | 97.6% | 854 / never | 4,972 | 6 of 114 | 0.18, 1.5 |
| 29 | 16bb9f75 | 99.96% | 846 / 2,047 | 1,066 | 8 of 123 | 0.45, 1.5 |

The medians are alike, and each build had one run with a long block. Those two blocks were not traced, and the logs were not kept. The older build's runs lost more to other guests at the median.

## The hosts

Every machine's memory was touched first, since the first touch took 2.2 to 3.4 s for each GiB and the second 0.5 to 1.5. The earlier entries' runs did not do that.
Those with most stolen time for their work were then left out: 10 of 160 hosts for run 11. Its stolen time chose the best 60 for runs 12, 13, 16 and 17, and the next 60 for runs 14, 15 and 18, which ran at the same time.
Runs 19 to 25 also ran side by side, on new hosts. Run 19 left out 5 of 65, run 25 left out 3 of 33, and run 23 none. The machines of the load were chosen likewise.
That last group was large enough for its tunnels to delay the first packet to a peer after half a minute of silence, which may have slowed failovers and comebacks. All the runs of this entry cost 874 core-hours.

## Before the freeze

These runs asked what could still be mended. Runs 1 to 7 shared one set of 65 hosts.

| Run | Build | Workload and seed | Result |
|---|---|---|---|
| 1 | 16bb9f75 | `crowd-and-whale.toml`, 7101 | 86.1% accepted, and 84.8% with spam. The p50s were 2,207 and 2,267 |
| 2 | The same, without hints | The same | 91.4% and 83.2%; 1,645 and 2,446. Gossip came 1.2 times over in bytes, for 1.4 |
| 3, 5 | 16bb9f75 | 150 validators on 60 hosts, at scale 0.05 | **Neither started.** Three validators on one robbed host never caught up |
| 4 | With collections between matches on half of the validators | `audit/sixty.toml`, 7104 | **Two violations** in 332,311 fills. No fill came for 16.7 s, against 15, and one restart took 21.9 s |
| 6 | With [the first mends](../../decisions/ordering/trouble-that-feeds-itself.md) | As 1 | 89.6% and 95.2%; 1,695 and 2,072. With spam 1.0% of fills were stale |
| 7 | The same | The first 110 s of `crash-day.toml`, 7107 | 683 / 1,192 when calm. The falls had 98.7% and 95.9% accepted |
| 8 | 21e932bb | 45 s of `many-validators.toml`, 7108 | The p50 was 704, and 2,115 with 49 down. **Its tails are void:** a robbed machine of the load was 10 s late |
| 9 | | `big-crash.toml` on seven | **It never began,** since its build had failed |
| 10 | 76a8da5d | `big-crash.toml --validators 7 --backstop 0.02`, 7109, on 8 cores in one place | No violation in 2,409,282 fills. 71,707 winners were deleveraged, with haircuts of $27.5 million. **Its times are void:** five machines of the load were up to 25 s late |

Only runs 4 and 10 were checked. In runs 1 and 2 each validator's metrics were read every 2 s, which then decoded 28 blocks each time. So they had a little more load than run 6.

**Hints are not to blame.** Runs 1 and 2 collapsed at the same second, before any spam.

**A late proposer began each stall.** All five heights of 2.6 to 3.5 s in run 1 had one shape. The proposer had voted for the parent on others' word, and had not read its batches when it committed.
It then cut 530 to 920 ms late, and proposed just as the round was given up. The next round threw the finished matches away, and matched a cut twice as large. That filled the window, so every lane refused, and clients moved and sent their cancels again.

**The 16.7 s of run 4** were four liars in a row, whose cuts everyone matched (6.9 s), then cancel-only blocks (7.1 s), and then two blocks that only deleveraged. The same file had 5.3 s in run 14, with another seed, so that does not show it mended.

## Wrong guesses

- That hints fed the crowd's collapse.
- That choosing hosts by a run's stolen time would last. The best 60 had the worst host of all a quarter of an hour later.
- That a check takes a minute or two. The crowd's took over 16, on one core, and the big crash's 6.

## The questions

**First question.** `crowd-and-whale.toml` collapsed in [run 14](a-third-missing-on-uneven-hosts.md#every-run). What begins that, and what keeps it up? Are signature hints, which add a quarter to gossip's bytes, to blame?
Bytes cost a host's kernel in proportion to its 59 peers, and the collapse needs uneven hosts, so one machine cannot say. Both builds run on the same 60. Those hosts also try the set-up of 150 validators under a light load.

**Second question.** With two or three validators to a host, the network of 150 twice failed to start, since those on one robbed host fell behind. Does it start, and carry the peak, with a host for each? Nothing smaller has its votes, and a fault must be found while it can still be mended.

**Third question.** What does the frozen release measure on the whole workloads of issues 55 to 59 and 62, and does it keep its promises there? Their targets name 30, 60 and 150 validators on separate machines with capped disks.
The four backstops are compared on seven validators, since what a crash costs the winners does not depend on the number of votes.

**Fourth question.** Are the stalling liars' figures worse because of the hosts, or of the earlier decline and the new window? Both builds run in turn on the same hosts. What is left of the budget pays for 22 of them, and not for 60.
