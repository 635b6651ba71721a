# The window goes by what commits

Status: current. Later entries add [hiccups](riding-out-a-pause.md) and [the book's measured speed](a-window-with-slack.md).

## The question for separate machines

On a crash day, which limit sheds orders while cores are idle: the stated budget, the window or the size of a cut? And does a window that goes by what blocks really carry cure that, and at what cost to cancels?
One machine cannot say. Nine validators and the lab need all of its cores, and the answer depends on the slowest of many hosts and on real distances.

Sixty machines were not to be had. The runs below had 21 validators, each pinned to 4 cores, two to a machine, in five regions. The hosts were uneven, and some lost 30% of their time to other tenants.
The workload was the two falls of `crash-day.toml`, for 25 s each, with three validators down from the middle of the first. Each row is one run, and none was judged by the checker.

## What sheds

**The window did, and it was mostly right to.** The budget was never reached, and the logs showed a backlog of 300,000 to 600,000 against a window of 300,000, with 2.4 of 4 cores in use.
But the cores were idle because a fill's path is serial. A block of 10,000 fills took 350 to 450 ms to match on the median host, and over a second on the slowest that a quorum needs.

| With [the rota](../consensus/the-rota.md), before fills were made cheaper | Accepted | Fills, of 18,400 a second | Cancel p50 / p99, s |
|---|---|---|---|
| The old window | 74%, 73% | 10,800; 10,200 | 2.4 / 6.1, 2.6 / 5.6 |
| Never less than what blocks carry, and a fill of 16 units | 59%, 72% | 4,400; 9,600 | 5.6 / 9.1, 3.2 / 5.8 |
| The same with a window of 4 s | 79%, 79% | 12,800; 12,400 | 2.8 / 7.9, 4.8 / 7.7 |

I had expected a wider window to sustain the falls. Doubling it bought a fifth more fills, and nearly doubled the wait, so it stays at 2 s.
The second row's first fall lost most of its rounds for 20 s, after the slowest hosts had taken 3 to 7 s over one match. One run cannot say whether the window had a part in that.

## What was wrong all the same

| | The fault | The rule now |
|---|---|---|
| 1 | The window was a guess, even when blocks had disproved it. On two cores a crash day's was 125,000, which is 0.7 s of the flow and less than a calm block takes to commit | It is never less than 95% of what blocks carry |
| 2 | **Cause 10.** Cancel-only blocks taught the window nothing, so the cuts after a halt kept the size of the slow blocks before it: 70,000 to 160,000, while 60,000 more came each second | Cancels make no fills, so such a cut may hold the whole budget. With full cores it doubles what the last blocks drained |
| 3 | The cores were judged over 250 ms. One long match filled them, and halved the window just when the backlog was highest | They are judged over a second, without [background work](../storage/background-work.md) |
| 4 | A validator that had just come back counted the batches that it pulled for its book as uncommitted | Only batches beyond the committed cut count |
| 5 | The window's floor was the least budget, which grows with the lanes | It is 8,192 a second, whatever their number |
| 6 | Two cores stated a budget of 210,000, which left a lane little room when it was given a failed validator's traders. Signatures and fills have since become cheaper | A core states 200,000 |

The second was found by reading. In the model of `TestTheCancelsOfAHaltDrainInAFewBlocks`, ten seconds of cancels drain in three blocks, or six with full cores. By arithmetic the old rule took over 60 with full cores.
A partition of 8 s, with cores to spare, was followed by 4 s without a fill even before the change. So I never reproduced the 10 s on real validators. With the change, a backlog of 670,000 on small hosts was gone 2 s after the block that ended 8 s of failed rounds.

With a share of 100% in place of 95%, a matcher that is too slow settles at the very limit, and its blocks never get shorter. A fill of 16 units was tried so that blocks of 2 s would shed nothing, and made such blocks too long.

## A fault that I made worse

With those six changes, `overload.toml` on four validators that share one core broke `trading` in one run of two: 15 s passed without a fill, and cancels took 17 s. The build before passed two of two.
Blocks took 1.6 s whatever they held, and a cut was 1.2 s of what blocks carried. So each was smaller than the last, down to the floor, while 120,000 of cancels waited.

A cut may now always read a third of the backlog. Four runs of four then kept every promise. In the last 20 s of overload their cancels took 4.0 to 4.7 s at the median, against 3.1 and 3.4 s before all of these changes.
That is a cost, and comes probably of the larger capacity and the slower gauge. The machine was busy in all of these runs.

## What it all gained

The changes were not timed one by one, apart from the rows of the first table.

**Small hosts, on an idle machine.** Nine validators had two cores each, for 54 s of the peak. Two were down from 2 s and three lagged from 8 s, until all came back at 30 s. The builds ran in turn.
They differ by rules 1 to 3, 5 and 6, by the cut's third, by the longer period of the collector, by [one checkpoint and its kept rest](../storage/background-work.md), and by a few unrelated commits.

| Three runs each | d443be26 | 481eb9a7 |
|---|---|---|
| Fills | 96,000; 126,900; 127,200 | 130,700; 132,600; 133,000 |
| Requests refused before the return | 348,000; 100,000; 8,400 | 13,200; 1; 1,900 |
| Requests refused after it | 681,000; 65,000; 105,000 | 0; 0; 0 |
| Blocks by which the returned books still trailed at the end | 46; 37; 39 | 62; 69; 75 |

An earlier comparison had the window and the capacity, but not the kept rest, the cut's third, or the gauge without background work. After the return it refused 302,000, 157,000 and 2,300, against 492,000, 168,000 and 93,000. So those later changes did most of it.

**On 21 validators of 4 cores,** at 481eb9a7, which also has the cheaper fills and one way to witness. The hosts were not those of the first table. Each ran once, and was not judged by the checker.

| Phase | Accepted | Fills, of those due | Cancel p50 / p99, s |
|---|---|---|---|
| The first fall | 85% | 76% | 1.8 / 7.1 |
| The second, with three down | 99.8% | 98% | 1.2 / 2.3 |
| `down-and-lagging-in-brief`: six down | all | 98% | 0.9 / 4.3 |
| And seven lagging | all | 98% | 1.4 / 4.1 |
| All come back | all | all | 0.9 / 1.8 |
| Calm | all | 99% | 0.8 / 1.2 |

The six voted 5.9 to 10.3 s after their start, having missed about 100 blocks, and had a book after 23 to 24 s.

**The whole workloads on small hosts were run only on a machine with over 100 other runnable threads,** and the lab itself was up to 2 s late. Both missed.

| Workload | Accepted in each phase | Fills | The checker |
|---|---|---|---|
| `down-and-lagging.toml` | 95%, all, 96%, 86% | 90%, all, 93%, 79% | No violation |
| `crash-day.toml` | all, 52%, 76%, 99% | 99%, 30%, 56%, 97% | **`trading` was broken:** 18 s passed without a fill in the first fall |

Those 18 s were about 5 s of cancel-only blocks for backed-up cancels, 8 s of three failed rounds, and the cancel-only blocks after that halt. The failed rounds are [bug 320](../../bugs/fixed/consensus/bug-320-rounds-fail-in-a-row.md), and were not traced.

## The weakened tests

Two of [the three tests](../../tests/changed-tests-since-db3998e8.md#weaker) that the first window weakened are restored. Sixty small machines are held to the old limit. Blocks of 2 s shed nothing, at the budget that four cores now state.

`TestDearWorkIsHeldToShortBlocks` stays weaker. Blocks of 0.7 s would need a window under 1.4 s, and a crash day on the hosts above takes longer than that to commit even while it is shedding.
The test has the budget of 420,000. At that of four cores, its blocks would take about 1.15 s.
