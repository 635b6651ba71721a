# The new design on separate machines

**Question.** Does the new code meet its targets on separate machines, at full scale and with default settings?
One machine of 32 cores cannot say. It gives the full peak to at most nine validators, with relays for distance, and the targets are for validators of 4 cores each in five regions.
A second question needs larger machines: do 60 validators of 8 cores carry `half-a-million.toml`? One machine cannot even send it.

**Answer.** No to both, though it no longer collapses with 19 down. [The performance page](../../../docs/performance.md) has the figures, which are of 9e03a45d. Mass quotes and the other changes after that commit are not in them.

## The runs

Each ran once, in this order. The lab was given `--rest-liars`, so that liars rest as in a real network.

| Workload | Seed | The checker |
|---|---|---|
| `down-and-lagging` | 7101 | No violation in 377,761 fills |
| `peak` | 7102 | None in 781,861 |
| `crash-day` | 7103 | None in 1,070,167 |
| `stalling-liars` | 7104 | `recovers` broken 10 times, and nothing else in 405,830 |
| `one-city` | 7105 | None in 369,680 |
| `peak`, with db3998e8 | 7102 | Not judged: two machines were lost, at about 165 and 210 s |
| `half-a-million` | 7109 | None in 2,624,164 |
| `faults-at-peak` | 7107 | Not judged: two machines were lost, at about 337 and 450 s |
| `real-clients` | 7108 | Not judged: the machines were due back before the check had ended |

`half-a-million` had 71 machines of its own, and overlapped the first seconds of the load of `faults-at-peak`. Lost machines were replaced between runs.

## Against db3998e8

The peak ran on the same hosts with the same seed, 22 minutes apart. Only the part before the first machine was lost is a fair comparison, so both clients' logs were read again with the phase split at 160 s.

| Fill p50 / p99, ms | db3998e8 | Now | p99, new over old |
|---|---|---|---|
| 30 to 160 s | 772 / 1,777 | 622 / 957 | **0.54**, where the target is 0.5 |
| 160 to 330 s | 896 / 2,569, with two machines lost | 672 / 1,652 | |
| The whole run | 838 / 2,357 | 649 / 1,559 | 0.66 |
| Cores and MiB, whole | 2.24 and 4,047 | 1.87 and 4,964 | |

The old figures for the other workloads are from an earlier day and other hosts, which were slower: the lab's fixed work took 62 to 74 ms at the median, against 54 to 60. **So these gains are not separated from the machines'.**

| | db3998e8 | Now |
|---|---|---|
| 19 down, and then 20 lagging: fills of those due, and cancel p99 | 51%, 11.2 s | 97%, 5.1 s |
| The longest wait for a fill then | Over 20 s | 3.8 s |
| Stalling liars | 39%, 10.6 s | 92%, 6.8 s |
| The two falls of a crash day | 37% and 41% | 58% and 80% |
| One city, fill p50 / p99 | 331 / 1,172 | 152 / 728 |
| The calm phase after a crash day, fill p99 | 2,624 | 1,218 |
| The 19 lie, in `faults-at-peak` | 99%, 3.6 s | **Perhaps worse:** about 11 s without a fill in the 37 s that count |

## What is slow now

These come from the logs and the samples. No profile was taken.

- **The calm tail still grows as a run goes on,** as the table above shows. The mean time from a cut to its match went from 155 to 172 ms on the median host, and from about 200 to over 250 on several slow ones.
  Eight of the ten failed rounds came after 180 s. We guessed checkpoints, but only three of those ten proposers were writing one. Seven were among the five slowest hosts.
  Three offered an empty block because their book had not followed the last one, so the rota gives turns to hosts that are about to fall behind. Why matching slows was not traced.
- **With 19 down, a block waits for the slowest of 41.** The proposal was everywhere at 436 ms and committed at 1,013. The slowest host had matched at 597, and two rounds of votes must then cross the longest links.
  A slower block is a larger one, which takes longer to match. Only one round failed in that phase and two with the laggards, so the rota does its job. On 21 validators, [the same phase gave 1.17 s](../../decisions/consensus/the-rota.md#measured): the worst of 41 is worse than the worst of 15.
- **Liars' turns in a row.** With stalling liars, rounds 0 to 2 of height 190 were all theirs and took 5.2 s. That counted as a halt, and the cancel-only blocks after it made the gap 10 s.
  In `faults-at-peak`, four liars and an honest proposer failed at height 843, which took 7.6 s. Later rounds go by lot and ignore rests, so a liar that has been caught can come again.
- **A fall.** 23 rounds failed in 55 s, on blocks of 10,000 to 39,000 fills. The median host matched in 561 ms in the first fall, and the slowest tenth in over 1,100, so a slow proposer is likely to be overdue by the time it has its block.
  The cores were full in 7 of the 1,548 lines that told of shedding. What is short is the speed of one block's match, and not processors.
- **Half a million** is the same at a larger size: 3.9 of 8 cores busy, blocks 754 ms apart, and a full window. The rig's lone validator carries it, probably because its blocks are short and wait for nobody.
- **One city.** Blocks came 60 ms apart at the median, but three hosts ended with their books behind, and one trailed by 144 blocks. Their clients did not move, since they still got answers within 2 s.
- **Restarts.** The saved book of the validator that we read was 258 blocks old. It loaded in 3.9 s, was replayed for 10 s, and was then given up for a peer's copy, which 49 of the 60 had asked for.

## After a halt, 21 rounds failed in a row

With 19 liars and an honest machine lost, height 871 stood still from 337 s, as it may with 20 faulty. When the lies ended at 420 s, rounds 1 to 20 were each given up as overdue after about 0.83 s, also those of honest proposers.
Round 21 committed an empty block at 437 s, and the first fill came at about 450. **This was not traced.** Our guess is that no proposer could match so large a backlog within a timeout that does not grow until 19 turns have failed. That guess was wrong: [the cause](../../decisions/consensus/wasted-turns.md#the-21-rounds-after-a-halt) was found later.
