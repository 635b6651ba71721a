# Slow hosts in a bare quorum

Status: current.

## The runs

Three workloads ran once each on e4d0cb90, on separate machines of 4 cores, to answer [a question](slow-hosts.md#a-question-for-separate-machines). Five machines of 4 cores sent the load.
The seeds were 9401 to 9403, and no run had a violation. [Performance](../../../docs/performance.md) has the figures. [One line's fix](../../bugs/fixed/ordering/bug-681-early-cut-with-a-new-lane.md) came after them.

`peak.toml` and `one-city.toml` met their targets for latency, the second by 2 ms. Its clients moved 6,586 times on a validator's advice.
Its worst validator's host lost only 0.5 cores to other guests, against 2.1 in the run before, so the gain cannot be put down to the advice alone.

`down-and-lagging.toml` missed in three phases of four. These are the rows that the three runs replaced. The first two are of c932aa17, and the rest of b1e62ee7, all on other hosts.

| Workload | Accepted | Fills | Fill p50 / p99 | Target | Cancel p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|
| `peak.toml` | all | 99% | 582 / 829 | 600 / 850 | 875 | 1.7 | 8,371 |
| `one-city.toml`: 30 validators, 2 ms apart | 99.99% | all | 136 / **505** | 150 / 300 | 565 | 2.4 | 7,660 |

| Workload and phase | Accepted | Fills | Fill p50 / p99 | Cancel p99 | Target | Gap, s | Cores | MiB |
|---|---|---|---|---|---|---|---|---|
| `down-and-lagging.toml`: 19 are down | all | 99% | 904 / 1,386 | 1,454 | 2,500 | 0.6 | 2.0 | 5,945 |
| The same, from 10 s after their crash | | | 906 / 1,376 | 1,454 | 1,500 | | | |
| 20 of the others lag too | all | 99% | 1,128 / 1,603 | 2,318 | 2,500 | 0.9 | 1.9 | 6,544 |
| All come back | all | all | 764 / 1,398 | 1,467 | 2,500 | 0.6 | 2.8 | 7,603 |
| Calm | all | 99% | 656 / 1,076 | 1,110 | 2,500 | 0.5 | 2.5 | 7,630 |

## The hosts, or a change?

Probably the hosts. That is an inference: this build does not log votes, so nothing says whose came last.

- Validators 16 and 21 were both among the 41 that stayed up, so every block needed their votes. Over the run their hosts lost 1.3 and 2.0 cores, and the next worst 0.6.
- While the 19 were down, those two took 42 and 53 s to save a book. Most others took 3 to 10.
- With 19 down, the mean voter had checked a block 587 ms before it committed. In the replaced run that wait for votes was 311 ms, and in the run with 4 GiB 341.
- A cut reached the validators as soon as before (60 ms, against 59), and they had read its orders nearly as soon (88, against 69), though blocks were 1.8 times as large. So fewer adverts do not explain it.
- The shorter rest for strain may have given the slow hosts turns, but neither lost a round under the faults. Of the ten blocks of that phase which most validators logged as slow, 16 proposed one and 21 none.
- Proposals came later too: 374 ms after the cut, against 159. Larger blocks explain only about 90 ms of that, and the logs do not explain the rest.

The longest gap has another cause. As the lag began, one laggard declined its turn at height 211 and four more at 212, which took 3.4 s, and lanes ran short of room.
Earlier builds had gaps of 3.9 and 4.1 s in that phase, in two runs of three. It remains open.

## Before and after, on even hosts

Nine validators with two cores each ran the same file, with its own seed, on an idle machine of 32 cores with AVX2. bcc6ed08, which has none of the last day's changes, and e4d0cb90 took turns.
Every phase of all six runs was sustained, with no violation.

| Fill p50 / p99, ms | Down | Lagging too | Back | Calm | Gap while lagging, s | Never filled |
|---|---|---|---|---|---|---|
| bcc6ed08 | 816 / 1,307 | 1,344 / 2,533 | 971 / 1,838 | 838 / 1,260 | 1.6 | 19 |
| | 824 / 1,255 | 1,281 / 2,742 | 970 / 1,803 | 811 / 1,229 | 2.1 | 44 |
| | 816 / 1,248 | 1,248 / 2,274 | 850 / 1,708 | 749 / 1,113 | 1.5 | 2 |
| e4d0cb90 | 800 / 1,196 | 1,225 / 2,107 | 921 / 1,627 | 830 / 1,359 | 1.3 | 0 |
| | 897 / 1,445 | 1,301 / 2,283 | 940 / 1,711 | 808 / 1,207 | 1.2 | 1 |
| | 818 / 1,195 | 1,226 / 2,270 | 880 / 1,600 | 753 / 1,132 | 1.1 | 0 |

So the changes cost nothing there that three runs can show, and the gap is shorter. The span from 10 s after the crash was not printed. In the fifth row, cancels' p99 over that whole phase was 1,594, so it may have missed 1,500.
This does not test the adverts, whose rate changed only above 31 validators, nor the rest for strain on uneven hosts. Both builds on the same 60 machines would settle it, and that was not run.

These runs replace two older figures. Nine such validators had sustained only the first phase, and shed 1 to 5% in the others. Six had carried the calm peak at 621 / 871 for 30 s.
bcc6ed08 sustains every phase too, so that gain is not from the last day's changes.

## The final build

bdc37a1c and a1a8fd77 took turns in the same way, three times each, with the new seed 82211 and default settings, on an idle AMD EPYC of 32 cores without IFMA. Two validators were down, and then three more lagged.
No run had a violation, and none was repeated. a1a8fd77 sustained every phase, with no stale fill. Each row is one run, and figures in bold miss their target.

| Fill p50 / p99 / cancel p99, ms | Down | From 10 s after the crash | Lagging too | Back | Calm |
|---|---|---|---|---|---|
| Target for p99 | 2,500 | 1,500 | 2,500 | 2,500 | 2,500 |
| bdc37a1c | 1,004 / 1,526 / 1,637 | 1,028 / **1,548** / **1,669** | 2,221 / **never** / **6,611** | 1,299 / **never** / **7,861** | 899 / 1,283 / 1,390 |
| | 801 / 1,278 / 1,335 | 805 / 1,287 / 1,352 | 1,080 / 1,612 / 1,702 | 1,049 / 2,258 / 2,356 | 857 / 1,387 / 1,460 |
| | 818 / 1,267 / 1,326 | 808 / 1,255 / 1,330 | 1,102 / 1,668 / 1,795 | 950 / 1,802 / 1,955 | 805 / 1,320 / 1,349 |
| a1a8fd77 | 792 / 1,258 / 1,323 | 785 / 1,258 / 1,346 | 1,074 / 1,824 / 1,903 | 955 / 1,658 / 1,854 | 816 / 1,199 / 1,256 |
| | 791 / 1,168 / 1,223 | 781 / 1,160 / 1,224 | 1,050 / 2,178 / 2,203 | 848 / 1,400 / 1,510 | 765 / 1,156 / 1,202 |
| | 765 / 1,182 / 1,221 | 760 / 1,138 / 1,182 | 1,063 / **2,618** / **2,605** | 865 / 1,534 / 1,661 | 753 / 1,140 / 1,185 |

| In the four phases | Accepted, % | Fills, % | Longest gap, s | MiB |
|---|---|---|---|---|
| bdc37a1c | 100, **96.6**, **87.1**, 100 | 98.8, **91.5**, **77.9**, 99.9 | 0.7, 2.7, **7.3**, 0.6 | 3,156, 3,876, **4,496**, **4,805** |
| | All | 98.9, 98.9, 99.2, 99.2 | 0.6, 0.8, 1.4, 0.6 | 3,220, 3,661, **4,548**, **4,550** |
| | All | 98.6, 98.6, 99.7, 98.8 | 0.7, 0.9, 0.8, 0.5 | 3,280, 3,579, 4,095, **4,259** |
| a1a8fd77 | All | 98.7, 98.6, 99.3, 99.4 | 0.7, 1.0, 0.7, 0.6 | **6,094, 6,771, 7,291, 7,297** |
| | All | 98.8, 98.7, 99.5, 99.1 | 0.5, 1.2, 0.6, 0.5 | **6,039, 6,765, 7,347, 7,360** |
| | 100, 99.9, 100, 100 | 98.7, 98.6, 99.6, 99.4 | 0.8, 1.6, 0.7, 0.4 | **6,159, 6,977, 7,781, 7,783** |

- **The old build's first run is no fair comparison.** It did not sustain two phases, but the machine's cores waited 22 s for their host in that run, and under 3 s in each of the others. It does show how little two cores have to spare.
- **The new build's tail in the lag is longer** in all three runs than in the old one's other two, with much the same median. One run missed 2,500 ms, by 118 for fills and 105 for cancels.
  The cause was not traced. e4d0cb90 had 2,107 to 2,283 there with another seed, so these runs do not show that the last fixes did it.
- **Its tail is shorter on the return and when calm,** in every run.
- **It holds about 3 GiB more,** which matches the spare memory that a node now uses by default. Both builds miss 4 GiB, and neither was given `memory_mib`.
- Whether the last phase is within a quarter of a calm run's p99 was not checked, since these nine had no calm run.
