# How short a match can be with today's rules

Status: current. It follows [flat-book.md](flat-book.md). **The targets were missed.**

## The problem

A block waits for its match, and the next holds all that came meanwhile. `BenchmarkBigCrash` had a mean of about 165 ms and a longest block of 530 to 700.
The targets were 60 ms, and 250 with no backstop. A prototype that left out most rules ran the same blocks in 31 ms.

## The result

Two commits ran side by side on an idle 32-core AMD EPYC VM, each pinned to its own cores, which were swapped between runs. Each figure is the median of three runs, in ms a block, with the range.

The book's changes alone: aae97de3, and that commit with the first seven rows of [the changes](#what-was-changed). `BenchmarkPhases` ran on 4 cores and `BenchmarkBigCrash` on 8, all at once.

| Workload | CPU before | After | Wall before | After |
|---|---|---|---|---|
| The peak, 30,000 messages | 98 (84 to 103) | 88 (80 to 91) | 38 (32 to 40) | 34 (31 to 37) |
| With client IDs | 129 (126 to 139) | 118 (109 to 126) | 48 (44 to 51) | 43 (41 to 48) |
| With trading keys | 109 (105 to 115) | 92 (82 to 98) | 40 (40 to 43) | 37 (32 to 37) |
| A fall | 149 (138 to 166) | 146 (137 to 146) | 55 (53 to 64) | 58 (53 to 60) |
| A hundred messages | 3.4 (3.2 to 4.1) | 3.7 (3.6 to 3.7) | 2.6 (2.4 to 3.2) | 3.0 (3.0 to 3.1) |
| The big crash | 562 (542 to 565) | 540 (527 to 547) | 166 (163 to 172) | 167 (159 to 168) |

So they save about a tenth where messages are the work, and **nothing that can be measured in wall time where fills are.**

With the ledger's, the decoder's and the collector's changes of the same days, db9fe600 against bf6cd7c8, on 8 cores:

| | Before | After |
|---|---|---|
| The big crash's mean block | 172 (168 to 180) | 152 (151 to 156) |
| Its CPU | 580 (565 to 609) | 492 (489 to 515) |
| Its longest block | 693 (674 to 860) | 498 (451 to 514) |
| The block in which a million switches fire | 473 (389 to 1,065) | 378 (331 to 755) |

## What was changed

These figures are from profiles on a busy machine, whose speed moves by half. Only those of two builds that ran side by side are more than a hint.

| Change | Its own gain |
|---|---|
| Used IDs are bits in a list of their own, and open orders have a dense list | With the next row, the desks' CPU in a crash's block went from about 165 to 150 ms |
| Envelopes are dealt where they are read, evidence is encoded straight from its envelope, and makers have their own queue | The makers' serial passes went from 14 to about 8 ms |
| A block's lots are drawn by shard | `BenchmarkMerge` on 4 cores: 11.8 and 14.5 ms became 6.3 and 5.7. The tables above do not include the draw |
| An account keeps its two busiest marks itself, not in B-trees; the bounds of expiry have a middle level | About 11.5 of 116 ms of CPU with trading keys; 4.1 became 2 |
| Fewer instructions in an order's arrival and removal | Side by side, reading the peak's inbox: 27.5 became 26.5 ms |
| Long lists are searched in step, so their misses overlap | Side by side on `crowd-and-whale.toml`, reading ahead: 8.6 became 7.2 ms |
| A checkpoint has a bit for each order whose size it has saved | 84 became 43 ns an order with 200,000 saved. The search was 1.7% of real validators' CPU |
| A sweep's limits and an order's name need no map | Side by side, a mass quote: 54 became 48 µs. A block with client IDs and keys: 5 to 12% less CPU |
| Reviews use no maps, and in protocol 4 an emptied account with no safeguard is not taken up | Listing the gap's deleveraged accounts: 92 became 34 ms of CPU |
| The busiest ladders are foreseen first, each by its own task | 1.7 became 1.4 ms, which is within the noise |
| The senders of account actions are fetched ahead, and saved sizes go to a log | Not measured. They were 4% and 2% of the serial time on real validators |

## The critical path

An ordinary block of the crash has 59,000 envelopes, 143,000 outcomes and 9,000 trades. On four cores it took 118 ms, and 350 of CPU. The real ones are from execution traces of two of 60 validators of 8 cores, in a fall, with larger blocks.

| Step | 4 cores, wall | Serial | Real hosts, wall | Cores that it used there |
|---|---|---|---|---|
| The draw, prices and account actions | 5 | 1 | 15 to 50; 140 in a collection | 1 to 4 |
| Cancels and pre-trade checks | 35 | 0 | 19 to 60; 144 in a collection | 5 to 6.5 |
| Makers come to rest | 49 for these three | 8 | 13 to 40 | 1.5 to 3 |
| Fetching takers and their makers | | 1 | 12 to 90 | 1 to 6 |
| Takers | | 28 | 30 to 120 | 2 |
| Liquidations | 0 | 0 | 16 to 125 | 1.5, but for a fetch |
| Reviews | 5 | 0 | 6 to 40 | 2.5 to 5.5 |
| Statements and the seal | 20 | 1 | 35 to 95 | 4 to 6 |

The path is so 38 ms of serial work and 310 of parallel: at best 116 ms on four cores, and 77 on eight. Eight cores of a VM did not reach that.
On real hosts the start of a match also meets the last block's history, the saving of lanes and the collector, and gets one or two cores.
On four robbed cores the goroutine that matches was running nearly all the time, so only CPU counts there.

**The roofline.** On this machine a dependent miss takes about 250 ns, and a line that was asked for in time 6 to 10 ns. Reading the inbox takes 550 ns a message with everything in the cache, and 930 to 1,150 with 3 million orders.
So perfect fetching would give less than a factor of two there, and the rest is instructions, with a flat profile. A trade takes 2.4 µs on the serial path, of which the ledger has nearly half.
Sixty milliseconds needs takers in parallel, and about half the instructions.

## What lost

| Design | Result |
|---|---|
| [Link only the ladder that a taker meets, and bound what an account has resting so that reviews skip it](floor-of-a-match-less-linking.patch) | No gain |
| [Compare a checkpoint's evidence 32 bytes at a time](floor-of-a-match-strides.patch) | About 27 of 745 ms for a whole book, for 35 more lines |
| [Ask for records some orders ahead of a forecast's walk](floor-of-a-match-fetched-walk.patch) | 3.7 became 4.3 ms. The hint stalls as long as the load did |
| Profile-guided optimisation | About 7% of the benchmark's CPU. An earlier trial in validators had rejected it |

These were judged on paper only.

- **Takers in parallel, by market.** An account's margin spans markets, so keeping today's order needs speculation with undo in both the book and the ledger. It adds CPU, which four robbed cores cannot spare. It is still the only way to the target on eight.
- **Leaving the header's path.** What the header does not need is about 15% of a match, and moving it saves no CPU.
- **A fused path for the plain order and the plain cancel.** It would be a second implementation of the rules.
- **A hash index of open orders.** One miss for each cancel, where a recent run of the list is mostly warm, and checkpoints need the order anyway.
- **Keeping whole envelopes as evidence, or allocating it by generation.** One order that lasts would pin its neighbours' bytes.

## Wrong guesses

- That a few large costs were left. The profile was flat, on the benchmark and on real validators.
- That idle marking workers kept a match's helpers from running. The traces show other work on those cores.
- That gains seen in a busy machine's profile would add up. In the big crash they came to 4% of CPU.

One fault was found on the way: [bug 2360](../../bugs/fixed/matching/bug-2360-a-hold-over-an-unnoted-id.md).
