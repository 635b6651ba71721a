# Deadlines for proposers

Status: replaced by [the rota](the-rota.md).

## The problem

A liar that had not been caught could hold its turn for the whole timeout of 3 s, and again two minutes later. [Drawing the order of turns](order-of-turns.md)
keeps the longest run of liars to three or four of 19, but that was still 10 to 13 s without trading. The target was no gap over 4 s, and a fill p99 of 4 s.

That journal entry had rejected a shorter wait, because the turn after a stall is an honest proposer's slowest. It has no head start, and it has a backlog to match.
Both objections had to be removed first.

## The options

Only the last was built. The other verdicts are reasoning.

| Option | Verdict |
|---|---|
| Three deadlines of 400 ms: to ask, to be readable, and to propose | A liar uses all three, and then splits the vote. That is about 1.9 s a turn |
| A majority says "late", and all skip together | It protects against one hasty validator. But those who did get the block must join the majority, so the deadline has to cover the votes too. It came to the same 0.9 s a turn, with more messages |
| A deadline that follows the last few blocks | Each liar that is just in time would raise it for the next |
| Stop waiting for votes as well, at the deadline | It would kill honest rounds whose votes are merely slow, which is the tail that the peak is judged by |
| **One local deadline for the proposal, whose clock stops for the validator's own work** | Kept |

[The architecture](../../../internal/consensus/rota/doc.go) has the rules. The reasons for the less obvious ones:

- **The next proposer begins when it stops waiting,** and not when the round has failed. That is a head start of two crossings of the network.
- **Only the first cut of a turn stops the clock.** Otherwise a liar would buy time by asking again.
- **The deadline is longer while validators are down.** With 19 down, one early nil vote fails a round, as [we had learnt](passing-over-proposers.md#the-wrong-guess-that-a-wrong-judgement-is-harmless).
- **A stale cut is a wasted turn.** CometBFT gives the first live proposer behind k skipped ones k+1 heights in a row. A cut that reads nothing is level, so the last liar of a run
  could have had all those heights for nothing, and a run of four would have cost seven turns.
- **A cut dated in the future is one too.** Witnesses allow half a second for clocks, and the next cut has to wait for that time.
- **The shortest penalty is forgiven, and not all.** With 19 liars under a penalty, one late honest proposer used to free them all.

## Measured

The lab's `stall_inside`, `stall_split` and `stall_beyond` read the deadline from the honest validator inside the liar, and use all of it. The liars also never vote, so that
every honest vote is needed. Each row is one run in five regions, on a shared 32-core machine with a load average of 30 to 65. No run broke a promise.

| Liars | Lie | Code | Longest gap between blocks | Fill p99 |
|---|---|---|---|---|
| 4 of 13, in a row, [before](order-of-turns.md#the-numbers) | `stall`, by 2 s | | 9.7 s | 10.0 s |
| 4 of 13, in a row, for 16 s | `stall_beyond` | 6f21c08 | 2.5 s | 3.2 s |
| | `stall_split` | | 3.6 s | 3.4 s |
| | `stall_inside` | | 2.2 s, but 3.6 s between useful ones | **4.2 s** |
| 13 of 40, drawn, for 75 s at scale 0.01 | all three | 788bd2d | 2.7 s | 3.1 s |

So a liar costs 0.6 to 0.9 s, where it cost up to 3.3 s. The order that took 4.2 s had been sent again twice, by a client that fails over every 2 s.
**The aim of 2.5 s is missed.** By arithmetic, a run of five liars also misses 4 s, and one network in ten has such a run.

## What a short deadline cost honest proposers

Four faults of the first version showed within the hour, and each changed the rules.

| Seen | Cause | Change |
|---|---|---|
| A validator that had only been starting was passed over for two minutes (`TestTurnsFollowTheDrawAfterAJumpAndARestart`) | The first penalty was that long, and was given even while the chain had halted | It is 15 s and grows eightfold. None is given without a quorum |
| On 60 machines at twice the peak, about one honest proposer in a hundred was overdue, and each cost 1.5 s | The clock stopped for the voter's match, but the proposer's machine could be much slower | The deadline allows twice the median cut's time to read and match |
| With `withhold_batches`, honest proposers were overdue | Witnesses took 300 ms or more to pull what liars had given to the proposer alone | They pull after 30 ms. Such rounds begin early and use a certificate. Books that trail lengthen the deadline |
| With 7 of 22 down and 8 lagging, which leaves too few witnesses, no block came for 12.4 s | An honest proposer waits 2 s before it offers an empty block, and the deadline took six turns to grow that long | It grows sooner, the more validators are down |

The harshest cases, with 4 liars of 13 for 30 s, as fill p99 and the longest wait for a block with a cut. These are single runs, and they vary a lot.

| The liars withhold batches, and | Before deadlines (cd65731) | The first version (28da910) | With those changes (a8f73ba) |
|---|---|---|---|
| neither vote nor witness | 1.8 s, 0.7 s; and 2.3 s, 0.7 s | 2.5 s, 1.8 s | 2.2 s, 1.4 s |
| lend false cuts and withhold results, while 4 others lag | 4.1 s, 3.4 s | not run | 3.9 s, 3.3 s |
| all of that at once | never, 10.3 s | never, 11.4 s | never, 8.2 s |

**Tried and dropped:** giving up a stalled cut after two thirds of the deadline, so that the fallback would fit in the turn. The first and last rows were then 3.5 s, 3.0 s and
never, 15.9 s. My guess is that it abandoned cuts that were about to be certified.

## What is left

- **The last row above is bad, before and after.** Every one of the five remaining witnesses is needed, and the logs show cuts that stall with four signatures. I did not find why.
- **Liars can lengthen the deadline,** by withholding batches or by claiming that their books trail, and then stall for longer. That was not run.
- **Nineteen liars in a row** get doubled deadlines from the sixth on, and so still cost about a minute.
- A cut that is stale by less than a second goes unpunished, and so does one that fills half a block with the liars' own orders.
