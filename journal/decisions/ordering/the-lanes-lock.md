# The lane's lock at five times the peak

Status: current. It follows [trouble that fed itself](trouble-that-feeds-itself.md), which first took that lock once for many envelopes.

## The problem

`five-times-the-peak.toml` on 16 machines of 8 cores collapsed once, with 78% accepted and 13% of the fills stale. On the same machines 76b2f28f had 99.2%. Both had over a core idle.
One lock guards admission. Traders' envelopes need it, and so do the news of every other lane's orders and of every outcome. The traces, the profiles and a build that counted each cause of refusal showed five faults.

| Bug | The fault | How it showed | The rule now |
|---|---|---|---|
| [4310](../../bugs/fixed/ordering/bug-4310-every-lane-stopped-at-once.md) | The table of orders doubled under the lock | In both runs, nearly every lane sealed nothing for 0.5 to 0.75 s, eight seconds into the overload | It moves a few buckets with each key |
| [4311](../../bugs/fixed/ordering/bug-4311-verification-waited-for-traders.md) | Each round of verification took the lock two or three times, and each advert once | By reading. A quorum verified a batch 476 ms after its seal | A goroutine tells admission |
| [4314](../../bugs/fixed/ordering/bug-4314-one-stream-a-turn.md) | A stream held the gate's lock while it waited for the lane's, six times for a lot and once more for each cancel | Busy hosts' gates passed 2,000 to 6,000 envelopes a second on a tenth of a core, 2 to 4 s late | The lane's lock comes first, for up to 16 streams. A lot waits three times, and its receipts wait together |
| [4312](../../bugs/fixed/api/bug-4312-a-stall-shed-orders.md) | Orders gave way after 0.3 s, whatever had held them up | In a run that had the first two fixes, this rule made 99.5% of the refusals `overloaded` | One stall of up to 1 s sheds nothing |
| | Most of the time under the lock was the wait for memory | The book and gossip held it for 0.3 to 0.55 s of processor time in each second | Callers fetch their keys first. A filter spares the search among kept cancels, which was a tenth to a fifth of that time |

**The collapse was probably no regression.** The second busiest validator lost 1.3 cores to other guests in that run, and none in the other, and the first refusals were all its gate's. One run of each cannot say more.

## The limit

The busiest of 16 validators takes about 48,000 envelopes a second. At 9 µs each under the lock that is 0.43 s in each second, beside the others' 0.3 to 0.55. So the lock was full before the cores were.
What must be done in order is a few lookups in memory that is at hand: about 1.5 µs for an envelope, and 0.2 µs for a message of any lane. That would be a fifth of the lock.

## Each change by itself

These ran on an EPYC with AVX-512, old and new in turn, three times each. Other jobs shared its caches.

| Change | Benchmark | Before | After |
|---|---|---|---|
| Growth by degrees | `BenchmarkKeySetGrowth`: the longest thousand puts, ms | 88, 136, 133 | 4, 11, 5 |
| Fewer waits, and the gate's own lookups outside the lock | `BenchmarkBusyGate` on 8 cores, at 40,000 a second beside one rival: µs under the lock for an envelope | 20.6, 15.4, 19.9 | 11.2, 13.3, 13.7 |
| | Its wait, p50 / p99 in ms | 133 / 250, 44 / 154, 115 / 302 | 39 / 165, 72 / 234, 66 / 211 |
| The lane's lock first | The same as it is now, at 24,000 a second beside two rivals | 85 / 210, 85 / 209, 76 / 208 | 39 / 116, 37 / 117, 36 / 99 |
| A large lot is screened in parts, side by side | The same with one stream, offered 56,000 a second: its wait, p50 / p99 in ms | 1,003 / 1,883; 2,218 / 3,502; 673 / 1,230 | 438 / 1,703; 493 / 851; 213 / 529 |

The benchmark's times include those in which the holder has no core. With the last change lots are smaller, so an envelope holds the lock longer: 12 to 14 µs against 7 to 9.
The goroutine, the stall, the fetching for the book and gossip, and the filter were **not timed apart.**

## On 16 machines

Each row is one run, and the hosts differed. The builds also differ by much other work, so these show what refuses, and not what was gained.

| Build | Accepted | A fill's p50, ms | Refused by the gate's backlog | By the window |
|---|---|---|---|---|
| 4310 and 4311 fixed | 98.4% | 1,124 | 267,000, at most of the validators | 136 |
| All but the screening in parts | 96.6%, with the lab 6 s late at p99 | 865 | 168,000, most at the busiest | None |

In the second, one stream of the busiest validator fell behind by 0.2 s in each second while cores were idle. That led to the screening in parts.

**What is left.** A host that is short of processors still gets most batches twice. Its pulls for claims and for leads begin at the last verified batch, and so fetch again what waits in its inbox, from up to three peers.
To begin beyond the inbox is a small change, but a liar could use it to put off a proposer's pull, and there was no time for the adversary.

## What was weighed

- **To rehouse the spilled keys at once,** when the table has been moved, still took 26 to 42 ms. They now follow by degrees too.
- **A receipt's standing without the lock.** A block marks an envelope committed and may take that back within one hold, and a reader would see the mark.
- **No bound on the streams in line.** Thousands of connections could then keep a commit from the lock for seconds.
- **To skip the screening of a lane that is idle** would save a wait. But replays would then cost a signature check.
- **A summary in shards, with a lock each,** is the way to the limit. Every verdict reads the summary, so it is a redesign.
- **Signatures** are a fifth of a validator's time here, without AVX-512. [That work](floats-and-hints.md) left nothing cheap.
