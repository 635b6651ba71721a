# Twenty drawn workloads, and twenty more

The aim was that 20 [drawn workloads](../../../lab/workload/overload.md#drawn-workloads) which nobody had run all keep the limits on stale fills and cancels, and are
normal within 10 s of their trouble. In [the latest trial](#seeds-401-to-420-at-a0e8610) all 20 kept the limits, and **19 were normal in time.**
One of those 19 failed afterwards, because a validator did not stop.

The first two trials missed by far more. Ten of the first 20 met every target. After two fixes, 11 of 20 other seeds did, and one of
those 20 broke the promise `trading`. No run gave a wrong answer, had a useful cancel refused, or used over 1 GiB in a validator.

Every run had 4 validators on one core, as [the lab's guide](../../../lab/workload/overload.md#overload) describes:

```sh
bin/halyard-lab draw --seed 101 --validators 4 --scale 0.025 > /tmp/drawn.toml
taskset -c 1-3 bin/halyard-lab run /tmp/drawn.toml --out /tmp/drawn --halyard /tmp/small --patience 60s
```

Five ran at a time, on different cores of a 32-core machine that other work also used. Its load average was 24 to 130 for the first 20 seeds and 21 to 35
for the second, so the two tables are no fair comparison. Each row is the seed's first run. Rates are those of scale 1, and misses are in bold.

## First, a false alarm

An earlier run, of seed 3 at 922f6fe, broke `all_due`: a short was left due although an ask rested at its limit, 106,606. The first block after a halt
looked like the cause, and was not. The account had bought in market 1 up to its limit, then 106,603. Closing its position in market 5 then raised its
ratio of equity to maintenance margin, and so widened the limit. [The rule](../../../docs/trading/margin.md#liquidation) gives each position one turn in a block, so the
validators were right.

The checker had used the limit at the block's end. It now uses the limit with which each position's turn ended. The same record then had no violation.
`lab/judge/checker/liquidation_test.go` shows that a bid one tick beyond that limit may be passed over, and that one at the limit may not.

## Seeds 101 to 120, at 92763af

| Seed | Phases of trouble | Copies | Violations | Stale fills (worst phase) | Useful cancels refused | Normal within 10 s |
|---|---|---|---|---|---|---|
| 101 | 458k/s, `bad_signature` flood, halt (pause); 300k/s, fills, liar (`ignore_cancels`, `vote_all`) | 2 | 0 | **1313 (9.29%)** | 0 | yes |
| 102 | `replay` flood, gossip cut; 413k/s, fills, tick, `unfunded` flood, halt (crash) | 3 | 0 | **27 (4.04%)** | 0 | **no:** fill p99 3076, cancel p99 2114, 98.9% accepted |
| 103 | fills, crash; halt (crash); 258k/s, fills | 3 | 0 | **256 (11.31%)** | 0 | yes |
| 104 | fills, jump, `replay` flood, gossip delay; 536k/s, tick, jump, liar (`slow`, `junk_gossip`); 438k/s, tick, jump, `replay` flood | 1 | 0 | 0 | 0 | yes |
| 105 | 541k/s, gossip delay; 372k/s, jump, `replay` flood, halt (pause) | 1 | 0 | **164 (7.42%)** | 0 | **no:** fill p99 never, cancel p99 9490, 93.4% accepted |
| 106 | fills, halt (pause); jump, `churn` flood, crash | 3 | 0 | 1 (0.04%) | 0 | yes |
| 107 | 207k/s, jump, halt (pause); 253k/s, tick, jump, `bad_signature` flood, gossip delay | 1 | 0 | **1003 (41.45%)** | 0 | yes |
| 108 | `churn` flood, gossip delay; 516k/s, fills, tick, gossip cut; 361k/s, fills, tick, jump | 2 | 0 | 0 | 0 | yes |
| 109 | 404k/s, wipe; 185k/s, fills, tick; 476k/s, jump, `unfunded` flood | 1 | 0 | 0 | 0 | yes |
| 110 | fills, jump, wipe; 376k/s, gossip delay; 286k/s, fills, tick, `unfunded` flood | 1 | 0 | 0 | 0 | yes |
| 111 | tick, `churn` flood, halt (pause); 434k/s, tick, jump, `churn` flood | 2 | 0 | 0 | 0 | yes |
| 112 | 364k/s, jump, `dust` flood, liar (`slow`, `vote_all`); 317k/s, jump, `churn` flood, crash | 1 | 0 | 0 | 0 | yes |
| 113 | 361k/s, gossip delay; 277k/s, tick, halt (pause); fills, crash | 3 | 0 | **366 (33.78%)** | 0 | **no:** cancel p99 2013 |
| 114 | 463k/s, fills, gossip delay; 220k/s, halt (pause) | 1 | 0 | 3 (0.01%) | 0 | yes |
| 115 | 223k/s, fills, liar (`ignore_cancels`, `junk_gossip`); 537k/s, gossip delay; 483k/s, fills, tick, `replay` flood | 3 | 0 | 0 | 0 | yes |
| 116 | 382k/s, fills, tick, jump, `churn` flood, halt (pause); jump, `replay` flood, pause; `dust` flood, wipe | 1 | 0 | **1878 (59.92%)** | 0 | yes |
| 117 | 480k/s; 196k/s, jump, halt (pause); 355k/s, fills | 1 | 0 | **1083 (10.19%)** | 0 | yes |
| 118 | 503k/s, tick, `dust` flood, crash; jump, halt (crash) | 1 | 0 | 0 | 0 | **no:** fill p99 never |
| 119 | fills, jump, `replay` flood, gossip delay; 353k/s, jump; 505k/s, `churn` flood | 2 | 0 | 0 | 0 | yes |
| 120 | fills, jump, halt (pause); 396k/s, fills, `churn` flood, wipe | 3 | 0 | **128 (2.91%)** | 0 | yes |

All nine misses of the limit on stale fills had a halt. The seven runs without one had no stale fill at all. For a sample of the stale fills in each run,
I read the order's and the cancel's receipts and outcomes from the clients' log. That showed two faults.

**A woken validator threw away the cancels in its sockets** (107, 116, 117). It is not current for a moment after a freeze. Streams that it already
had would wait for that, but new ones were ended at once, and traders who fail over in a halt open new ones. Their cancels never got a receipt.
Now the 2 s of patience belong to the validator, and not to each stream.

**Orders from a halt were taken up to 30 s late, after their cancels had been forgotten** (101, 102, 103, 105, 113, 120). In seed 101 an order was signed at
39.5 s and refused by the validator that got it first. Its cancel was received at 43.6 s, and kept as an early cancel. A woken validator found a copy of the order in
its socket at 61.7 s and took it, and it filled at 96 s. There was a limit on an order's age, but only while the lane was overloaded. A lane measures the demand
that it reads, so one that is slowly reading a backlog does not look overloaded.

| Option | |
|---|---|
| Keep early cancels for the whole nonce window | Not built. Such an order often filled in the block in which it came to rest, before any cancel could follow it |
| Always refuse an order that is 1.5 s old | Not built. A trader whose clock is slow could never trade |
| Refuse it if it was signed before the last halt, overload or cancel-only block ended | Tried. An order that was sent just after a devnet resumed then failed, where the client used to wait out the cancel-only blocks |
| **The same, but allow 5 s for one signed while blocks were only cancel-only** | Chosen (`admission/trouble.go`). It cost two stale fills in seed 130 |

A lane also now reports that it is backed up while useful cancels from a halt are still coming in, which keeps blocks cancel-only. I did not measure that apart.

The price is that an order which was refused in a halt must be signed again. `TestAClientsCancelsGetThrough` required such an order to rest, and now requires
that it is refused and that a new one rests.

I tried the third option on ten other seeds that have a halt: 3, 8, 10, 12, 16, 18, 19, 20, 22 and 24. Eight had no stale fill. Seeds 12 and 22 had 3.5% and 3.4%,
and 3 and 12 were not normal in time.

## Seeds 121 to 140, at 2a61c6c

| Seed | Phases of trouble | Copies | Violations | Stale fills (worst phase) | Useful cancels refused | Normal within 10 s |
|---|---|---|---|---|---|---|
| 121 | fills, pause; 380k/s, halt (crash); 306k/s, fills, crash | 1 | 0 | 0 | 0 | yes |
| 122 | 216k/s, jump, `unfunded` flood, gossip cut; jump, pause; 487k/s, tick, jump, halt (crash) | 2 | 0 | 0 | 0 | **no:** fill p99 2467, 97.9% accepted |
| 123 | 503k/s, `dust` flood, pause; tick, jump, `bad_signature` flood, liar (`slow`, `vote_all`) | 1 | 0 | 0 | 0 | yes |
| 124 | 274k/s, jump, `unfunded` flood, crash; tick, gossip cut | 1 | 0 | 0 | 0 | yes |
| 125 | fills, `unfunded` flood, halt (pause); jump, `churn` flood, wipe; `dust` flood, pause | 2 | 0 | 0 | 0 | yes |
| 126 | tick, pause; 202k/s, `churn` flood, halt (pause) | 3 | 0 | 0 | 0 | **no:** fill p99 2283, cancel p99 2475 |
| 127 | jump, gossip cut; 552k/s, fills, jump, `replay` flood, wipe; tick, wipe | 3 | 0 | **12 (1.88%)** | 0 | yes |
| 128 | 246k/s, halt (crash); 508k/s, fills, tick, liar (`ignore_cancels`, `drop_orders`); halt (pause) | 2 | 0 | 0 | 0 | yes |
| 129 | tick, `dust` flood, halt (pause); 406k/s, tick, jump, `bad_signature` flood | 1 | 0 | 0 | 0 | yes |
| 130 | gossip delay; 201k/s; fills, `churn` flood, halt (pause) | 3 | 0 | **2 (0.14%)** | 0 | yes |
| 131 | fills, halt (crash); 424k/s | 1 | 0 | 0 | 0 | yes |
| 132 | 386k/s; 508k/s, jump, `churn` flood, halt (pause) | 2 | **1** | 0 | 0 | **no:** fill p99 never, cancel p99 16310, 51.2% accepted |
| 133 | 449k/s, fills, jump, halt (crash); 420k/s, tick, jump, crash; tick, gossip delay | 3 | 0 | **2232 (90.78%)** | 0 | **no:** fill p99 never |
| 134 | fills, tick, gossip delay; 197k/s, `replay` flood, wipe; 207k/s, jump, `dust` flood, wipe | 2 | 0 | 0 | 0 | yes |
| 135 | 488k/s, tick, halt (crash); 338k/s, tick, jump, `unfunded` flood, halt (pause) | 3 | 0 | **7 (4.02%)** | 0 | **no:** fill p99 never, cancel p99 16128, 32.7% accepted |
| 136 | 579k/s, jump, wipe; 241k/s, jump, `bad_signature` flood, halt (pause); 370k/s, `churn` flood | 3 | 0 | **447 (22.01%)** | 0 | yes |
| 137 | 317k/s, tick, `bad_signature` flood, gossip cut; 531k/s, fills, wipe | 2 | 0 | **5 (1.72%)** | 0 | **no:** fill p99 2912, 98.7% accepted |
| 138 | jump, gossip delay; wipe; fills, tick, `dust` flood, liar (`slow`, `vote_all`) | 1 | 0 | 0 | 0 | yes |
| 139 | 228k/s, fills, liar (`ignore_cancels`, `vote_all`); 213k/s, halt (pause) | 1 | 0 | 0 | 0 | yes |
| 140 | 204k/s, fills; 200k/s, jump, `bad_signature` flood, wipe; `replay` flood, halt (crash) | 2 | 0 | 0 | 0 | yes |

### The broken promise

In seed 132 no cut committed for 26 s after a pause of half of the validators had ended. Blocks went on, empty. The logs and profiles show three causes together.

1. The validators that had waited and those that woke got the backlog in opposite orders. So each half refused the other's small cuts as not level.
2. Large cuts took 1.4 to 4.9 s to match, and a turn allows 2 s. A match cannot be interrupted, so it also held up the next cut. The budget was
   about 300,000 a second, far more than four validators on one core can match at once. [This case was foreseen](../../decisions/ordering/level-check-always-on.md#what-is-left).
3. Admission spent 17 to 24% of the CPU going through its early cancels and held envelopes several times a second. None of them expires in a halt.

I reduced only the third. In a halt those lists are now gone through every 2 s, or when an order has been heard of. My first version had no such exception, and
failed the test that an early cancel follows its order promptly. To see the effect I ran seed 132 again, which changes nothing in its row above.

| | Wait for the first cut after the pause | Admission's share of the CPU, over 15 s from 3 s after the pause |
|---|---|---|
| Before: the first run, and three more | 26, 10, 20 and 5 s | 17 to 24% |
| After: five runs | 5, 9, 7, 7 and 3 s | 13 to 18% |

Only the first run broke the promise, and none of the nine was normal in time. So few runs do not show that the fault is gone, and **its first two causes remain.**

I considered waiving the level check for a cancel-only block, since nothing in it takes liquidity, and did not build it. A liar could arm a trigger in
such a block while leaving out a maker's cancels, and fire it in the next with a cut that reads nothing.

## What was left

This is how things stood after seed 140. [Later work](../../decisions/ordering/short-blocks.md) took up the first four.

- **Cancels queue in the connections when the gate is short of CPU** (103, 113, 133, 136). Receipts came 10 s late and more. Admission cannot see that queue,
  so it neither puts those cancels first nor makes blocks cancel-only. In one profile of an overload with a signature for each message, the gate took 31% of the
  CPU. It verifies every cancel of a shed order, although nearly all of those come to nothing. Verifying an early cancel only when its order appears should help, and was not built.
- **Some cancels got no receipt at all** (12, 22, 127, 133, 135, 136, 137). Each of those runs has a crash or a wipe, and two or three copies. With 4 validators such an
  account keeps drawing one that is down, moves again every 20 ms, and each time resends 2 s of requests to all. Seed 22 had 92,547 such moves in one phase. The lab's
  clients drop what exceeds 65,536 requests on a line, and I believe that the cancels were lost there. I did not confirm it, and left the lab as it is.
  The shipped clients resend a cancel until they hold its outcome.
- **A restarted validator claims the design capacity** until it has measured its own. In seed 12 half had restarted, the budget was about ten times what the slowest could
  verify, and no cut committed for 14 s.
- **A backlog can take over 10 s to drain** (102, 105, 113, 122, 126, 132, 135, 137), mostly for the reasons above.
- **Books can stay thin after shed orders and a price jump** (3, 118, 133). Latency was normal, but over 1% of takers found no liquidity. I did not trace that further.

## Before the third trial

I learned on seeds 301 to 340. At e4819e5, 18 of the first 21 met every target. The code has become faster since the first trials, so scale 0.025
starves it less than it did. I therefore also ran scale 0.04, and wrote workloads to provoke what the drawn ones only hinted at.
[That found several faults](../../decisions/ordering/cancels-without-a-book.md), which were fixed. The last 21 runs before the trial, at scale 0.025, all met every target.

### Thin books

All three of those first misses (308, 313, 316) had takers that found no liquidity over 30 s after a price jump. I had blamed shed orders, and that was at best half right.
The report now counts the ideal engine's misses too. For the last row I changed a copy of that engine.

| Crossing orders that found nothing, in the last phase | 308 | 313 | 316 |
|---|---|---|---|
| Halyard at e4819e5 | 45 | 17 | 60 |
| The ideal engine | 63 | 2 | 0 |
| The ideal engine, if it takes no order and liquidates nobody while the fault lasts | no halt | 8 | 1 |
| The same, until Halyard had resumed | no halt | 17 | 23 |

Seed 308 shed nothing, and empties its own book at this scale. So does seed 118, with 42. In the other two, a halt covered the seconds after a jump.
My reading is that the 3% of quotes which nobody pulls stay on the wrong side of the index, and that new post-only orders cross them until some taker comes.
A quiet market at this scale sees few takers. A shorter recovery helps, and nothing in admission can cure it. The target was left as it is, so such a seed still misses.

## Seeds 401 to 420, at a0e8610

Each seed ran once, at scale 0.025, five at a time. The machine's load average was 24 to 50. A validator that will lie runs as the lab's own binary,
so in 405, 408, 412 and 416 that one was not on the shared core.

| Seed | Phases of trouble | Copies | Violations | Stale fills (whole run) | Useful cancels refused | Last phase: p99 of fills, of cancels (ms) | Normal within 10 s |
|---|---|---|---|---|---|---|---|
| 401 | 351k/s, fills, jump; pause; 194k/s, jump, pause | 1 | 0 | 0 | 0 | 671, 682 | yes |
| 402 | tick, gossip cut; fills, `dust` flood, wipe | 2 | 0 | 0 | 0 | 765, 775 | yes |
| 403 | 307k/s, jump, halt (pause); pause; 597k/s, fills, jump, gossip cut | 2 | 0 | 0 | 0 | 724, 733 | yes |
| 404 | 462k/s, fills, tick, jump, crash; `bad_signature` flood, gossip delay; 415k/s | 3 | 0 | 0 | 0 | 838, 812 | yes |
| 405 | 223k/s, halt (pause); 222k/s, fills, liar (`slow`, `vote_all`) | 2 | 0 | 0 | 0 | 779, 752 | yes |
| 406 | tick, jump, wipe; 253k/s, tick, `bad_signature` flood, halt (pause) | 3 | 0 | 0 | 0 | 780, 720 | yes |
| 407 | jump, `dust` flood, pause; pause; tick, halt (crash) | 2 | 0 | 0 | 0 | 827, 847 | yes |
| 408 | 210k/s, fills, liar (`empty`, `junk_gossip`); 560k/s, jump, `dust` flood, gossip delay; 523k/s, fills, tick, `dust` flood, halt (crash) | 2 | 0 | 0 | 0 | 713, 714 | yes |
| 409 | 494k/s, tick; 393k/s | 2 | 0 | 0 | 0 | 633, 659 | yes |
| 410 | 591k/s, jump, `replay` flood, halt (crash); 265k/s; 399k/s, tick, jump, halt (pause) | 1 | 0 | 0 | 0 | 807, 802 | yes |
| 411 | jump, pause; 398k/s, jump; 444k/s, fills, tick | 2 | 0 | 0 | 0 | 698, 679 | yes |
| 412 | fills, jump, pause; liar (`censor`, `vote_all`) | 1 | 0 | 0 | 0 | 704, 693 | yes |
| 413 | `replay` flood, gossip cut; 423k/s, jump | 3 | 0 | 0 | 0 | 735, 716 | yes |
| 414 | 311k/s, tick, halt (crash); fills, `churn` flood, halt (pause); 313k/s, fills | 2 | 0 | 0 | 0 | 734, 742 | yes |
| 415 | fills, `churn` flood, halt (pause); 455k/s, fills, `dust` flood | 3 | 0 | 0 | 0 | 756, 741 | yes |
| 416 | 507k/s; 534k/s, fills, jump, `unfunded` flood, liar (`slow`, `vote_all`); 420k/s, fills, `dust` flood, wipe | 2 | 0 | 0 | 0 | 693, 700 | yes |
| 417 | tick, jump, halt (pause); 306k/s, tick, jump, halt (pause); 353k/s, fills, jump, `dust` flood | 1 | 0 | 0 | 0 | 776, 766 | yes, but **the run failed** at its end |
| 418 | 220k/s, fills, jump, halt (crash); jump, halt (pause); tick, pause | 2 | 0 | 0 | 0 | 799, 790 | **no:** 98.8% accepted |
| 419 | fills, `unfunded` flood, halt (pause); 587k/s, jump, gossip delay | 2 | 0 | 0 | 0 | 749, 755 | yes |
| 420 | 387k/s, halt (crash); 471k/s, tick, gossip delay; 542k/s | 2 | 0 | 0 | 0 | 797, 782 | yes |

No stale fill was excused either, and no validator used over 823 MiB. None of these seeds happened to leave a book thin.

- **Seed 418** refused 1.2% of its last phase's messages for want of margin, after two jumps of over 7%. Latency was normal. Such a refusal is right, but it has no
  committed outcome, so the format does not count it as accepted. I left both the check and the target alone.
- **Seed 417** met the targets, and then a validator was still running 20 s after SIGTERM. Its stacks showed that gossip's verification waited for a timer that had
  already fired, without watching its context. That was fixed after the trial (`TestVerificationStopsAlthoughBatchesKeepComing`), and the seed was not run again.

### Ten more, with less room

Seeds 421 to 430 ran once each at scale 0.04, at d470ef6. None had a violation or a refused cancel, and all were normal in time. **Nine kept the limit on stale fills.**
Eight had none, and seed 430 had one. Seed 428 had six, which was 0.30% of a phase.

In 428 half of the validators restarted, and were frozen for 15 s a second later. The six cancels went to them meanwhile, and never got a receipt. I believe that those
validators were still catching up 2 s after they woke, and so ended the streams. The lab's clients resend only their last 2 s, where the shipped ones resend a cancel until it has an outcome. It is not fixed.

Two of 15 learning runs at that scale also missed, after the fixes to admission. Seed 306 had one stale fill in a phase of 921. Seed 312 fills the core
before any trouble, and accepted only 94% afterwards.

## A restart at the full peak

`workloads/restart-at-peak.toml` has four validators at scale 1, with 3.1 million resting orders. They and the lab had 12 cores of a busy machine. The times run from the
launch of the process until it votes with a book within two blocks of the chain, by samples that are a second apart.

| Seed, and code | Restarted | Wiped | Worst phase's fill p99 |
|---|---|---|---|
| 14, e4819e5 | 12 s | 19 s | 0.9 s |
| 15, a9f7d08 | 12 s | 26 s | 2.3 s |
| 16, d470ef6 | 14 s | 14 s | 1.2 s |

All six are within the 30 s that is wanted, and four within the aim of 15 s. It voted after 2 s, or 4 to 5 s when wiped. Every phase was sustained, with no violation.
