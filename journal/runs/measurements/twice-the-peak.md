# Twice the peak, and what still misses

**On fast hosts, 60 validators carry twice the peak. On slow ones they do not, nor the crash day, nor 19 stalling liars.**
This entry has the runs behind that, and what is known of the causes. Each figure is from a single run unless it says otherwise.
Fast hosts take about 46 ms for the lab's fixed piece of work, and slow ones about 67. Which kind a set of rented machines turns out to be is luck.

## Is it the budget, or the machine?

On slow hosts, twice the peak shed 18% of its messages while a validator used only 2.55 of its 4 cores. **I guessed that the budget shed too early.**
To test that cheaply I ran three times the peak on 20 fast validators, which is about as hard, with the budget's limits as settings. Each run measured 60 s.

| The budget | Accepted | Cancel p99 | Block p50 | Cores | The hosts' fixed work |
|---|---|---|---|---|---|
| As it was | 85% | 4.9 s | 384 ms | 2.66 | 49 ms |
| Matching may take 90% of the time, and blocks are slow from 550 ms | 91% | 2.8 s | 441 ms | 2.65 | 44 ms |
| Held at one and a half times the load, with no shedding for slow blocks | 84% | 7.7 s | 873 ms | 2.72 | 53 ms |

**The guess was mostly wrong.** With no restraint, no more was carried and everything took longer. The one machine that I looked at then was over 90% busy:
beside the validator's 2.75 cores, the tunnel that carries a rented machine's traffic took 0.67, and the kernel's work on the disk took more.
The second row looks better, but its hosts were faster too, so I did not adopt it. The effort went into [signatures](../../decisions/ordering/signatures.md) and [the match](../../decisions/matching/giving-way-to-a-match.md).

## Three changes to the budget

A crash day on 60 fast hosts (7a993b6) was sustained, but shed over 1% of the takers in its first fall. Every validator logged its measurements each second, which showed two faults.

1. **Late blocks walked the capacity down.** A reading could not raise it while blocks were over 400 ms apart, but could lower it. In the second fall the median
   validator's figure sank to 295,000 a second, with about half of its cores idle. Now a reading is held down only while the validator takes in more than blocks do.
2. **Slow validators shed for the whole network.** The slowest thought that only 50,000 to 120,000 a second was affordable, while the others carried 185,000.
   Shedding its own traders' orders helped nobody. The interval between blocks bounds how long the others' matches took, and that now sets a floor.
   Matching may also have half of the time however slow blocks are, where it had 30%.

The third came from a test. The limit of `TestDearWorkIsHeldToShortBlocks` had been raised from 1 s to 1.2 s to make it pass. It is 1 s again, because a full matcher now
counts as swamped at once, as full cores do.

**Each change has a test that failed before it, but their effect on a real network is not known.** The run that was to compare them on the same machines was lost, and
the next set of machines was slow.

## Slow hosts

These are of 80ba154, with the whole files. None broke a promise, refused a useful cancel, or had over 0.01% stale fills.

**Twice the peak** had 89% accepted and a cancel p99 of 3.2 s. A block's match ended 354 ms after its cut, against 145 at the peak, and blocks came 450 ms apart.
It needs about an eighth more capacity. Matching and checking gossip are each a third of the CPU, and no function is over 6%.

**The crash day** had 75% and 86% accepted in its two falls. Cancel p99 was 10.5 s in the first and 3.9 s in the second, and the last phase was not normal.
The 10.5 s came from two heights just after the first jump:

| Height | Took | What happened |
|---|---|---|
| 214 | 4.1 s | Several books trailed, so their turns were skipped. The cut that was then taken held 37,101 fills, and was proposed late |
| 215 | 6.0 s | Validators gave up on several proposers in turn, and it took 15 rounds to commit a cancel-only block |

My reading is that **a block may hold too much.** It may take 1.25 s of a budget that was measured before the fills began, and the cap on trades is now 49,152.
After one slow block, the next can then need longer to match than a proposer is given. Sizing a cut by what the last matches really cost is the next thing to try.

**Nineteen stalling liars** at the peak left gaps of up to 7.4 s. Only 80% of messages were accepted, cancel p99 was 11.9 s, and a validator used 4,350 MiB.
[At a hundredth of that load](../../decisions/consensus/proposer-deadlines.md#measured) the longest gap had been 2.7 s. A height with a stall took about 2 s at the median.
My reading is that the deadline feeds on itself. It allows twice the median cut's time to read and match, each stall makes the next cut larger, and the liars use all of it.
A smaller cut after a stall should help here too.

**Faults at the peak** (fadff42) were sustained in five phases of seven. With 19 down, and as they came back, 96% and 97% of messages were accepted, so over 1% of takers never filled.
On fast hosts (7a993b6) all seven had been sustained, with a p99 of at most 3.2 s and no violation. **The record of the slow run was not judged.** Two of the rented machines
were lost just after the load ended, while validators' answers were being saved. I do not know whether they were taken back or ran out of memory.

## Separate clients on slow hosts

With a session for each of 20,000 bots, the busiest validator used 0.44 more cores than with shared connections, for about 2,200 clients. That is 0.20 for each 1,000.
The next two used 0.21 and 0.23, and all 60 together 0.27. So **the target of 0.2 is missed, narrowly.** The runs were minutes apart, only the one with sessions had its bandwidth capped,
and the clients of each validator are estimated from the bytes that it served. [Writes to sockets](../../decisions/api/sessions.md) are the largest part of the cost.

The ten validators that each sent blocks to an observer used 0.99 of what they used with shared connections and no observer. So did the other fifty.
A validator's figure varies by up to a tenth between runs, so this shows only that the mean cost of an observer is small.
