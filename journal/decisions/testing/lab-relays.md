# Delaying every link without root

Status: current.

## The problem

The lab must put a workload's round trips on every link, on one machine, with no root, so `tc netem` is out. That leaves a
relay in user space. Sixty validators have 8,850 connections between them (a pair has one for consensus, two for control and
two for orders), and we guessed 100,000 small writes a second. The relays share the cores with the validators that they
measure, and a process on the test machine may hold 20,000 descriptors, two for each connection.

## Two relays, measured

`go test ./lab/run/link -run '^$' -bench Sixty -benchtime 1x`: 8,000 connections with a 100 ms round trip, 100,000 writes of 150
bytes a second for 5 s, over four relay processes. Three runs of each, in turn, on a shared 32-core virtual machine with a
load average of 7 to 10. CPU includes making the connections. Lateness is as the two ends saw it, in steps of 0.25 ms.

| Relay | Cores | Late p50 | Late p99 |
|---|---|---|---|
| Four goroutines a connection (commit 5c17a66, removed in f49c2a7) | 3.54 to 3.56 | 0.25 ms | 3.75 to 4.0 ms |
| One loop that polls every 1 ms, with a heap of what is due | 1.93 to 2.02 | 1.25 ms | 3.75 to 4.75 ms |

The loop won: a core and a half is worth more than a millisecond on round trips of 65 to 230 ms. It also makes a fault one
pass over a table, with no locks.

Wrong guesses: we expected the loop to cost one core, not two, and the goroutines to lose by far more. We also expected
that delivering a tick early would cancel the loop's own wait. At this load about 1 ms of lateness remains each way. The
relay's own figure for p99 was 2.75 to 3.25 ms, about 1 ms under what the ends saw, which includes their own scheduling.

## On a machine that is short of CPU

The first run of 60 validators, beside other work (load average over 100), made the relays late by 42 ms at the median and 2.6 s at
worst. A relay is one thread that wants half a core, and it was getting one thread's share among hundreds.

We tried two remedies that need no root, in one run each, side by side: 13 validators at scale 0.05, confined with their lab to three
cores, on a machine whose load average reached 200. That is far too little CPU, and no run kept up with its load.

| Remedy | Relay late p50 | Worst |
|---|---|---|
| None | 46 ms | 9.7 s |
| Validators at `nice 5` | 9.8 ms | 1.3 s |
| Validators at `nice 10` | 5 ms | 2.1 s |
| Each relay in a session of its own | 1 ms | 42 ms |

The last won, and takes nothing from the validators but the relays' own work. It relies on Linux's autogroups, so it does nothing where the
CPU is shared by cgroup instead, as in most containers. It does not help the clients either, which is why the report gives both latenesses.

### Many small relays

`make faults` failed in CI on bcc6ed08 with links late by 69 ms at the median, where they were 2 ms late here, even on 16 cores. We had guessed at a slower machine. It is more likely that relays get no priority there, which we could not confirm.
Each of the four wanted two thirds of a core, which is more than one thread's share of a full machine. We took their priority away, and ran `make faults` on 16 cores, once each:

| Connections to a relay | Late p50 / p99, ms | Relays' core-seconds | Longest time without a fill | Promises |
|---|---|---|---|---|
| 2,500 | 202 / 1,062 | 266 | 14.0 s | One broken |
| 400 | 5 / 54 | 444 | 2.6 s | Kept |
| 2,500, with priority | 2 / 13 | 371 | 8.1 s | Kept |

We chose 400. No limit, workload or seed changed, but the test is easier on such a machine, since links are no longer late by accident.
The late links had also shown a defect of the validators, which gave empty blocks in a row. That was fixed separately, and the adversary's `starved` networks test it.

## Ports

A relay for each dialler, target and port would need 67,050 ports at 150 validators. Distinct loopback addresses would solve that on
Linux alone. Instead, diallers that no delay or fault can tell apart (same region, same side of every partition) share a relay:
about 3,000 ports for 150 validators. The exception is a partition with `fault_order = "proposer"`, whose sides are unknown
until time 0. There each validator has its own relays, and the ports run out at a little over 80 validators.

## What a cut means

A real outage stalls TCP, which delivers everything late if the connection survives. The workload says that the traffic is
*lost*, and a relay that delivered it afterwards would do the validator's repair for it. So a cut discards the bytes, tells
neither end, and closes the broken connections when it is lifted.
