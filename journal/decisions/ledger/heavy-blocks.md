# The ledger's heavy blocks

Status: current. It replaces the scan and the exposures of [the flat ledger](flat-ledger.md).

**With the matcher's changes of the same hours, the big crash's mean block takes 148 ms where it took 170, and its longest 453 where it took 546. The targets of 60 and 250 are missed, as is 150 with a backstop.**
Protocols 1 to 3 give the same blocks as before. Protocol 4 gives the same fills, with other roots. [Some tests changed.](../../tests/heavy-blocks.md)

## The problem

`BenchmarkBigCrash` now labels each block in its profile. That showed four kinds. The table is of one run on four cores of a busy machine, before this work.

| Block | How many of 120 | CPU, ms | The ledger's part | Allocated, MB |
|---|---|---|---|---|
| Ordinary: 9,000 trades | 96 | 440 | 175 | 110 |
| Lists 16,384 due pools, and puts 4,096 fills to the book | About 12 | 530 to 730 | Not split | 250 |
| Also deleverages, up to 28,672 fills | 6 | 1,750 | 1,300 | 500 |
| Closes bankrupt pools: 65,000 and 185,000 fills | 2 | 1,240 and 2,470 | About 60% | 620 and 1,250 |

No function led. The heavy blocks did much twice, for the matcher and for its shadow, and wrote it all into fresh memory.

## The roofline

These are counts, at [the measured costs](flat-ledger.md#the-problem) of a cache line, a hash and a position, and 10 GB/s for fresh memory.

| The ledger's CPU, ms | Floor | Now, on the busy machine |
|---|---|---|
| An ordinary block | 48 | About 125 |
| The gap: a scan 15, two scorings 16, the plan 13, closing 30, hashing accounts 25 and fills 20, writing 25, and its trading | 190 | About 1,300, before the last five changes below |

Of the gap's floor only the plan and the fills with the book are serial, about 20 ms.

## Each change by itself

Unless a row says otherwise, these are single runs on four cores of a machine whose load varied from 20 to 48. Bytes are exact, and times are good to about a third.

| Change | Gain |
|---|---|
| A watchlist in place of a scan in every block | A block whose prices move by a tick: with 30 million positions 111 to 134 ms became 0.3 to 0.4, and with 3 million 4 to 6 became 0.5 (`BenchmarkAccounts`, three runs each on 8 idle cores). An account with three positions takes 468 bytes, not 569 |
| A chunk keeps its changed hashes beside a shared array | With the row above, an ordinary block allocates 98 MB, not 107 |
| A waiting account records when its wait began (protocol 4), and a listed pool gets a Trader only when it is reached | With both rows above, a block that lists takes 477 ms of CPU and 154 MB, not 725 and 252 |
| One closing for the matcher and its shadow, whose parties change in order of address with no Trader | The gap allocates 780 MB, not 960 |
| Only the shadow deleverages, and a queue is sorted only as far as it is reached | Such a block allocates 300 MB, not 410 |
| The book takes up only the parties that have orders or nothing left (now [only in protocol 4](../../bugs/fixed/matching/bug-2640-a-party-with-no-orders-keeps-its-deadline.md)) | Closing a block that deleverages: 20 to 10 ms |
| The shadow copies the orders, and a fill's note is encoded at once | Not timed apart. By a profile, it takes 1 to 2 ms off the goroutine that trades |
| The shadow follows liquidations as they are made | It had lagged by 10 to 16 ms in each block with 4,096 of them, and now lags by about 1 |
| A poor party is readied for sealing as it closes | 24 ms of the gap's sealing became 1 |
| Most refunds need no tree | 9 ms of the gap's plan became 3 |
| The parties are hashed while the block trades | `BenchmarkGap`, three runs each on idle cores: on 8, from 438, 447 and 587 ms to 398, 410 and 426. On 4, from 546, 554 and 646 to 490, 531 and 538 |

## Together

Each benchmark had 8 cores of an idle machine, beside the other two. Old (aee68c26) and new (51f8d357) ran in turn. Every run is shown. The new code has the matcher's changes too.

| | Before | After |
|---|---|---|
| `BenchmarkBigCrash`: the mean block, ms | 170, 177, 168 | 148, 151, 142 |
| Its CPU | 574, 613, 562 | 469, 483, 455 |
| What it allocates, MB | 165 | 125 |
| The mean of the 19 blocks with 4,096 forced fills or more | 271, 288, 281 | 228, 224, 212 |
| The longest | 710, 540, 546 | 473, 453, 426 |
| With a backstop of 2%: the mean | 182, 184, 181 | 161, 158, 155 |
| The longest | 756, 645, 668 | 492, 463, 397 |
| `BenchmarkManyPools`: the first block of a million bankrupt pools, s | 11.8, 6.0, 7.3 | 3.4, 3.6, 3.6 |

Whether a pool is still due for over 10 s on 60 validators was not measured.

## Choices

**The watchlist's ranges** reach a quarter of each market's maintenance margin to either side. A liquidated pool is left half a margin clear, so it stays off the list.
A width that followed the list's length was dropped on paper, as one more thing to tune. When a price leaves its range, the scan costs what it did: about 130 ms at 30 million positions. A fall does that in most blocks.

**The root stayed again.** A sum of hashes for each page would spare the tree, but with 64 accounts that an attacker chooses it needs about 900 bits, and protocols 1 to 3 would still need the tree. A root that lags the block would change state sync and every stored ledger.

**The shadow stays for trades.** Without it an ordinary block would save about 25 ms of CPU, and [bug 80](../../bugs/fixed/consensus/bug-80-witness-checks-as-voter.md) would be back. It was dropped only for the two steps in which the matcher has no say.
It still requires its own head to equal the matcher's before it takes a closing, and its fills to equal the matcher's before that follows it.

**Not built:** closing deleveraging's counterparties side by side, which a trace of the block put at 13 ms of 240. Reusing a Draft's Traders in the next block, which would spare about a tenth of a validator's garbage and risk a use after free.

## Wrong guesses

- That CPU was the thing to cut. The first three commits, with the matcher's of that hour, took 12% off the mean block's CPU and a quarter off that of the gap, but only 5% off the mean block's time on 8 idle cores. Only a trace of each block's steps showed what it waited for.
- That a stake is always fresh when a fill is tried on it, which would have spared a valuation. `Sweep` tries many on one. `lab/differ` passed with that mistake in; reading the callers found it.
- That the tiers' maintenance margin moves smoothly with the price. It jumps as a whole lot crosses a tier, so the watchlist values a range at its ends and uses no bound on the slope.

## Memory

`big-crash.toml` on the rig, with 6 cores, was carried in 6.9 GiB: 2.7 live on the heap, about as much garbage, and 1.3 outside it. On 60 validators one took 14.9 GiB, and another had 4.8 live at the gap.

| Live on the rig at the gap | GB |
|---|---|
| The ledger, one version | About 0.37 |
| Its older versions: the last saved, the one on offer, those of recent blocks | About 0.45 |
| The book's part of the heap | 0.45 |
| Batches, and their decoded envelopes | 0.15 |
| Recent blocks' results and statements | 0.15 |
| The genesis's accounts, which are kept for good | 0.10 |

The ledger makes about 30% of the garbage. An ordinary block's version pins 30 to 40 MB, a third of it the makers' positions, and a heavy one's 150 to 250; those are estimates from what a block allocates.
A trailing book kept 64 versions, which is the likely reason that real validators took twice what the rig does. It now keeps 11. **The target of 5 GiB was not met,** and the peak was not measured here.

## What stands in the way

- **The gap's opening is 120 to 200 ms on 8 cores,** and nothing else can start before it ends: a scan, scoring, 40 ms of planning on one goroutine, and the closing. The book then drops 250,000 stranded orders and offers 16,384 pools one by one.
- **A block that deleverages** ranks and closes for about 55 ms in the shadow while the matcher waits, and then seals 40,000 accounts.
- **A maker still costs what it holds.** Each block copies, encodes and hashes 120,000 positions to change 18,000.
- **[Bug 2260](../../bugs/open/bug-2260-a-block-grows-with-its-bankruptcies.md) stays.** No block can be shorter than finding its bankrupt pools, and until it knows who pays, either it waits or all winners do.
