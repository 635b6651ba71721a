# The rota, and one way to witness

Status: current.

[Trading collapsed under faults](../ordering/collapse-under-faults.md) because each validator judged for itself who was down, slow or lying. They disagreed about who was next, every book
matched several cuts for one height, and one impatient validator failed a round that needed every vote. [The rules that replaced those judgements](../../../internal/consensus/rota/doc.go)
take proposers from committed blocks, and give a round up only by a quorum.

## The question for separate machines

Nine small hosts on one machine never go long without a fill, so they cannot show [bug 320](../../bugs/fixed/consensus/bug-320-rounds-fail-in-a-row.md).
With proposers from committed state, do rounds still fail in a row when f are down and a third lag, or when f stall? If so, at which step?

**Sixty machines were not to be had.** The most on offer was sixteen of 8 cores. They held 21 validators, each pinned to 4 cores, and five machines for the load, over five regions at the full peak.
With 6 down every vote is needed, and with 7 more lagging exactly f+2 can witness, as among 60. But there are a third as many votes and adverts, and the slowest of 15 hosts is faster than the slowest of 41.
db3998e8 was not run on them. A build that was not kept logged every cut, turn and vote.

## Measured

Each figure is one run. Times are p99 of fills / cancels in seconds, and "never" means that over 1% of crossing orders had no fill. Other work on the match, the disk and the collector
landed between the first column and the second, so **the difference is not that of one way alone.** Only the run of the third column was judged by the checker: no violation in 369,744 fills.

| `down-and-lagging` | The rota, in brief | And one way, in brief | And one more timeout, whole |
|---|---|---|---|
| 6 down | 3.2 / 3.3 | 4.0 / 5.0 | 1.8 / 1.9 |
| From 10 s after their crash | | | 1.17 / 1.22 |
| And 7 lagging | never / 5.8, 97% accepted | 4.4 / 4.7, all accepted | never / 6.6, 96% accepted |
| All come back | 2.4 / 2.6 | 1.4 / 1.5 | 2.2 / 2.2 |
| Calm | 1.6 / 1.9 | 0.94 / 0.98 | 1.03 / 1.05 |
| Longest wait for a fill | 3.6 | 3.5 | 4.9 |

In the brief workload, the first phase's tail is that of the orders which were under way when the lag began.

| `stalling-liars` | The rota | And one way |
|---|---|---|
| Fills, of those due | 98% | 99% |
| The whole phase | never / 4.9 | 3.7 / 3.6 |
| Its last minute | 2.0 / 2.1 | 1.24 / 1.29 |
| Longest wait for a fill | 4.8 | 4.0 |

**What is left is the onset of a fault.** In the third run, laggards had the first six rounds of one height, before any report could show them unready. That height took 4.9 s.
Two of them had to propose, since only four could decline in a row. A third now can, which should save about 1.5 s of that, and was not measured. Each declined round still costs two crossings, about 300 ms.
With stalling liars, the tail is from one stretch of 4 s in which three had turns in a row, and a cut that was then five times the usual size.

`make faults` has 60 validators on one machine. It ran on 22 busy cores, with links late by a median of over 200 ms. With the rota alone it kept every promise, and once went 12.3 s without a fill.
With one way too, the longest wait was 4.1 s.

| Against liars | |
|---|---|
| 19 of 60 slow or spoil honest turns, in the rota's own model | They make 32% of the blocks if turns are a little slow, 44% if slow, and 47% if half are spoiled |
| The adversary's `framing`, eight seeds of up to 10 whole validators | 415 of 1,765 blocks, and under half in each |
| 19 of 60 in a row propose nothing, or show a block to a few, in the adversary | 13.2 s without a cut |
| 10 of 31 in a row also spoil the honest turns around theirs, in four ways | At most 7.1 s |

## What went wrong on the way

- **The rota did not fit in a header.** The intake allowed a header CometBFT's 626 bytes. Among 60 validators the rota passed that once about a third rested, and every block was then refused, for good.
  No test had so many validators, and `make faults` found it. Clients bound only the header and commit together, which leaves 3 KB a validator to spare. Both bounds now have a test.
- **A new flag in price reports would have broken old clients,** whose decoder of a block's body refuses unknown flags. So an odd capacity says "unready".
- **A quorum that is "done waiting or has voted" failed rounds by itself.** A laggard prevotes only after f+2 witnesses have. The last of those votes also completed its quorum, and it prevoted nil.
  I first gave one more timeout only to a validator that held the block. The next run showed laggards that got a large block 800 ms late, so it now also holds without the block.
  After a wasted turn it does not, or each of 19 liars in a row could gain a timeout by showing its block to two honest validators.
- **Careful cuts after a dead proposer** left 350 to 650 ms of orders to the next block, just when the tail was worst. A round whose proposer was down or declined no longer calls for care.

## One way to witness

Certificates were used just when the network was in trouble, and were slower then. With 7 lagging, a cut was certified after 400 to 1,400 ms, the block then had to reach the laggards, and only then did they check it.
Now the block leaves after the proposer's own match, and laggards check it while the slowest witness is still matching. The price is that a refused cut costs a round, where the proposer could try another in its turn.

| Went | In its place |
|---|---|
| Verdicts, certificates and fetched results | Prevotes |
| Borrowed cuts, and the memory of lenders | A validator that cannot witness declines |
| Three attempts in a turn, and taking over a liar's cut | The cut changes with the count of failed turns |
| Signs that a laggard is needed, and timers to end them | Whether f+2 recent voters keep up, asked afresh for each cut |

An empty block in place of declining was set aside unbuilt. It costs three crossings and not two, and no report comes with it, so nobody would learn who lags.

## Starved hosts

[Bug 223](../../bugs/fixed/ordering/bug-223-starved-hosts-collapse.md) had a validator drop its defences when its threads waited for a core, and [bug 233](../../bugs/fixed/ordering/bug-233-flood-looks-like-starvation.md) was a stranger's way to bring that about.
Gossip already timed its peers' answers, and already stopped chasing when they took 400 ms. That one sign now serves for all. The second run of `make faults` above had it, on a machine that was starved throughout.

## Size

`conduct`, `skip`, `witness`, `budget`, `gossip`, `admission`, `cputime`, the node's monitor and app, and the engine's files on turns had 12,223 lines at db3998e8, without tests. With the rota they had 10,890.
The aim was 2,000 fewer. Holding lanes back, chasing them and careful cuts are what remains to be simplified.

## Not cured

- The adversary found the undone fixes `8-postdated-cut`, `9-spent-credit`, `dripped-block`, `too-few-books` and `lost-disks` within ten seeds each. On busy cores it did not find `6-proven-height` or `7-unwitnessed-block` in four minutes,
  or `forgotten-lock` in one. The others were not run.
- The storm's `survivor` (seed 378760) still misses P39. On a very busy machine, three wiped validators took 22 s to apply 421 blocks from the fourth. No rule of turns bears on that.
