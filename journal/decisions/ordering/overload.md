# Past the limit

Status: replaced by [one budget of work](work-budget.md).

## The problem

Every queue had a bound, and the network still collapsed. A lane's bound was a constant sized for the design peak, so small
validators took far more than they could verify. Then:

1. Peers' batches waited seconds for their signatures, while a validator's own counted at once.
2. Level cuts are judged by when batches passed, so honest witnesses refused honest cuts. Blocks came, but most were empty.
3. Clients failed over and resent, which added load. The backlog outlasted the overload.

I had expected the trouble to be cuts too large to match. It was verification: the logs were full of "not level".

## Conditions

Four validators on **one core** of a shared 32-core machine, and the lab on three others ([how](../../../lab/workload/overload.md#overload)). Other work
used the same cores, with a load average of 25 to 400. Blocks were 500 ms apart. Each figure is one run, so trust only large
differences. "Before" is 60700dd and "after" is 0d38fc9. No run broke a promise. A ramp (at 0946617) put the limit at
12,000 to 14,000 messages a second: 12,300 gave a fill p99 of 1.3 s, and at 14,900 shedding began.

## `overload.toml`: 45,000 a second for 30 s, and 3,000 around it

| | Before | After |
|---|---|---|
| Longest wait for a block that trades, first 10 s | 11.8 s | 3.0 s |
| The same in the next 20 s (median) | 11.8 s (10.7 s) | 1.5 s (0.7 s) |
| Fills a second in those 20 s | 0 | 92 |
| Messages accepted a second in those 20 s | 14,800 | 15,200 |
| Envelopes received in those 20 s: cancels alone, others | not counted | 39%, 9% |
| Fill p99, 10 to 20 s after the load fell | no fills | 1.1 s |
| The same, 20 to 30 s after | no fills | 1.1 s |
| Most memory | 795 MiB, rising | 350 MiB |
| Empty blocks proposed | 21 | 0 |

Cancels alone came to 10,800 signatures a second, twice what these validators can check, so most of them were shed too.

## `floods.toml`: 40,000 requests a second from 20 accounts, against 3,000 honest messages

| Flood | Honest fill p50, before | After: p50, p99 | Honest envelopes received: orders, cancels | Flood received |
|---|---|---|---|---|
| none | 0.6 s | 0.6 s, 0.9 s | 100%, 100% | |
| `replay` | 11.8 s | 1.1 s, 2.2 s | 99.9%, 99.9% | 1.4% |
| `unfunded` | 4.1 s | 0.7 s, 1.4 s | 100%, 100% | 0 |
| `bad_signature` | 8.1 s | 0.7 s, 1.8 s | 100%, 100% | 0 |
| `dust` | 17.8 s | 2.9 s, never | 90%, 100% | 12% |
| `churn` | never | 3.7 s, never | 72%, 93% | 6.5% |
| none again | never | 0.8 s, never | 96%, 99.7% | |

The floods follow each other with no gap, so each row inherits the backlog of the one above; before, that was most of it.

**A miss: funded floods still hurt.** They are shed first, but shares are by account, and a flooder that is held to 130 requests a
second looks like the busiest honest maker. Latency rises to what the throttle aims at, which is above the 2 s target. Charging for
messages, or weighting shares by volume traded, is what I would try next.

A second run of `overload.toml`, at ee5d844, gave a longest wait of 1.4 s, 95 fills a second, and the same recovery.

**Faults are not mistaken for overload.** Seven validators on four cores, at 6,000 messages a second, went through gossip delay,
a gossip cut, crashes, a partition and a pause (ee5d844). The report counts one message in a million refused as `overloaded`.

Later code does [worse on some of these](../../runs/reviews/new-user.md#a-figure-that-had-gone-stale).

## What was tried, in order

| Step | Result |
|---|---|
| Windows that shrink when three blocks in a row leave old batches behind, and cuts sized by matching speed (0ea88a0, 331dae2) | **Not enough.** At 60,000 a second, still no fills: by the time blocks are late the lanes are uneven. It recovered 20 s after the load fell. |
| Also shrink when batches from a third of the power wait 250 ms to be verified (c5bcd28) | 168 fills a second at 60,000, and normal 10 s after. Kept, with the first, which covers a validator that is faster than the rest. |
| A small window for copies of what other lanes carry (85f15bf) | Honest messages accepted under `replay`: 66% to 100%. |
| Slow a stream that gets only refusals (cee16d2) | Fill p50 under `bad_signature`: 4.7 s to 0.8 s. Refusing had been cheap, but not free. |
| A larger reserve, open to all light accounts | Better under `churn` (87% of honest orders, from 81%). Not kept as it was: with one shared reserve, cancels had passed only twice as often as orders. |
| Half of that reserve for cancels alone (0d38fc9) | Four times as often. It may be why `churn` is now at 72%; the runs are too noisy to say. |

Sizing cuts by matching speed is tested alone, but no run here shows that it helps.

## Choices made by reasoning

- **A window, not a rate.** It stops by itself when blocks stop, and needs no estimate of capacity.
- **The delay left after a block**, as in CoDel. After a stall the first block takes everything, so a crashed proposer sheds nothing.
- **A share that halves as the window fills** needs no count of active accounts, and lets one account use a quarter of an idle lane.
- **A copy is not refused outright.** The lane that has it may be a liar's, shown to this validator alone to defeat failover.
- **Forgeries are charged to the connection**, not the account, which anyone can name, nor the address, which a proxy shares.

## One strained validator

Each of the three peak runs on real machines had a slowest fill of 2.6 to 3.2 s, and some cancels that were never answered. Each also had 39 to 91
messages refused as `overloaded` for good, and the two whose progress logs were read had all their refusals within 10 s. The lab's clients do
not retry a refusal, so such a cancel is lost, and a crossing order waits 2 s for its failover.

The validators' logs did not say why they shed, so the trigger there is inferred. Starving one of 7 validators of CPU for 2 s, twice (scale 0.15,
a shared machine, one run each), gave the same picture: it found itself strained, cut its window to what it was using, and refused its busiest accounts.
That relieved nobody, since nearly all that a validator verifies comes from others. It now sheds for strain only if the cuts are also leaving
its own lane 250 ms behind, or have stopped. It logs both kinds of shedding.

| | Before | After |
|---|---|---|
| Slowest fill | 3,077 ms | 1,290 ms |
| Cancels never answered | 156 | 0 |
| `overload.toml`: times that strain shed load | 102 of 102 | 78 of 78 |
| Its fills a second in the last 20 s of overload; longest wait for a block that trades | 225; 2.7 s | 287; 5.5 s |
| Its fill p99, 10 to 20 s and 20 to 30 s after the load fell | 0.9 s, 0.9 s | 2.6 s, 0.9 s |

When all are strained the new condition held every time, so I take the differences in the last two rows for the machine's noise.

## Measured again

At f76b323, set up as above, at a load average of 2 to 25. Most flood runs were made seven at once, each on cores of its own.

`overload.toml`, one run: the longest wait for a block that trades was 5.7 s in the first 10 s and 1.9 s in the next 20, with 151 fills a second.
Fill p99 was 0.8 s from 10 s after the load fell.

**The replay flood has not regressed.** Honest fill p50 was 0.82, 0.87 and 0.88 s, against 1.46 and 1.57 s for the code of a7791c3. The 2.8 s
in [large-blocks.md](../consensus/large-blocks.md) did not recur.

**Funded floods have.** During `dust` and `churn`, a figure for each run:

| Code | Longest wait for a block that trades | Honest messages accepted under `dust` |
|---|---|---|
| a7791c3 | 1.8 s, 1.5 s | 96%, 97% |
| Just before 243477b | 1.7 s | 96% |
| Just before 108cb2f | 2.3 s | 93% |
| Just before 608fc86 | 3.8 s | 89% |
| 608fc86, which slows a refused stream much later | 6.6 s, 7.3 s | 62%, 78% |
| Just before ab97798, which takes over a failed round's cut | 6.8 s | 80% |
| Just before 6da3ada | 11.0 s | 57% |
| **f76b323** | **10.8 s, 7.4 s, 7.1 s** | 56%, 64%, 61% |
| f76b323, never taking over a cut | 2.4 s, 3.8 s | 94%, 94% |
| f76b323, shedding at every strain as before 108cb2f | 6.1 s, 2.8 s | 91%, 90% |

No one commit explains it. It was already there at 608fc86, before cuts were taken over, and yet not taking them over undoes most of it.
In the logs that were read, verification fell seconds behind, and witnesses refused cut after cut as not level. A proposer that takes over such a cut
would spend its turn on it. None of this is fixed, and neither variant was run at the peak, for which those changes were made.

Afterwards, taking over was narrowed to a liar's cut (46dfa9b), so that it never happens in this workload. Three runs then gave 8.3, 10.3 and 8.2 s.
So the two good runs without it were luck, and the first suspect is 608fc86: slowing a refused stream had also kept a flood from being
admitted faster than peers could verify it. That was half of it; the next section has the rest, and the fix.

## Why funded floods stopped trading

The logs of one run named the same lane in every refusal: the witness's own, "which came 9 s before its freshest". A validator's own batches
entered its store at once, and everyone else's after the queue for verification. With that queue seconds long, each proposer named batches that
no witness had reached, and each witness found its own lane left out. The first section had seen this, and only kept the queue short.
608fc86 then let it grow, by excusing a flooder's refusals along with a failover's.

| Change | Reason | Longest wait for a block that trades | Honest messages accepted: `dust`; `churn` |
|---|---|---|---|
| None (0166a32) | | 10.8 s | 53%; 14% |
| A validator's own batches take their turn in the queue (64b353b) | Every lane then trails alike everywhere, so a backlog slows cuts and does not spoil them. The level rule is untouched | 2.0 s | 84%; 81% |
| And "no room for the account" is no longer excused (ce5c1cc) | After a gap it is *copies* that are refused, and those still are excused | 1.9, 1.9 s | 97, 93%; 85, 81% |
| And calls take turns at the gate's signature check (21a406c) | An honest order waited behind all that each flooder had sent | 1.3, 1.4, 1.1 s | 93, 94, 96%; 90, 85, 91% |
| And strain must be shared (8094d19, below), with other work since | | 1.5, 1.9, 1.2 s | 96, 94, 93%; 84, 80, 86% |

A figure for each run, on the shared machine at a load average of 10 to 70. One more, just before the last row, gave 2.0 s, 95% and 86%.
The first change is the one that matters, since a flooder can avoid the pause by having one envelope in 64 received. I had suspected the
larger pools and the windows' faster growth too; both are as they were. Judging level by when a batch was *received* was set aside unbuilt:
a liar could stuff its own queue, and so age a batch that the proposer cannot yet have heard of.

Then 0166a32 against 5403eb7, alternately, on a 32-core EPYC VM. The two workloads and the peak below ran at the same time on separate cores,
which left the small validators slower than above. The later commit also has the sharded matcher. No run broke a promise.

| | Before | After |
|---|---|---|
| `floods.toml`: longest wait for a block that trades | 11.7, 13.8, 11.9 s | **1.7, 1.9, 2.0 s** |
| Honest messages accepted under `dust` | 47, 53, 67% | 91, 89, 86% |
| and under `churn` | 10, 9, 69% | 82, 83, 79% |
| Honest fill p50 under those two | never | 4.1 to 5.2 s |
| and under `replay` | 6.9, 3.8, 1.6 s | 3.1, 3.4, 3.1 s |
| `overload.toml`: longest wait | 8.9, 6.7, 5.3 s | **1.9, 1.6, 1.5 s** |
| Fills a second in its last 20 s of overload | 31, 48, 97 | 80, 114, 72 |
| Accepted in the 10 s after the load fell | 93, 92, 94% | 98, 95, 92% |
| Fill p99 in the next 10 s | 0.9 s | 0.8 to 0.9 s |

On the shared machine `overload.toml` waited 5.1 s before; 1.7 s with the first two changes, 1.5 s with three, and 1.5 s with all.

**Still a miss:** under a funded flood fills take 3 to 5 s, and 4 to 21% of honest messages are refused. That is about where a7791c3 stood.
The first 10 s after an overload are no better than before.

**Faults shed nothing.** At the peak on four validators, a gap of 3.7 s shed no message in any of those six runs. Nor did `faults-at-peak.toml`
on 9 validators at scale 0.1 (one run before the next change and one after; fill p99 at most 1.3 s). On 7 it shed 12% while two were down and three lagged, and stopped
trading for 9 s: that leaves two current books where a cut needs three, which is [beyond the design](../../../docs/guarantees.md). None of this was run on 60.

**A validator that was starved alone still shed**, and more than before. One of 7 shared a core with 24 busy loops for 2 s, twice (scale 0.15).
It refused 122 and 55 messages without the first two changes, and 820, 467 and 446 with them. The test of "One strained validator" was at fault: a validator
that is short of CPU also hears of the cuts late. Adverts now say whether their sender is strained, and strain sheds only if a third of the power shares it.
Two runs then refused **none**. Liars can make a lone strained validator shed, as it did anyway, but cannot keep a strained network from it.

## The 20 ms that verification had lost

Gathering a pool began only when the last had been verified, so a batch waited for both, and larger pools made both longer. The two now
overlap (923f1f3). At the peak on four validators with `GOMAXPROCS=4`, in the alternating runs above:

| | Before | After |
|---|---|---|
| Sealed to verified, ms | 110, 106, 103 | 86, 87, 87 |
| CPU seconds verifying gossip in 15, all four | 36.4, 34.5, 33.2 | 37.4, 37.7, 37.8 (worse) |
| Cores | 2.00, 1.88, 1.77 | 1.94, 1.92, 1.95 |
| MiB | 2,225; 2,248; 2,242 | 2,302; 2,200; 2,253 |

That is 19 ms for a twentieth of a core each. When the CPU is short a round outlasts the gathering, and pools grow as they did. Memory did not
come back, so the pools were not its cause. The [larger allowance for garbage](../consensus/large-blocks.md#less-cpu) is the likely one, and was not tested.
