# What protocol 4's first changes cost

**At the peak on 4 validators they cost nothing that these runs can show. Among 60 validators with faults, traffic is two to four times as large, and fills are slower, most of all while crashed validators restart.**
The host was busy during the runs on 60, more so for the old commit, and one run of each commit broke a promise.

Each cell has the three runs in their order, with the median in bold. Times are in ms. "Never" means that the percentile fell on a message with no fill, or with no receipt but `unknown_outcome`.
The lab of a55afadd does not time receipts.

## The peak, on 4 validators

All six runs sustained the load, accepted all 120,020 messages a second, had no stale fill, refused no useful cancel, had no violation and exited with 0. All six missed the target of 4 GiB, and met the others.

| | a55afadd | d907533f |
|---|---|---|
| Fill p50 | 478, 435, **436** | 432, 442, **435** |
| Fill p99 | 737, **629**, 627 | 621, 651, **625** |
| A cancel's outcome, p50 | 498, 450, **451** | 445, 459, **450** |
| A cancel's outcome, p99 | 792, **653**, 651 | 643, 676, **646** |
| A cancel's receipt, p50 | not timed | **227**, 232, 227 |
| A cancel's receipt, p99 | not timed | 270, 302, **272** |
| An order's receipt, p50 | not timed | **10**, 12, 10 |
| An order's receipt, p99 | not timed | 25, 39, **26** |
| A validator's cores | 2.55, **1.95**, 1.95 | 1.91, 2.17, **1.92** |
| Its memory, MiB | 6,272, 5,935, **6,215** | 6,466, **6,227**, 6,223 |
| MB/s received | **5.34**, 5.34, 5.34 | **5.36**, 5.36, 5.36 |
| MB/s sent | **7.90**, 7.90, 7.90 | **7.93**, 7.93, 7.92 |
| The machine's CPU, s | 1,301, **1,033**, 1,004 | **1,028**, 1,138, 1,019 |
| Its cores' wait for the host, s | 254, **2.0**, 0.4 | **1.2**, 16, 0.6 |

## Faults, on 60 validators

- **Traffic.** By the medians a validator receives 2.1 to 3.8 times as much, and sends 1.8 to 2.4 times as much. With no faults it receives 2.46 MB/s, where it received 0.71.
- **Restarts.** No run of d907533f sustained the load from 55 to 75 s, even on a quiet host. Two of a55afadd did, with a fill p50 of about 690 ms against 946 to 1,079, and a p99 of 2.5 to 2.8 s against 3.8 to 4.6.
- **Late orders.** From 10 to 30 s the median fill p50 rose from 614 to 749 ms.
- **The best run of each,** the third, has a higher fill p50 for d907533f in every phase, by 22 to 288 ms, though its host was much quieter.
- **CPU.** A validator's median cores rose by 7 to 16%, by phase, and the machine's CPU by 10%. The old commit waited more for the host, which lowers the CPU that it got, so this may overstate the rise.
- **An order's receipt** on d907533f has a p50 of 6 to 10 ms until the restarts, and 113 to 194 ms from then on, in the calm phase too. The cause was not looked for.
- **The first run of d907533f broke `recovers`:** "height 253: 10s after a lie, 0.4 blocks a second could trade, against 2.7 before the faults". It waited 378 s for the host. That may be the cause, but it is not shown: a55afadd passed with waits of 309 and 261 s.
- **The first run of a55afadd had 4 violations,** with a wait of 1,504 s. Two were `live` and `trading`, for 19 s with no block after height 89. The other two were not kept. This run says little of the commit, and it makes each median of a55afadd the worse of its other two runs in most rows of latency.

No useful cancel was refused in any phase of any run. The only stale fills were in the first run of a55afadd, from 75 s: one that counts (0.299%) and one excused.

| | a55afadd | d907533f |
|---|---|---|
| **The whole run** | | |
| Violations | 4, **0**, 0 | 1, **0**, 0 |
| The lab's exit status | 1, **0**, 0 | 1, **0**, 0 |
| The last phase was normal | no, no, yes | no, yes, yes |
| The machine's CPU, s | 3,036, **3,868**, 3,952 | 4,076, **4,269**, 4,315 |
| Its cores' wait for the host, s | 1,504, **309**, 261 | 378, **51**, 6 |
| The relays' lateness, p99 | 38.5, **10.8**, 6.6 | 13.8, **4.3**, 3.7 |
| **10 to 30 s: orders late, then cut. 1,177 offered a second** | | |
| Sustained | no, yes, yes | yes, yes, yes |
| Accepted a second | 1,051, **1,176**, 1,177 | **1,176**, 1,176, 1,176 |
| Fill p50 | 2,579, 605, **614** | **749**, 753, 682 |
| Fill p99 | never, 1,194, **1,526** | **1,564**, 1,807, 1,500 |
| A cancel's outcome, p99 | 19,721, 1,235, **1,745** | **1,570**, 1,995, 1,445 |
| A cancel's receipt, p50 | not timed | 535, **534**, 499 |
| A cancel's receipt, p99 | not timed | **2,347**, 2,379, 1,239 |
| An order's receipt, p50 | not timed | 10, **8**, 8 |
| An order's receipt, p99 | not timed | 76, **90**, 108 |
| A validator's cores | 0.30, 0.38, **0.36** | **0.41**, 0.41, 0.41 |
| MB/s received | 0.68, **0.62**, 0.61 | 1.76, 1.79, **1.78** |
| MB/s sent | 1.03, 1.42, **1.35** | 2.96, 3.08, **3.02** |
| **30 to 55 s: 19 crashed. 1,204 offered** | | |
| Sustained | no, yes, yes | yes, yes, yes |
| Accepted a second | 291, 1,198, **1,197** | 1,198, **1,199**, 1,202 |
| Fill p50 | never, **899**, 873 | **914**, 937, 895 |
| Fill p99 | never, 1,806, **2,147** | 3,259, **2,541**, 1,642 |
| A cancel's outcome, p99 | 12,927, 1,816, **1,926** | 3,471, **2,506**, 1,737 |
| A cancel's receipt, p50 | not timed | 901, **880**, 858 |
| A cancel's receipt, p99 | not timed | **never**, never, never |
| An order's receipt, p50 | not timed | **6**, 7, 6 |
| An order's receipt, p99 | not timed | 263, **262**, 243 |
| A validator's cores | 0.23, **0.37**, 0.37 | **0.43**, 0.43, 0.42 |
| MB/s received | 0.53, 0.48, **0.49** | 1.04, **1.05**, 1.05 |
| MB/s sent | 0.94, **1.04**, 1.17 | **1.86**, 1.88, 1.78 |
| **55 to 75 s: the 19 restart. 1,230 offered** | | |
| Sustained | no, yes, yes | no, no, no |
| Accepted a second | 550, **1,220**, 1,221 | **1,213**, 1,211, 1,215 |
| Fill p50 | never, 691, **695** | **956**, 1,079, 946 |
| Fill p99 | never, 2,463, **2,757** | **4,340**, 4,617, 3,838 |
| A cancel's outcome, p99 | 12,883, 2,508, **2,675** | **4,455**, 4,698, 3,990 |
| A cancel's receipt, p50 | not timed | 514, 607, **556** |
| A cancel's receipt, p99 | not timed | **never**, never, never |
| An order's receipt, p50 | not timed | **120**, 145, 113 |
| An order's receipt, p99 | not timed | 426, 350, **377** |
| A validator's cores | 0.32, **0.42**, 0.45 | **0.45**, 0.44, 0.46 |
| MB/s received | 3.75, **1.12**, 0.97 | 4.48, **4.20**, 3.84 |
| MB/s sent | 1.54, **1.46**, 1.17 | 3.50, 3.17, **3.46** |
| **75 to 110 s: the 19 lie. 1,206 offered** | | |
| Sustained | no, no, yes | no, no, yes |
| Accepted a second | 712, **1,126**, 1,206 | 1,056, **1,182**, 1,195 |
| Fill p50 | never, **1,764**, 792 | 1,856, **1,584**, 1,080 |
| Fill p99 | **never**, never, 2,350 | never, **3,860**, 3,228 |
| A cancel's outcome, p99 | 21,041, **8,492**, 2,322 | 8,968, **3,724**, 3,345 |
| A cancel's receipt, p50 | not timed | **647**, 751, 624 |
| A cancel's receipt, p99 | not timed | **never**, never, never |
| An order's receipt, p50 | not timed | 124, **125**, 143 |
| An order's receipt, p99 | not timed | 468, **384**, 299 |
| A validator's cores | 0.27, **0.32**, 0.36 | 0.33, **0.35**, 0.36 |
| MB/s received | 1.20, **1.04**, 0.95 | **2.51**, 2.51, 2.42 |
| MB/s sent | 1.77, **1.40**, 1.39 | 2.71, 2.90, **2.82** |
| **110 to 130 s: no faults. 1,209 offered** | | |
| Sustained | yes, yes, yes | no, yes, yes |
| Accepted a second | 1,201, **1,209**, 1,209 | 1,098, **1,209**, 1,209 |
| Fill p50 | **933**, 999, 700 | 4,393, **990**, 870 |
| Fill p99 | 3,026, **2,661**, 1,104 | never, **1,591**, 1,315 |
| A cancel's outcome, p99 | 3,113, **2,736**, 1,140 | 7,973, **1,603**, 1,290 |
| A cancel's receipt, p50 | not timed | never, **620**, 556 |
| A cancel's receipt, p99 | not timed | never, **1,264**, 1,064 |
| An order's receipt, p50 | not timed | 194, 134, **158** |
| An order's receipt, p99 | not timed | 747, **286**, 271 |
| A validator's cores | **0.34**, 0.34, 0.38 | 0.29, **0.38**, 0.39 |
| MB/s received | 0.79, **0.71**, 0.64 | 2.96, **2.46**, 2.44 |
| MB/s sent | 1.15, **1.41**, 1.44 | 2.46, 3.27, **2.73** |

## Method

The runs were on a fresh machine of 32 cores, the two commits in turn, a55afadd first, with one machine for each load. It was an AMD EPYC that ran nothing else, though its host had other tenants.
Each commit ran its own lab. There was no warm-up, and no run was left out.

```sh
go build -o bin/ ./cmd/...
export HALYARD_RUNTIME_DIR=runtime
mkdir -p out
sed 's/^duration_s = 300/duration_s = 40/' workloads/peak.toml >out/p.toml
bin/halyard-lab run out/p.toml --out out/p --validators 4
bin/halyard-lab run workloads/faults-in-brief.toml --validators 60 --out out/f
```

The comparison is of everything between the two commits, and not of floors alone. Sixty validators nearly fill this machine, so extra CPU shows as latency here more than it would on a machine each.
A phase on 60 has only a few hundred timed fills, so its p99 is rough. Only the summaries were kept.

**Not measured:** the peak on 60 validators, the old commit's receipts, and what each change costs by itself.
