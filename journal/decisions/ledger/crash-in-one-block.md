# A mass bankruptcy closes in the block of its move

Status: current. It replaces the bound of 32,768 fills in [the rules of risk](risk-rules.md#more-bankruptcies-than-a-block-holds), and the planning blocks that [a shorter crash](shorter-crash.md#left) left.

**In protocol 4 the gap of `big-crash.toml` is one block that trades, where it was two with no trades and six in which the parties could not. That block is still far longer than the 250 ms that was wanted.**

## The problem

`BenchmarkBigCrash` matches 120 blocks of half a second each, with a million accounts. At its gap 33,000 pools go bankrupt, and 250,000 orders are left beyond the band. Counting each block's fills showed three stops:

- Two blocks only planned, and nobody traded ([bug 936](../../bugs/fixed/ledger/bug-936-planning-stops-trading.md)).
- Six more made the plan's 172,121 fills. Indexes stood still, nobody was liquidated, and trades halved, since the makers were parties.
- A block dropped only 131,072 stranded orders, so some sides of the book stayed shut, and their pools could not be liquidated.

The second fall, which bankrupts nobody, kept the list of due pools full for 14 or 15 blocks.

## The roofline

The plan must score each holder of the markets that moved, and then change both sides of each fill: 344,000 positions in about 100,000 accounts, each of them a miss of the cache, and then hashed into the root.
By a count of those, it is about 350 ms of CPU, or 45 ms on 8 cores. That leaves out the stranded orders and the block's own trading. So nothing but the code stood against doing it all at once.

## Options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| One haircut for each lot of a market, collected lazily like funding | The least work, since no winner is touched. But somebody must still take the bankrupt positions, a winner that has lost elsewhere may not have the money when it is collected, and statements would need a payment that is no fill |
| Plan at once, and change each account when it is next read | Every reader of an account, and its proof, would have to know the plan |
| Skip liquidations in the block of a gap | It shortens that block by stopping what the change is for |
| **Today's plan, made and carried out in one block** | Chosen. Losses are shared by the very same rule, so its model, its checker and its proof of no debt all stand |

## What changed

| Change | Protocols | Gain |
|---|---|---|
| The plan is made at once. Protocols 1 to 3 still idle for as many blocks, which a formula now gives | All | The planner needs no state between blocks. `lab/differ` shows the same roots |
| Holders are ranked once, in parallel, for both the plan and that block's deleveraging | All | Not timed apart |
| Each party closes all its fills in one visit, by shard, and the fills are recorded afterwards | All | `BenchmarkGap` on four busy cores: opening 545 to 278 ms, the block 1,410 to 930, its CPU 4,023 to 3,113. Other work on the ledger and the book came in between those runs |
| A block makes 262,144 of a plan's fills, not 32,768 | 4 | 8 blocks become 1 |
| Past 4,096, those fills have no matches in the body, since every voter derives them | 4 | The body stays within its old bound. A released client cannot prove such a fill, so `GetFill` gives it only to one that sets `allow_unmatched` |
| Every stranded order is dropped in the block of the jump | 4 | No side stays shut. It costs about 190 ms of CPU in the gap |
| The list holds 16,384 due pools, and a block makes 32,768 forced fills | 4 | The second fall's 14 or 15 blocks become 9, which is 4.5 s of the workload |

## Together

The ledger and the book were rebuilt in the same hours, so these gains are not this change's alone. **Both targets are missed:** 250 ms for the longest block on 8 cores, and 150 with a backstop.

| `BenchmarkBigCrash`, ms | Mean | Longest |
|---|---|---|
| Before, on 8 idle cores, [in three runs](shorter-crash.md#together) | 215 to 242 | 709 to 802 |
| After, on 8 cores of another idle machine, [in six](../matching/flat-book.md) | 156 to 162 | 527 to 656 |
| Before, once, on four busy cores | 330 | 1,158 |
| After, likewise | 248 | 1,007 |
| After, likewise, with a backstop of 2% and of 10% | 283, 263 | 1,231, 1,497 |

`BenchmarkGap` took 576, 644 and 822 ms on 8 cores, with three other benchmarks on the machine's other 24. The best run had 172 of opening, 91 of cancels, 61 of placements, 89 of liquidating, 40 of closing, 92 of sealing and 32 of committing.
Those three were old, new and a backstop side by side. I lost their figures, by filtering for a unit that they do not print. So there is no paired comparison, and none of a backstop on idle cores.

`BenchmarkManyPools/bankrupt` is the ledger alone, with a chain of hedged pools, which is the worst shape for refunds. Each ran once, on four busy cores.

| Bankrupt pools | Blocks | All of them, s | The longest, s |
|---|---|---|---|
| 100,000 | 9 to 1 | 2.0 to 0.76 | 0.49 to **0.76** |
| 1,000,000 | 88 to 8 | 45 to 10.8 | 1.38 to **5.6** |

**So the longest block now grows with the bankrupt pools.** That is the price of planning at once, and it is why the first attempt at bug 936 was refused.

## Wrong guesses

- I took the shared ranking of holders for a leftover of the planning blocks, and deleted it. The gap's block then ranked the same markets twice, so it came back.
- I expected one block to be shorter than the worst of the eight. The first version's was 1,809 ms against 1,158, on four cores. That led to closing them account by account.
- The window of admission counted a plan's fills as trading, so it would have misjudged what a block can carry. It now counts only matches.

## What stands in the way

- **The gap's block is 3 to 4 s of CPU,** so even eight perfect cores need 375 ms or more. In a profile of `BenchmarkGap`, opening took 0.6 s, the shadow's own opening 0.15, stranded orders 0.19, closing fills 0.25, closing the block 0.15 and sealing 0.46. The rest was its ordinary trading and the collector. No one part is the cause.
- **Beyond 262,144 fills the exchange still settles,** and its parties wait. Of the 5.6 s above, planning took 3.9, of which refunds were 1.15 on one goroutine. The rest is mostly copying every bankrupt account, though only the first block's are changed.
- **On 60 validators** the gap's block had 143,277 fills and took 1.6 s, about as long as its neighbours. That run had no backstop, and the checker did not judge it. Its blocks in the falls took 1 to 1.5 s, so nine of them may well pass 10 s: **that no pool is due for longer has not been shown there.**
