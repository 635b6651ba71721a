# Deadlines for proposers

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

[The architecture](../docs/architecture.md#a-proposers-deadline) has the rules. The reasons for the less obvious ones:

- **The next proposer begins when it stops waiting,** and not when the round has failed. That is a head start of two crossings of the network.
- **Only the first cut of a turn stops the clock.** Otherwise a liar would buy time by asking again.
- **The deadline is longer while validators are down.** With 19 down, one early nil vote fails a round, as [we had learnt](passing-over-proposers.md#the-wrong-guess-that-a-wrong-judgement-is-harmless).
- **A stale cut is a wasted turn.** CometBFT gives the first live proposer behind k skipped ones k+1 heights in a row. A cut that reads nothing is level, so the last liar of a run
  could have had all those heights for nothing, and a run of four would have cost seven turns.
- **A cut dated in the future is one too.** Witnesses allow half a second for clocks, and the next cut has to wait for that time.
- **The shortest penalty is forgiven, and not all.** With 19 liars under a penalty, one late honest proposer used to free them all.

