# Trouble on separate machines

These runs use the method of [Where the time goes](where-the-time-goes.md): five regions, capped disks and default settings, with liars resting as in a real network. [The questions](#the-questions) were written first.

**Answer. A crash in prices no longer collapses, and trouble leaves little behind. Stalling liars and a long absence cost as much as they did.** No checked run had a wrong or lost fill.
Times are a fill's p50 / p99 in ms, and a share is what was accepted. *Old* is 76b2f28f and *new* is 89cbd149, in turn on the same hosts unless marked †. New still had [a rule against late quotes](../../bugs/open/bug-127-starved-hosts.md#with-late-quotes-refused), which was undone afterwards.

| | Target | Old | New | Verdict |
|---|---|---|---|---|
| `crash-with-liars.toml`: the falls | 800 / 1,500; 99.9% | 915 / never; 95.7% | 672 / 1,240 and 661 / 1,207; 99.98% | Met |
| While f lie | 1,100 / 2,500; 99.9%; gaps of 2 s | 1,682 / never; 89.7%; 3.2 s | 850 / 2,426 and 745 / 1,567; 99.79% and 99.85%; 1.5 and 1.2 s | Met, **but for the share** |
| From 40 s after the lies, against the calm before | Within 10% | 16% / 11% slower | 5% / 14% and 6% / 4% | Met at p50. **One p99 missed** |
| `five-times-the-peak.toml` | 800 / 1,500; 99%; 8 GiB | 792 / 1,492; 99.8%; 12.4 GiB | 759 / 1,548 and 718 / 1,290; 99.8%; 8.07 and 7.6 GiB | **One run missed** by 48 ms and 69 MiB |
| `stalling-liars.toml` | 800 / 1,250 | 1,193 / 2,399 | 1,171 / 3,667; 1,320 / 2,566 † | **Missed, with no gain** |
| `power-twice.toml`: to the first block | 10 s | 17 s † | 6.4 and 7.4 s | Met |
| To the first fill | 20 s | 29 s † | 20.4 and 22 s | **Missed** by 0.4 and 2 s |
| A current book after 80 s away | 15 s | 32 to 43 s † | 31 to over 42 s (run 13) | **Missed, with no gain** |
| The peak, for 60 s | 562 / 792 | 598 / 1,032 | 562 / 801 | No worse than old on these hosts |

Under 0.04% of fills were stale in every phase of the new runs. After the power cuts that was 11% with old.
Every run of the crash, old or new, accepts only 99.8% in its last two phases, with no refusal for load. That was not traced.

**Part of the gain in the crash is the lab's.** Its liars ran without a validator's tuning of memory, in every phase, until [bug 4361](../../bugs/fixed/testing/bug-4361-liars-ran-untuned.md) was fixed. Each build ran with its own lab.
**Hosts differ by more than many gains:** old gave 1,016 / 3,264 at five times the peak on one set, and 792 / 1,492 on another. So at that load only the gain in memory is shown. [One machine](a-crash-old-against-new.md) has another comparison of the crash.

## Where the time goes

Each cell is the typical order that filled, with its limit in brackets.

| Leg | Falls, old (17) | Falls, new (15) | With liars, old | With liars, new | Five times, old (18) | Five times, new (16) | Stalling, old (26) | Stalling, new (25) | The peak, new (23) |
|---|---|---|---|---|---|---|---|---|---|
| To the validator, and into a batch | 38 (1) | 34 (1) | 86 (39) | 33 (2) | 31 (1) | 35 (1) | 32 (1) | 35 (1) | 32 (1) |
| Gossip | 81 (61) | 72 (54) | 93 (59) | 81 (59) | 86 (57) | 78 (56) | 85 (55) | 73 (56) | 73 (56) |
| Waiting for a cut | 202 (114) | 157 (113) | 325 (120) | 226 (115) | 178 (116) | 182 (116) | 317 (114) | 336 (114) | 129 (114) |
| The match, and the block before | 221 (1) | 118 (1) | 367 (2) | 176 (2) | 191 (2) | 161 (2) | 229 (2) | 133 (2) | 60 (1) |
| The proposal | 149 (79) | 114 (77) | 156 (86) | 111 (79) | 128 (81) | 127 (80) | 108 (78) | 115 (78) | 106 (78) |
| Two rounds of votes | 162 (153) | 156 (149) | 239 (153) | 202 (153) | 163 (153) | 162 (151) | 412 (149) | 465 (149) | 152 (149) |
| Commit, delivery and proof | 33 (1) | 21 (1) | 76 (39) | 21 (2) | 14 (1) | 14 (1) | 11 (1) | 13 (1) | 10 (1) |
| **All** | 887 (411) | 672 (396) | 1,342 (498) | 851 (411) | 792 (411) | 760 (408) | 1,193 (400) | 1,172 (401) | 562 (399) |
| The slowest 1% | 9,324 | 1,451 | 6,969 | 2,544 | 2,307 | 2,373 | 2,558 | 4,437 | 869 |
| From the cut, half / 90% / the last have committed | 467 / 501 / 552 | 381 / 411 / 426 | 671 / 753 / 1,144 | 458 / 503 / 506 | 470 / 504 / 529 | 435 / 471 / 479 | 739 / 777 / 834 | 670 / 731 / 773 | 316 / 345 / 424 |
| Computing / sending / disk / waiting, % | 32 / 40 / 6 / 22 | 28 / 47 / 4 / 21 | 33 / 28 / 7 / 32 | 31 / 42 / 4 / 23 | 25 / 43 / 6 / 26 | 26 / 44 / 5 / 25 | 44 / 28 / 3 / 26 | 18 / 28 / 3 / 51 | 17 / 59 / 5 / 20 |
| Heights with a second round | 3 of 65 | 0 of 101 | 3 of 47 | 8 of 71 | 1 of 182 | 2 of 181 | 25 of 261 | 2 of 243 | 0 of 219 |
| Idle cores, on the median host | 3.1 | 3.4 | 2.5 | 3.6 | 2.8 | 2.6 | 1.8 | 1.7 | 1.7 |
| Cores stolen: median; most | 0.1; 0.9 | 0.1; 1.3 | 0.1; 2.7 | 0.1; 1.1 | 0.1; 0.7 | 0.2; 1.4 | 0.1; 1.3 | 0.1; 1.6 | 0.1; 1.1 |
| Why the last tenth were last | distance (34%), more work (17%) | a robbed host (48%), distance (33%) | a robbed host (47%), a fault (38%) | a fault (25%), distance (24%) | a fault (31%), distance (30%) | distance (36%), waiting for others (21%) | its own computing (27%), distance (20%) | waiting for others (37%), distance (22%) | distance (48%), a robbed host (23%) |

The old lab counts withheld votes as computing (bug 4300), so the shares beside liars do not compare.

Each change's own gain is in its decision: [the block's path](../../decisions/consensus/one-pass-over-a-block.md), [failed turns](../../decisions/consensus/what-a-failed-turn-costs.md), [warm memory](../../decisions/matching/warm-before-a-crash.md), [the match](../../decisions/matching/from-cut-to-cut.md),
[the window](../../decisions/ordering/a-window-with-slack.md), [clients](../../decisions/clients/coming-home.md), [the start](../../decisions/recovery/a-quick-start.md) and [catching up](../../decisions/recovery/replaying-or-fetching.md). Several were never timed apart, and say so.

## What stands in the way

1. **With 19 silent, the slowest honest host.** Every vote that is left is needed. Heights with a second round fell from 25 to 2, yet the two rounds of votes took 465 ms against 149.
   In run 25 two honest hosts lost 1.1 and 1.6 of their 4 cores to other guests, and a third had 0.3 idle. Seven hosts had just been replaced for that, so no set of 60 stayed quiet. On the quietest, run 14 gave 860 / 1,357 after the first 10 s.
   **A regression is not ruled out:** new's votes took 465 and 543 ms where old's took 412, and its p99 was worse. Run 14 came before cuts were timed by the parent's prevotes, which may give a slow host more to do while its vote is awaited. That is the next thing to try.
2. **After a power cut, the pause.** The first cut comes after 10 to 12 s, of which reading the book takes 5 and replaying 3. The pause then runs its full 10 s, since some slow host always reports a backlog of cancels.
3. **After a long absence, the replay,** at 11 blocks a second against the chain's 3.85. By arithmetic it needs 19 s at best, and a fetch needs a proof of a recent book, which does not exist.
4. **In the crash with liars, one height:** 97% of run 15's slowest orders were sent in the second of the gap in prices, whose block lost a round and took 1.2 s to match.
5. **At five times the peak, the restart and the busiest lanes.** Of run 16's slowest orders 39% lost most on their way into a lane. In run 20 one book that no fault touched fell behind.

## Every run

The runs of a row shared their hosts, but for the comebacks, which had 13 of their own. 5b20359d has the first fixes, and no work on speed. The builds of runs 8 to 14 logged a line more for each block.

| Runs | Build | Result | The check |
|---|---|---|---|
| [1](../results/trouble/01-crash.txt), [2](../results/trouble/02-five.txt) | 5b20359d | Falls 1,399 / never, 97%. Liars 2,644 / never, 92%, and 7.4 s with no fill. **Five times collapsed:** 4,030 / never, 78%, 13% stale | The lab could not collect run 1 (bug 4333), and so reported missing outcomes. None in 2 |
| [3](../results/trouble/03-crash.txt), [4](../results/trouble/04-five.txt), on those hosts | 76b2f28f | Falls 1,810 / never, 96%. Liars 1,231 / 4,220, 99.2%. Five times 1,016 / 3,264, 99.2% | None |
| [5](../results/trouble/05-power.txt), [6](../results/trouble/06-comebacks.txt), [7](../results/trouble/07-liars.txt) | 6696300b | No fill for 78 s across both power cuts. Returners gained 1.7 blocks a second. Stalling liars 929 / 1,709 | **`trading` broke four times in 5** |
| [8](../results/trouble/08-five.txt), [9](../results/trouble/09-crash.txt) | c25eb186 | Five times 1,124 / 3,520, 98.4%. Falls 872 / 3,255, 99.2%. Liars 978 / 2,781 | None; one lie was never told |
| [10](../results/trouble/10-five.txt), [11](../results/trouble/11-crash.txt) | 2577aa7d | Run 10's tail is void, since a robbed machine of the load was 6 s late. With four robbed validators, the falls took 1,327 / never, with 98.1% | None; one lie was never told |
| [12](../results/trouble/12-power.txt), [13](../results/trouble/13-comebacks.txt), [14](../results/trouble/14-liars.txt) | 2577aa7d | First fills after 19 and 25 s. Stalling liars, for 70 s: 878 / 2,194 | 12 was not checked: one host was 30 times too slow to catch up, and the cuts came 5 s early. None in the others |
| [15](../results/trouble/15-crash.txt), [16](../results/trouble/16-five.txt), [17](../results/trouble/17-crash.txt), [18](../results/trouble/18-five.txt), [19](../results/trouble/19-crash.txt), [20](../results/trouble/20-five.txt) | New twice, old twice, new twice | Above | None; one lie was never told in 17 |
| [21](../results/trouble/21-power.txt), [22](../results/trouble/22-liars.txt), [23](../results/trouble/23-peak.txt), [24](../results/trouble/24-peak.txt) | New thrice, then old | Above | None |
| [25](../results/trouble/25-liars.txt), [26](../results/trouble/26-liars.txt) | New, then old | Above | None in 25. **`recovers` broke once in 26** |

Five robbed or slow hosts were left out before run 1, validators 13 and 33 were replaced before run 21, and validators 7, 13, 17, 18, 26, 30 and 49 before run 25. Validator 15 was replaced before run 14. The other runs kept the hosts that they got.
A run of `comebacks-at-peak.toml` on the new build is void, since run 21's power cut also took one of its hosts. All of this cost about 605 core-hours.

## Wrong guesses

- That run 2's collapse was a regression of the first fixes. It had three causes: a table that doubled under the lane's lock, which old had too; a robbed host; and the lab's clients, which sent cancels again sooner than the SDKs do.
- That the match was slow in a crash. The kernel was, in giving a growing heap its first pages.
- That a host which is quiet in a test of six seconds stays so.

## The questions

**First question.** What do a crash beside liars and five times the peak cost on quiet hosts, on release 76b2f28f and after the first fixes, and where does the time go? The only run of the first was spoiled by robbed hosts.
The targets name 16 validators of 8 cores. One machine of 32 cores carries neither load on more than three.

**Second question.** After those fixes, what do stalling liars and a loss of power cost 60 validators of 4 cores, and which steps of a start take the time on a cold, capped disk? One machine has neither 60 such hosts nor a real loss of power.

**Third question.** What does the work on speed gain on those workloads, and does it keep every promise there? Old and new run in turn on the same hosts, since hosts differ by more than most gains.
