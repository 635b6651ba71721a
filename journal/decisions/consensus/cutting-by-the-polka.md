# Timing a cut by its parent's polka

Status: current. It extends [timing by the proposal](timing-and-words.md).

## The problem

With 19 of 60 not voting, a fill took 929 ms on separate machines. It waited 215 for a cut, and then 171 for the match and the block before. The lab's limit of 399 counts the liars' votes, which nobody gets.
With only the 41 honest ones, each step waits for the farthest region. A block then needs 287 ms, and **a fill about 490.**

These are means over 284 blocks of that run, from the honest validators' traces, in ms.

| From one proposal to the next | |
|---|---|
| Distance | 287 |
| The typical voter prevotes later than distance allows | 25 |
| The slowest prevotes later still. In half of the blocks it was one of the same two hosts | 57 |
| Seeing the polka and precommitting, at the slowest host | 43 |
| Committing, and proposing the next | 23 |
| All | 437 |

So the wait for a cut is half of a block that distance and the slowest host make long. What is left is that **a block was ready 60 ms before it could be proposed.**
The cut was timed from its parent's proposal by the quickest of three votes, and here votes vary by 150 ms. After a long match it did not even wait for that proposal.

We expected slow witnesses to need that head start. They did not: the vote took 409 ms in the eighth of the blocks that had waited 1 ms, and 406 in the eighth that had waited 208. Words carry them either way.

## The options

Each rule was replayed against the traces. A block that is ready early costs its orders that time, and one that is late about two thirds of it. Each cell is early / late, as means in ms.

| The cut is timed | 19 silent, of 60 | Calm, 60 | Calm, 16 | A crash, 16 | 19 silent, a later run |
|---|---|---|---|---|---|
| As it was | 60 / 12 | 10 / 8 | 15 / 9 | 122 / 122 | 53 / 12 |
| At the parent's commit | 0 / 103 | 0 / 71 | 0 / 68 | 0 / 353 | 0 / 79 |
| By the proposal, and the median vote | 44 / 20 | 10 / 7 | 12 / 8 | 118 / 109 | 35 / 19 |
| **By the polka, if the last step is three quarters of a match or more** | **25 / 19** | 10 / 7 | 12 / 10 | 111 / 118 | **24 / 11** |
| The same, with no quarter to spare on the match | 16 / 27 | 4 / 14 | 7 / 14 | 84 / 135 | |

The later run came after the choice. The last row gains 3 ms more, but in calm trading no words carry slow witnesses, and the replay cannot show what they would lose.
Where the last step is too short, the code keeps the quickest vote and the replay had the median. So it is nearer the first row in a crash.

**That is a gain of about 30 ms with 19 silent, and none when calm.**

On one machine, 16 validators ran 40 s of `stalling-liars.toml` at a scale of 0.03, old and new in turn. The new build had other changes too, among them [fewer turns for the liars](what-a-failed-turn-costs.md).

| Seed | Waiting for the block before: old, new | Fill p50 / p99: old | New |
|---|---|---|---|
| 9 | 38, 13 | 685 / 1,085 | 563 / 1,038 |
| 10 | 40, 22 | 693 / 1,079 | 659 / 1,010 |
| 11 | 36, 18 | 673 / 1,785 | 661 / 1,036 |

In the first pair the new build's matches also took 9 ms and not 33, which this change cannot explain.

## What stands in the way of 800

About 900 is to be expected on those hosts. Of the 410 over the limit, the slowest hosts' votes are about 150, the match about 100, and admission and gossip 60.

**Not built: proposers of one region in a row.** The next proposer then hears of a commit sooner, and a block needs 241 ms and not 287, for a gain of 23. But liars choose their regions, and so could have their turns in a row.
