# Why trading collapsed under faults

Status: current.

On 60 machines at the peak, db3998e8 made 37 to 51% of its fills under faults, once made none for 20 s, and stayed slow afterwards. Its validators seemed to use only a third of their cores.

## How it was reproduced

Small hosts on one machine shed work in the same way:

```sh
bin/halyard-lab run workloads/down-and-lagging-in-brief.toml --validators 9 --cores-each 2 --out /tmp/small
```

They never go 20 s without a fill, which left a question for separate machines: what stops the fills when f are down, a third lag, and exactly f+2 are left to witness?
Thirty machines stalled for 6 s at most, so sixty were needed. All had 4 cores, in five regions. A build that was not kept logged each cut's milestones and each vote on every validator.

## The causes

| | Cause | Evidence | Now |
|---|---|---|---|
| 1 | The measured capacity fell under faults, and shedding kept it down | The budget fell to 110,000 where 170,000 were needed | [Replaced](stated-capacity.md) |
| 2 | A witnessed block was dropped if its parent took 700 ms longer to commit. Every book then undid it and matched a cut twice as large. If it was proposed, its proposer could be blamed for a stale cut | On 30 machines, six certified cuts were never proposed in 50 s, and each left a gap of 2 s or more | It is kept for 2.5 s, and judged by when it was witnessed |
| 3 | A cut that was only slow to match was dropped after 900 ms for a fallback | On 60, cuts that 19 or 20 witnesses went on to match were replaced after exactly 903 ms | Only if some validator lacks what the fallback leaves out |
| 4 | An honest lane that had once come late was held back for two minutes. With many validators down or lagging it never counted as widely held, so it was left out | After the faults had ended, five cuts in 20 s were refused by all of about 40 witnesses, their own proposers included. Each cost 900 ms | It is read if most witnesses would insist on it |
| 5 | A certificate had f+1 signatures, and a lagging validator needs the word of f+2 | All 20 laggards prevoted only after the slowest witness had, though all 21 witnesses had signed 500 ms before the proposal | The proposer gathers signatures until the parent commits |
| 6 | All validators write a checkpoint at once for one that comes back | It took 3 to 15 s, and 9% of their processor time. The median match went from 250 to over 500 ms | The writing pauses during a match |
| 7 | **With f not voting, every vote is needed.** Each step waits for the slowest host, and one validator that stops waiting fails the round | The median validator prevoted 100 ms after the proposal, and the last after 150 to 1,050 ms. One stall began with a block that 40 of 41 had checked | [Replaced](../consensus/the-rota.md) |
| 8 | **Validators disagree about who proposes next,** as slow books begin and cease to trail. Each that thinks it is next sends a cut, and every book matches them all | Four cuts for one height were sent within 34 ms. Their matches ended after 2 s at the median, and 6 s on the slowest host | [Replaced](../consensus/the-rota.md) |
| 9 | **After k skipped validators, one proposer has k+1 heights in a row,** with k, k-1, ... skipped rounds | Eleven heights took rounds 10 down to 0, at 1.3 s each. A skipped round cost the slowest host about 100 ms | [Replaced](../consensus/the-rota.md) |
| 10 | **A gap of 5 s is a halt.** Cancels go on piling up at about 60,000 units a second, and blocks are cancel-only until those have drained | 20 s without a fill were 10 s of failed rounds and then 10 s of draining | Open |

Causes 7 to 10 are [bug 320](../../bugs/fixed/consensus/bug-320-rounds-fail-in-a-row.md). Causes 1 and 4, and the honest proposers that are passed over after 7 and 8, are why it stayed slow.

**The cores were less idle than they looked.** On these machines the network's tunnels and the host took about one core of four. The slowest validators used 2.3 cores and had 0.2 to spare.

**The failovers were mostly a symptom.** Each block that takes over 2 s moves all 20,000 of the lab's accounts, as the workload's rule says. Admitting their requests was still only about 3% of a validator's processor time.
The shipped clients had the same rule. They now ask a second validator, and stay if it has no newer block. That was tested, and not measured under load.

## What each change gained

These are single runs of `down-and-lagging-in-brief.toml` on the same 60 machines. Each cell has the share of the fills that were due, and the longest wait for one. Runs vary by more than most of the changes gain.

| Code | 19 down | And 20 lagging | All come back |
|---|---|---|---|
| db3998e8 | 93% | 52% | 54%, over 10 s |
| With 1, 2 and 6 | 95%, 1.4 s | 67%, 4.0 s | 54%, 15 s |
| And 3, with eight threads on the four cores | 95%, 1.3 s | 71%, 4.0 s | 59%, 12 s |
| And 3, with one core kept from the match | 61%, 9.8 s | 78%, 9.8 s | 43%, 10 s |
| And 3 and 4 | 95%, 1.3 s | 89%, 2.5 s | 47%, 20 s |

I had guessed that votes wait for Go's scheduler behind a match. Neither spare threads nor a spare core helped, so neither was kept. Signing a vote took 5 to 15 ms, so the disk is not the cause either.
No run shows a gain from 5 or 6 by itself. A first cure for 4 applied only while half of the validators were down or lagging, and missed the time just after.

The whole workloads then ran once each, with every change. None was judged by the checker.
**That build had [bug 316](../../bugs/fixed/consensus/bug-316-proposer-spins.md), which my change for 5 brought in:** a proposer could spin and leak goroutines. So these figures may be worse than the code now is, and the runs should be repeated.

| Workload and phase | Accepted | Fills | Cancel p99 | Longest wait for a fill |
|---|---|---|---|---|
| `down-and-lagging`: 19 down | all | 96% | 3.3 s | 1.4 s |
| And 20 lagging | 90% | 72% | 11.7 s | 23 s, across the return |
| All come back | 66% | 43% | 9.1 s | the same |
| Calm | 90% | 91% | 2.5 s | 10.5 s |
| `stalling-liars` | 74% | 54% | 17.5 s | 30 s |
| `crash-day`: the two falls | 48%, 60% | 31%, 34% | 12.6, 7.0 s | 9 s |

**In those runs every target was missed, and the crash day was no better than the 37 to 41% of db3998e8.** Its blocks carried the whole flow for five seconds, until the first round failed.
In the first of those runs one validator that no fault had touched stopped answering, grew past 11 GiB and was killed. That was very likely bug 316. I had not run the adversary again after that last change, and its first seed would have shown it.

On nine small hosts, db3998e8 and b4d6431e (which also had bug 316) ran alternately for 58 s of the peak. Two were down from 2 s and three lagged from 8 s, until all came back at 35 s.

| Three runs each | db3998e8 | b4d6431e |
|---|---|---|
| Fills | 81,000; 115,000; 98,000 | 124,000; 129,000; 129,000 |
| Requests refused by 33 s | 547,000; 0; 133,000 | 0; 0; 0 |
| Requests refused in all | 1,614,000; 575,000; 1,167,000 | 261,000; 184,000; 142,000 |

So orders are still shed while validators come back.

## What to do next

Take proposers from committed state, and give up a round only by a quorum. That removes 8 and 9, and the failed rounds of 7.
Then look at a validator that has just come back: it counts the batches that it pulls as uncommitted, and so sheds its own traders' orders sooner than it need.
