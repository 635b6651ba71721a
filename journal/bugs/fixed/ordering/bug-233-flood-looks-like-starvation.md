# Bug 233: a validator's own threads could make its host count as starved

**Status: fixed.** It went with its cause: a validator [no longer reads the kernel's counters](../../../decisions/consensus/the-rota.md#starved-hosts) to tell whether it is starved. The rest of this page is as it was before that.

## How it showed

A tester of the fix of [bug 223](bug-223-starved-hosts-collapse.md) found it. No record of that tester's runs was kept.
Another tester has since shown it on real validators, in the runs [below](#attempts-to-break-the-fix).

## Cause

That fix caused it. It took a host to be starved whenever the validator's threads had waited for a core twice as long as they ran, and assumed that no stranger could bring that about.
But threads that are in system calls are not bounded by the number of cores, so a flood of downloads can have them wait for each other. A starved validator gives up the defences of [bug 44](../consensus/bug-44-turns-in-a-row.md).

## Fix

A host counts as starved only if other programs also had more of its cores than the validator did (`waitedForOthers` in `gossip/starved.go`).

That was not enough, since the kernel's work on the flood's packets counted as another program's. A second fix leaves out the time that the cores spent on interrupts (`Interrupts` in `cputime`).
It also leaves out the time that passed between the readings of the counters (`Lag`), which a flood can stretch.
The tester who found that hole wrote this fix.

## What is still open

The rule does not ask whether the cores were full. In a short burst the validator's threads wait for each other while it uses little, so a modest program beside it has had more than it did.
A stranger can then keep it starved with a burst every few seconds. That costs it the defences of bug 44, and no safety rule rests on those.

The rule could require that other programs had over half of the cores. That was not built, since it might bring back bug 223 where a quota holds many validators to a part of a machine, and that was not tested.

## Cost

None was measured. Some kernels count a part of the interrupts as the validator's own time too. That part is then left out twice, so a host that is both flooded and truly starved may not count as starved.

## Tests

`TestAValidatorThatWaitsOnlyForItsOwnThreadsIsNotStarved` in `internal/orders/gossip` fails without the fix.
So do `TestTheKernelsWorkOnPacketsDoesNotStarveAValidator` and `TestASlowReadingDoesNotStarveAValidator`, each without its part of the second.
`TestABurstBesideAModestProgramDoesNotStarveAValidator` is an expected failure.

## Attempts to break the fix

A tester who did not write the first fix ran four real validators with default settings and no traders. One had two cores to itself, and a stranger on other cores downloaded the trading screen's script of 757 kB from it again and again.
The stranger's addresses were not exempt from the API's limits. No log or metric says whether a validator is starved, so the tester read `isStarved` from its memory once a second. Each run took 6 to 12 s.

**With the loopback device as it comes, the bug did not show.** On 670a2d92, before the fix, the tester tried 500 to 4,000 connections from one address or eight, steadily and in bursts, with small segments, with a new connection for each download, and on one core.
At up to 6 GB a second, the validator's threads waited at most 1.3 times as long as they ran. Twice as long is needed.

**It showed once the kernel had to handle each packet by itself** (`ip link set lo mtu 1500 gso_max_segs 1`), as with a network card that has no segmentation offload. The stranger had one address, and receive buffers of 2 MB.

| Runs in which it counted as starved | Before the fix (670a2d92) | First fix (4b0581d1) | Second fix, without `Lag` | Second fix |
|---|---|---|---|---|
| 500 connections, steadily: about 190 MB a second | **2 of 2** | **2 of 2** | **1 of 2** | 0 of 5 |
| The same, in a burst every 2 s | **2 of 2** | **1 of 1** | 0 of 2 | 0 of 1 |
| 100 connections, in a burst every 2 s: 38 MB a second | not run | not run | 0 of 1 | not run |
| The same, beside a program that uses half of a core | not run | not run | **2 of 2** | **1 of 1** |
| That program, and no flood | not run | not run | 0 of 1 | not run |
| 40 programs that spin, where it should be starved | not run | not run | 1 of 1 | 1 of 1 |

In the steady flood the validator used about 0.95 of a core, and its threads waited four to five times as long. The kernel's `ksoftirqd` threads had nearly all the rest of its two cores, which is why the first fix did not help.
Over loopback they do the receiver's work too, so a real network may need a larger flood. The chain made about four blocks a second throughout.

That a slow reading caused the one failure without `Lag` is likely, but was not shown. A build that logged its readings had a lag of 984 ms in four more floods, and none of them would have failed either way.
So the failure is rare, and five clean runs do not prove that it has gone.

The first fix's test fails with it undone. These were not tried: a real network card, TLS, HTTP/2, floods of other requests, and liars who make use of a starved validator.

### The second fix

Another tester ran the same floods of 500 connections, with each packet handled by itself, for 5 to 8 s each. Other tests shared the validator's two cores, and took up to 1.6 of them between floods.

| Flood | Runs in which it counted as starved |
|---|---|
| Steady | 0 of 2 |
| A burst every 2 s | 0 of 1 |
| A new connection for each download, from eight addresses | **1 of 4** |
| Segments of 200 bytes | **1 of 4** |

Both failures began in the flood's first second. They fit what is [still open](#what-is-still-open), a burst beside a busy program, but that was not shown, since no idle cores could be had.
Beside 40 spinning programs it counted as starved within a second. With a flood as well, that took 4 s. Both new tests fail with the fix undone. No other kind of flood was tried.
