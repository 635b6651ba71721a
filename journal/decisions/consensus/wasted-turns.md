# Turns that are wasted, and rounds that fail in a row

Status: current.

## The question for separate machines

With 19 of 60 down or stalling, a block waits for the slowest of 41 uneven hosts, and in a fall it is the slowest hosts whose turns fail. Twenty-one validators showed neither.
Where does the time go on those hosts, and do the rules below keep every gap between fills under 5 s? That takes 60 machines of 4 cores, and six for the load.

## The 21 rounds after a halt

We had guessed that no proposer could match the backlog in time. That was wrong: no witness was ever asked. To choose a careful cut, a proposer walked each lane once for each peer, twice over,
under gossip's lock. After 85 s a lane has 2,000 batches, and `BenchmarkCarefulCutAfterAHalt` took **1,355 ms**, where the others wait 350. Round 21 was the first that called for no careful cut.
A lane is now listed once and searched, which takes **47 ms**. The halt was not staged again on 60 machines.

## What the traces showed

Three runs logged every cut, sketch and vote.

| Seen | Change |
|---|---|
| In a fall, a proposer had voted for no block for 2 s. Its cut came after its round was over, and every book matched it before the next round's | A *mute* proposer is not waited for. Nobody matches a cut of a round that it has given up |
| The next round missed by 30 ms after a match of 1.6 s, and books then matched a block on top of the failed one | The first two turns may be late by one match. Nothing is built early on a later round's block |
| Caught liars came again in later rounds | The resting have the late rounds |
| With 19 down, in about a third of the blocks one healthy validator waited 200 to 400 ms for a vote that all the others had | Each completed quorum is echoed to a neighbour |
| Cuts were taken 600 ms too early for good, since the estimate of a commit counted the wait of the last early cut | It counts only the voting, and takes the lower quartile |
| With 20 lagging too, the last laggard got the block 500 to 900 ms after the witnesses. A link was quick only once it had carried a block | A witness of the same region hands it over |
| One slow block made every witness ask for the parts of the next sixteen | It asks only until it completes a sketch |
| An honest lane, distrusted after one slow pull, was left out until witnesses refused the cut | It is held back by less, and at first for only 10 s |

## Measured

Each cell is one run on other hosts, and gives the p50 / p99 of fills in ms. **No change was measured alone.** Between the columns the match also became a quarter faster,
collections rarer, and [slow hosts began to rest](the-calm-tail.md). The middle two runs were of short workloads that joined these phases, and were not judged. The first of them also counted a fill as 10 units of the window.

| | Before | Careful cuts; one match of patience; proposers with no vote at all are mute | And the first five rows | And handing over; holding back less |
|---|---|---|---|---|
| The first fall | 6,900 / never | 1,422 / never | 805 / 1,815 | |
| 19 stall | 1,616 / never | | 880 / 1,560 | |
| 19 down | 1,605 / 2,554 | 1,553 / 2,744 | 833 / 1,802 | 904 / 1,386 |
| And 20 lag | 2,436 / 4,981 | 2,684 / never | 1,766 / 3,381 | 1,128 / 1,603 |

[The performance page](../../../docs/performance.md#other-workloads-on-030) has the whole workloads. `down-and-lagging` and `faults-at-peak` ran on a tracing build that lacked the hold of 10 s, and the other two on a plain one that had it.

**`stalling-liars` is now easier than its name.** Its liars never vote, so after a second they are mute and get no chance to stall. Liars that vote still waste a turn each. In `faults-at-peak` they do, and the longest gap was 1.2 s.
Four of them in a row, which the lots give in about one first lap of eight by our estimate, could still take over 5 s.

**One phase of `faults-at-peak` misses.** The 19 crash while a book of the other 41 is still 283 blocks behind from the phase before. Some book trailed by 38 or more throughout, and every vote was needed. That phase was not traced.

## Tried, or set aside

- **Resting whoever is missing from the last commits** is 11d8bd93. Mute liars would then cost no round at all. But a validator that is restored from an archive has only its last block's header, and could not work out the rota.
  It also needed a limit for each lap: a liar chooses the commit that its block carries, and could always leave out the next honest proposers.
- **Smaller blocks after a stall.** The failed rounds were those of hosts that were behind, whatever the block's size. Once those had no turns, no block of a fall took over 670 ms.
- **Counting a fill as 10 units** in the window, and not 20, fails `TestDearWorkIsHeldToShortBlocks`, and the falls no longer fill the window.
- **Proposing a failed round's cut again** saves a match, but every later order then waits for one more vote. It was not built.

## A lone survivor

The storm's `survivor` (seed 378760, five validators, links of 20 ms) failed only when its validators were starved. They then applied a block in 35 to 50 ms, and otherwise in 5. But the time grew with the chain,
since a lone donor's ledger was tried only if the blocks were gone. It is now also tried once a chain that is far ahead has stood still for 3 s, and 687 blocks were then passed in 3.5 s.

At first a validator whose book could still follow did not jump. With all five on one busy core, and `--sync-after 32`, that missed P39 twice in nine losses, by up to 4.2 s. It now jumps too, if a peer says that it has the newest book.
The seed then passed on two busy cores, with 8.1 s as the longest wait for a block. On ten busy cores it had passed before the change, with 4.5 s. It was not run again on one.

## The adversary, and size

Seeds 810000 to 810999 all passed on 8a207e98, which has the first five rows. The later changes met 20 seeds, seven of `-row=13 -spoil` and eight of `framing`, in which liars made 411 of 1,782 blocks.

Seeds 910000 to 910999 ran on 163e5ed6, which has all of these changes, and 999 passed. In 910897 a wiped validator never voted again, since its link to one peer carried nothing but pings. We first suspected the sign guard, and then CometBFT's queues.
The fault was in the adversary's own wiretap, which went on routing packets to a connection that had closed. With only that mended, the seed runs the same until the link is made, and then passes. The other seeds were not run again.

Of the fourteen undone fixes, it found eleven within 100 seeds each. It did not find `2-clogged-lane` or `3-relayed-height` in 440 seeds, [as it seldom will](../testing/adversary.md), or `5-evidence-flood` in 260.

Those searches met **a real failure, in seed 443.** A proposer crashed just after a cut that took 5 s to match. The next one's match queued behind it and ran out of its 8 s, so the block was empty and no cut came for 15 s.
That wait no longer counts against a proposer, and the seed passes. Its height still took 11 s, which is two such matches, until [the next proposer adopted the cut](liars-on-slow-hosts.md).

`make faults` kept every promise on 22 busy cores, with links late by 270 ms at the median. It once went 13.1 s without a fill there, during the lies, and 10 s after them it had all of its earlier pace.

Nine validators of two cores, on an idle machine, ran `down-and-lagging` on 8a207e98. They accepted all, 95.5%, 98.0% and 99.0% in its four phases, on 1.6 to 1.9 cores. What is short there is processor time.

The layer did not shrink. These rules, changes of seats and the rests of slow hosts added about 480 lines, so it is about 850 shorter than db3998e8's, where the aim was 2,000.
