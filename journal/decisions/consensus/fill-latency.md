# The time from an order to its proven fill

Status: current.

db3998e8 took 787 ms at the median and 1,695 at p99 over five regions, and 331 and 1,172 in one city. The aims were 600 / 850 and 150 / 300.

## A question for separate machines

Where does a fill's time go among 30 validators in one city? On one machine, seven validators at the peak share one disk and most of its cores, so
a match took 16 ms at the median and 264 at p99, and a sync 3 and 29. That says more of the machine than of Halyard. Votes, syncs and packets also grow with
the number of validators, and 30 at the peak need about 60 cores. The second question was the same over five regions, with real delays.

Only 16 machines could be had. So each had 8 cores and two validators, pinned to 4 cores each: 30 validators in one city, and 20 over five regions.
The hosts were noisy. They lost 4 to 22% of their time to other guests, and one lost 43%. The lab's fixed work took 42 to 103 ms.
**Each row below is one run** of 25 or 40 measured seconds at the peak, and other work on the match landed between rows. Every validator logged each step of each block.

## One city

*Commit* is from the cut to the commit at the 60th-percentile validator, and *gap* is between two cuts. Times are in ms.

| | Fill p50 / p99 | Commit p50 / p90 / p99 | Gap p99 |
|---|---|---|---|
| Fewer syncs, and an interval of 50 ms | 255 / 1,015 (cancels) | 70 / 134 / 377 | 545 |
| And late sketches are used; the rota; a faster match | The lab ran late | 72 / 122 / 269, and again 58 / 101 / 271 | 348, 270 |
| And two spare threads | 157 / 445 | 68 / 92 / 123 | 195 |
| And rests for slow hosts; marks in place | The lab ran late | 48 / 80 / 118 | 148 |
| The same, with two validators on the host that lost 43% | **125 / 345** | 59 / 78 / 99 | 134 |
| And sealing just before the cut | 126 / 483 | 61 / 89 / 112 | 174 |

The lab ran late whenever the load came from that worst host. In the last two rows its two validators trailed by up to 1.4 and 3.7 s, so their clients make the tail.
About 20 messages a second were refused there, and the lab did not call the load sustained.

- **The largest cause of the tail was a thrown-away sketch.** A validator that matched more slowly than a quorum saw their prevotes first, and precommitted nil. It then
  dropped the block that it had just worked out, because it "had voted", and waited 400 ms for repair. If the next turn was its own, the round failed. That was 7 of the 14 slowest blocks. We had guessed checkpoints and the disk.
- **Spare threads** (`internal/base/cores`). With every one of Go's four places taken by a match or by signatures, a vote waited up to 10 ms to be read, at each of three steps.
- **Rests.** Par had a floor of 700 ms, so a proposer that took 300 ms where others took 120 never rested. The floor for rests is now divided by the pace. The timeout's is not.
- **Marks in place** took signing a vote from 3.5 ms to 0.9.
- **The next proposer verifies batches as they come,** and does not gather them for 15 ms. It was not timed by itself.
- **Sealing just before the expected cut gained nothing:** 69 ms to the cut, against 68. The batches then all need verifying at once, as the cut is taken. It is commit d46fa1b7.

**A host at half speed cannot keep up with 20 blocks a second.** An empty block takes 6 ms to match and a full one 16, so each block's fixed cost matters: the survey of accounts
(7% of a validator's CPU), the impact prices (4%) and the votes (8%). One that trails also checks each block apart from matching it. It no longer slows the network, but it does slow its own clients until they move.

On one otherwise idle machine, `one-city.toml` on seven validators with 24 cores, a new seed and 20 measured seconds gave **148 / 268, 131 / 218 and 119 / 207**, sustained and with no violation.
db3998e8 had given 250 / 774 on seven validators earlier. The runs of it that were to alternate with these failed, since that commit lacks the file.
One pair on a busy machine, with the same file, gave 338 / 1,319 for db3998e8 and 126 / 208 for this code.

## Five regions

| | Fill p50 / p99 | Commit p50 / p90 / p99 |
|---|---|---|
| With spare threads | 598 / 862 | 364 / 414 / 440 |
| With them, and an interval of 200 ms | 579 / 876 | 353 / 401 / 456 |
| Without them | **578 / 807** | 347 / 395 / 424 |
| Without them, and cuts timed by the parent's proposer | 575 / 882 | 345 / 383 / 497 |
| With both | 619 / 1,033 | |

Spare threads lost in both pairs, and a match took 68 ms where it had taken 61. So they are on only where the pace is above 1. A shorter interval gained nothing at p99.
The last two runs had a host whose own blocks took up to 304 ms to propose.

Of the 347 ms, three crossings are about 255, the proposer's match 61, saving its outcomes 11, and reading the cut 5. Signing and syncing are 3 for both votes.
What is left to gain is the match, and proposing while the outcomes are still being saved. The latter was not tried, since the proposer's own prevote would have to wait in their place.

**Timing the cut by its parent's proposer is not kept.** A tenth of the blocks were ready 50 ms or more before their parents committed, since the guess goes by the median age of all cuts.
Going by each proposer's own time from proposal to commit took 12 ms off the commit's p90, but lengthened the gap's from 297 to 336, and fills were no faster. On one machine, with ten validators and a twelfth of the peak, p99 was 676 to 685 without it and 690 to 712 with it, in three runs each. Only the latter had a busy neighbour.
It is the commit "Time the next cut by the distances of its parent's proposer".

## Syncs

| Before | Now | Why that is enough |
|---|---|---|
| The record of signatures: a new file and its folder, for each of two votes | One write in place for each | It has two pages, so a torn write leaves the last signature that has left. It needs no commit of the file system's journal, which waits for other files |
| The log: five | Before the precommit, and once in the background after the prevote | The record keeps a validator safe. The log is needed for a lock's block and prevotes. After a failed round every sync is made |
| The block, its result and the state | The block | They share one log, so the next block's sync covers the rest. A lost result is made again at the start |

The cut's batches and the witnessed outcomes are synced as before. Writing in place has one cost: a copy of the record from the same run, put back over it before a reboot, now
looks like a restored snapshot and not like a copy. Each run begins a new file, so older copies are known as before.

We kept the block's own sync ahead of telling clients. A quorum's locks would bring the block back, but it gains only about 1 ms.

## The interval

Founding chooses 250, 125 or 50 ms. Whole fractions let every count of blocks be multiplied by one number, and keep periods multiples of each other.
A rule for any interval would also have changed the conditions of the fault tests, which run at 100 ms.

## Idle blocks

An idle validator among 30 takes 0.14 to 0.19 cores, and the profile is flat: consensus 26%, its connections 15%, the mesh 14% and Go's scheduler 14%. Only fewer blocks would make it far cheaper.
But orders expire by height, so a block each second would stretch a quote's life fourfold, or twentyfold in one city, just when its maker has gone quiet. We did not do it.
It needs the clients to sign deadlines in place of heights first. An idle network in one city makes five times the blocks, and pays for them.
The engine does now keep one commit for each block where it kept two, which is about 6 KB a block among 60.

## The lab

A line paused for up to 20 ms after each submission of 250 envelopes, however many more were waiting. So a late lab could send 12,500 a second to a validator, and never caught up: one run
was 18 s late. It now pauses only when its queue is empty. It also built a map of all 20,000 accounts twice a block, under the lock that every send needs.

**One machine still sends only 390,000 messages a second** (`BenchmarkOneMachine`, asked for 600,000, with 7.4 of 32 cores busy). By an earlier profile the player's lock and the generator are each about half full at 316,000.
Machines that share the accounts have a lock each, but each runs the whole generator. Ten machines [did send `half-a-million.toml`](../../runs/measurements/final-runs-on-separate-machines.md).

## The ways in

`make ways` on a busy machine, with 80 orders for each account, gave these means over the bare API's 60 ms, for an empty account and for one with 5,000 resting orders. They are good to about 3 ms.

| Go client | TypeScript client | Hyperliquid REST | Its socket | An observer | The command |
|---|---|---|---|---|---|
| +3, +5 | +1, +5 | -2, -1 | 0, -4 | +14, +13 | **+40, +41** |

On an idle machine, without the TypeScript client, the Go client added -3 and +1, REST -5, the socket -5 and -6, an observer +7 and +5, and the command **+55**.

The command misses the aim of 20 ms. On the busy machine `halyard --version` alone took 33 ms, of which 17 went on initialising some 500 packages, most of them a validator's. Why it added more on the idle one was not traced. A binary for traders alone was not made.
