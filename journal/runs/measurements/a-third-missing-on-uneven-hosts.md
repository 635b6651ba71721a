# A third missing, on uneven hosts

These runs follow [Where the time goes](where-the-time-goes.md), and use its method: separate virtual machines in five regions, capped disks and default settings. [The questions](#the-questions) were written first.

**Answer. With a third down, fills take a little over half as long as they did, but every target for a fill's time except one is still missed.** What stands in the way is distance when calm, the slowest host when a third are down, and the match under any heavier load.
Each figure is of one run, with shortened phases. The hosts differed more between runs than the builds did, so **two runs compare only loosely.**
Run 1 already had that gain, before any change to the timing of cuts or to words. It is owed to earlier work, to better hosts and to the lab's nearer validators.

## Against the targets

Times are a fill's p50 / p99 in ms, on 60 hosts of 4 cores unless it says otherwise. *Before* is runs 8 and 9 of the earlier entry.

| Workload | Target | Before | Last run | Accepted | Another run, on better hosts |
|---|---|---|---|---|---|
| The peak | 520 / 720 | 655 / 1,156 | 627 / 1,027 (13) | All | 605 / 879 (1) |
| 19 down, from 10 s after | 750 / 1,200 | p50 1,750 | 964 / 1,545 (13) | All | 836 / 1,233 (1) |
| That whole phase | p99 2,500 | | 984 / **1,566** (13) | All | 851 / 1,325 (1) |
| 20 lag too | p99 2,500 | p50 2,471 | 1,228 / **1,792** (13) | 97.3% | 1,232 / 2,050 (1) |
| `stalling-liars.toml` | p99 1,250 | | 874 / 1,378 (6) | All | |
| `crowd-and-whale.toml`: the crowd; with spam | p99 1,200 | | 1,018 / never; 4,434 / never (14) | 99.2%; 74% | |
| `one-city.toml`, on 30 | 95 / 180 | | 125 / 398 (12) | All | 120 / 319 (8) |
| `crash-day.toml`: the two falls | p99 1,000 | | 1,210 / 2,556; 2,265 / never (15) | 99.97%; 89% | |
| The crash, on 8 cores: calm | p99 1,000 | 748 / 1,309 | 709 / 1,224 (16) | 99.99% | p50 584 (7) |
| Its falls | p99 1,500 | 5,091 / never, with 69% | 1,917 / never (16) | 92% | 1,163 / never, with 98% (7) |
| Its gap, with faults | p99 2,500 | 3,392 / never, with 76% | 3,778 / never (16) | 80% | 2,006 / never, with 94% (7) |
| `half-a-million.toml`, on 8 cores | p99 1,000 | | 1,078 / never (9) | 97.1% | |
| The peak on 2 cores, through observers | Sustained | | never / never (11) | 67% | |

While 20 lag, every crossing order filled, no fill was stale and no useful cancel was refused. The 2.7% that were not accepted are probably quotes that their own cancels overtook. That was not verified.

| Receipts, p50 / p99 | Target | Last run | On better hosts |
|---|---|---|---|
| An order's, at the peak | p99 50 | 9 / 119 | 9 / 54 |
| A cancel's | 330 / 450 | 361 / 830 | 339 / 504 |
| A cancel's, in the busiest lane | 330 / 450 | 358 / 417 | |
| A cancel's, with 19 down | | 514 / 962 | 442 / 766 |
| A cancel's, in one city | 65 / 120 | 95 / 211 | 88 / 182 |

While 20 lag, most cancels are answered `unknown_outcome`, and their outcomes come with their blocks.

## Where the time goes

Each cell has the typical order that filled, and its limit in brackets. Steps are timed from the cut.

| Leg | The peak | 19 down | 20 lag too | Stalling liars | One city |
|---|---|---|---|---|---|
| The lab is late | 1 (0) | 1 (0) | 1 (0) | 1 (0) | 1 (0) |
| To the validator | 10 (1) | 9 (1) | 9 (1) | 10 (1) | 7 (1) |
| Waiting for a batch | 21 (0) | 21 (0) | 21 (0) | 21 (0) | 13 (0) |
| Gossip | 81 (56) | 81 (56) | 79 (54) | 69 (54) | 16 (1) |
| Waiting for a cut | 137 (115) | 226 (145) | 273 (145) | 226 (113) | 26 (2) |
| Match | 73 (1) | 99 (1) | 125 (2) | 88 (1) | 23 (0) |
| Waiting for the block before | 18 (0) | 101 (0) | 156 (0) | 60 (0) | 1 (0) |
| Words and proposal | 117 (78) | 210 (106) | 325 (105) | 101 (78) | 16 (2) |
| Prevotes | 83 (80) | 141 (111) | 138 (111) | 162 (78) | 8 (2) |
| Precommits | 74 (70) | 82 (70) | 87 (69) | 123 (69) | 5 (1) |
| Commit | 5 (0) | 5 (0) | 4 (0) | 5 (0) | 2 (0) |
| Delivery and proof | 7 (1) | 7 (1) | 8 (1) | 8 (1) | 5 (1) |
| **All** | 626 (401) | 985 (490) | 1,228 (487) | 875 (396) | 125 (9) |

| Step: half / a quorum | The peak | 19 down | 20 lag too | Stalling liars | One city |
|---|---|---|---|---|---|
| Has the cut | 54 / 78 | 52 / 117 | 51 / 116 | 52 / 76 | 2 / 3 |
| Has the cut's batches | 77 / 99 | 66 / 211 | 63 / 3,106 | 61 / 84 | 6 / 8 |
| Has matched | 137 / 166 | 152 / 448 | 150 / - | 131 / 153 | 21 / 27 |
| Has saved the match | 150 / 179 | 164 / 467 | 162 / - | 143 / 168 | 26 / 33 |
| Has the block | 169 / 190 | 272 / 636 | 361 / 749 | 204 / 225 | 30 / 33 |
| Has prevoted | 179 / 204 | 277 / 394 | 456 / 601 | 210 / 233 | 33 / 38 |
| Has precommitted | 275 / 287 | 478 / 536 | 682 / 739 | 392 / 406 | 43 / 46 |
| Has committed | 364 / 377 | 621 / 688 | 817 / 870 | 531 / 546 | 51 / 53 |

| Leg | The crowd | `crash-day`, first fall | The crash, falls (run 7) | Half a million | 2 cores |
|---|---|---|---|---|---|
| The lab is late | 2 (0) | 1 (0) | 22 (0) | 3 (0) | 2 (0) |
| To the validator | 24 (4) | 15 (1) | 18 (1) | 15 (2) | 203 (46) |
| Waiting for a batch | 23 (0) | 23 (0) | 19 (0) | 21 (0) | 81 (0) |
| Gossip | 106 (59) | 95 (56) | 78 (50) | 87 (53) | 250 (55) |
| Waiting for a cut | 228 (115) | 284 (127) | 266 (115) | 238 (115) | 711 (118) |
| Match | 178 (1) | 226 (2) | 225 (2) | 246 (3) | 524 (8) |
| Waiting for the block before | 64 (0) | 131 (0) | 105 (0) | 89 (0) | 91 (0) |
| Words and proposal | 162 (79) | 207 (91) | 187 (77) | 163 (78) | 271 (78) |
| Prevotes | 98 (80) | 111 (93) | 92 (80) | 93 (79) | 131 (80) |
| Precommits | 84 (70) | 84 (70) | 82 (69) | 78 (70) | 0 (71) |
| Commit | 10 (0) | 13 (0) | 13 (0) | 13 (0) | 0 (0) |
| Delivery and proof | 32 (4) | 22 (1) | 42 (1) | 18 (2) | 253 (47) |
| **All** | 1,011 (412) | 1,210 (441) | 1,150 (395) | 1,062 (401) | 2,517 (501) |

## What stands in the way

1. **When calm, distance:** 401 of 626 ms. The match and its save are most of the rest, and count twice, since they also lengthen the wait for a cut. The wait for a batch is 21.
2. **With 19 down, the slowest of 41.** Half have matched 152 ms after the cut, and the 41st at 448. A robbed host loses 25 to 50 ms at each of about ten steps, so no one step can be made small enough. [What was tried](../../decisions/consensus/timing-and-words.md).
3. **With 20 lagging too, the slowest of 21.** Exactly f+2 can witness, so a block waits for the last of them and then for a crossing. That is the 778 ms that had no known cause. It is now 325.
4. **Under heavier loads, the match, and then retries.** A match takes 180 to 500 ms. One slow block then makes receipts late, so clients move and send their cancels again, which slows the next.
   In run 14 one height took four rounds and 6.3 s, and the network did not recover while the spam lasted. What began that was not traced.
5. **These machines.** Their kernels and tunnels take 0.9 core of 4, or 0.7 of 2. A validator needs 1.6 at the peak, and got 0.95 on 2 cores.

## The lab

**Its stall was a feedback.** A machine of the load that lost cores fell behind, took its own silence for its validators', and moved its accounts and resent their requests, all under one lock.
It now blames no validator while it is late, moves to the nearest, and resends cancels in doubt as the SDKs do. In run 13 it was at most 58 ms late, with 19 down. That move to near validators is about 80 ms of the gain with 19 down.
**A robbed machine still makes it late:** by 11 s in run 7, 4.3 s in run 14 and 1.8 s in run 16. If it sends nothing for over 2 s, it prints its goroutines.

In run 16, 2,265 useful cancels were never received, where the earlier crash had 15,000. The report saw none of their orders left open, but could not tell for 1,924, whose clients were away.

## Every run

Times are a fill's p50 / p99. *Hosts* gives the median of the lab's fixed work in ms, and of the cores stolen.

| Run | Build | Hosts | Workload | Result |
|---|---|---|---|---|
| [1](../results/time-faults-early.md) | 10e3d1e0 | 64, 0.12 | The faults | 605 / 879; 851 / 1,325; 1,232 / 2,050; 824 / 2,013. No violation in 386,312 fills |
| 2 | 1e59f29c | 85, 0.44 | The first three phases of the faults, seed 6402 | 812 / 2,488; 2,735 / 5,471 with 94% accepted; 4,174 / never with 81% |
| 3 | With words for all, the new timing and the rests that lost | The same | The same | 902 / 1,903; 1,989 / 4,732 with 96%; 5,297 / never with 82%. The lab was 3 s late, through a fault of its own that was then fixed |
| 4 | The same | The same | `crowd-and-whale.toml` | **Void.** Two machines of the load lost half of their cores, and fell 142 s behind |
| 5 | With [switches](../../decisions/consensus/timing-and-words.md) | 57, 0.23 | The peak, then 19 down, seed 6403 | 575 / 1,335, and 567 / 801 in the last minute; 868 / 1,682 |
| [6](../results/time-liars.md) | The same | The same | `stalling-liars.toml` for 70 s | 874 / 1,378, all accepted |
| 7 | 895c2e9d | 64, on 8 cores | The crash | 584; 1,163 with 98% accepted; 2,006 with 94%; 899 with 99%. **Its tails are void:** one machine of the load was up to 11 s late |
| 8 | The same | 66, 0.10 | `one-city.toml` for 50 s | 120 / 319 |
| [9](../results/time-half-a-million.md) | The same | As 7 | `half-a-million.toml` for 30 s | 1,078 / never, with 97.1% accepted. The lab was at most 356 ms late, on 2.9 cores a machine |
| 10 | ba3bb8b9 | 64 | `comebacks-at-peak.toml`, on 13 | No violation. A validator that was away for 80 s still trailed by 186 blocks after 45 s. After a crash of all, no block came for 12 s and no fill for 28 |
| [11](../results/time-two-cores.md) | 150d5331 | 57, 0.19, on 2 cores | The peak for 45 s, through ten observers | See above. The observers ran on the machines of the load |
| [12](../results/time-one-city.md) | The same | 58, 0.15 | `one-city.toml` for 50 s | No violation in 177,574 fills |
| [13](../results/time-faults-last.md) | bf6cd7c8 | 78, 0.26 | The faults | No violation in 386,744 fills. With all back, 836 / 1,579. The longest block took 522 ms at the peak, and 1,044 at the crash of 19 |
| [14](../results/time-crowd.md) | The same | The same | `crowd-and-whale.toml`, whole | 0.17% and 0.19% of fills were stale |
| [15](../results/time-crash-day.md) | The same | The same | The first 110 s of `crash-day.toml` | 632 / 1,003 when calm. No stale fill |
| [16](../results/time-crash-last.md) | fea27ec6 | 79, 0.53 to 0.88, on 8 cores | The crash | **The run failed,** with two violations in 1,966,821 fills. Both say that validator 40 had not caught up when the lab stopped waiting. Its host lost 2 to 4 cores, and one checkpoint of its book took 100 s. No pool was due for over 8.7 s. A tenth of the hosts lost 3 cores. Stale fills were 0.02% in the falls, 0.4% in the gap and 1.6% in the rebound. The largest validator took 13.2 GiB |
| 17 | The same | 85 | `comebacks-at-peak.toml`, on 13 | No violation. A validator that was away for 80 s trailed by 53 blocks after 45 s. After a crash of all, the longest time with no fill was 12.8 s, and blocks were cancel-only for 7.6 |

*The faults* are the peak for 45 s, 19 down for 40, 20 lagging too for 30, and all back for 30, with seed 6401. *The crash* is the first 120 s of `big-crash.toml`, with a backstop of 2%.
**Only runs 1, 10, 12, 13, 16 and 17 were checked.** The others were stopped when their load ended, to save machines. All cost 514 core-hours.

Before most runs a few more hosts were started than were needed, and those that lost most in a probe of 5 s were left out: one in 13 for runs 1 and 16, two in 14 for run 11, four in 34 for run 12, and 17 in 77 for runs 13 to 15.
The machines of the load were chosen in the same way from run 11 on. Run 7 left out none.

## Wrong guesses

- That the lab's machines stalled as they first touched their memory. Stolen time did not follow the growth of memory.
- That a probe finds the bad hosts. Of two probes a minute apart, one gave a host 0% of stolen time and the other 53%.

## The questions

**Question.** With 19 of 60 down, every block waits for the slowest host. What does that host spend its time on before each vote, and how much of it is needed?
And was the lab's stall in [runs 3 and 8](where-the-time-goes.md) its own fault or its machine's?
One machine of 32 cores carries the peak on nine validators at most, and none of them loses cores to other guests. The votes of 60 are part of the cost, so 60 hosts are the fewest that answer.

**Second question.** Do words for all, the new timing of cuts and the new rests gain on real hosts what a model of the first run's traces says? They turn on hosts of uneven speed, so both builds run on the same 60.
Those hosts also take `stalling-liars.toml` and `crowd-and-whale.toml`, whose targets name 60 validators, early enough to act on the result.

**Third question.** The second set of hosts lost cores in bursts, so two runs in a row could not be compared. What does each change gain by itself, if all hosts switch it on and off every 6 s within one run?
And do spare threads, or a smaller crew for the match, put a starved host's votes first?

**Fourth question.** With the quicker match, what now limits `big-crash.toml` and `half-a-million.toml` on 60 hosts of 8 cores, and `one-city.toml` on 30? Can the lab send the first two? No smaller network has their lanes and votes.

**Fifth question.** How long does a validator take to come back at the peak, with a disk of its own that is capped like a rented one (`comebacks-at-peak.toml`)? 13 validators at the peak do not fit one machine.

**Sixth question.** What does the release measure on the workloads of issues 56 to 58, with checked records and load machines that keep time? Their targets name 60 validators.
