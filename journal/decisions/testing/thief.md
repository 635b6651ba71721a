# A search for thefts

Status: current.

## The problem

A review of the money rules found seven ways to take other people's money, and none broke any test. The ledger's model repeats the rules,
so it agreed with the ledger about each theft. We needed a check that knows what traders are promised, and nothing of how it is done.

## The design

[`lab/sim/thief`](../../../lab/sim/thief/doc.go) plays short games on the real matcher and voter. A gang of accounts makes random moves, mostly with
itself, and a referee checks fourteen promises after each block. `make thief` runs it with new seeds.

| Question | Set aside | Chosen, and why |
|---|---|---|
| What the gang knows | Scripts of the known attacks. They are in the ledger's tests, and find nothing new | Only moves, such as trading with a partner at some price |
| What the referee reads | The ledger's own sums | The accounts' views and the blocks' fills, as a trader would |
| Whether depth is real | A rule about margin, which would repeat the matcher's | Taking the shown depth in a trial block |
| Whole validators or the core | Whole validators, at a few blocks a second | The core, since rare combinations need 100,000 blocks |

## On the old rules

Its first version played 400 games, 100,000 blocks in all, on commit 961dcce. It was written by somebody who had read the review,
so "unaided" means only that it holds no script. The present version needs the new rules to compile, but the first does not.
[A later review](../../runs/reviews/third-money-review.md) repeated the run, and got the same counts:

```sh
git worktree add ../old-rules 961dcce && cd ../old-rules
git checkout 0acf533 -- lab/sim/thief
go test ./lab/sim/thief -run NoGang -blocks 100000 -seed 1
```

| The review's finding | The promise that broke | Games of 400 |
|---|---|---|
| 1. A haircut aimed at a stranger | Haircuts are bounded | 243 |
| 2. The fund pays to liquidate a solvent account | The fund pays only for bankrupts | 18 |
| 3. A doubled index | Withdrawals pay in full | 5 |
| 4. False depth sets the funding rate | Funding is real; depth is real | 149; 400 |
| 5. Positions opened at a stale index | A stale market only reduces risk | 362 |
| 6. Cheap stops keep others from firing | Stops fire | **Not found** |
| 7. An isolated loss reaches the cross pool | Isolation holds | 214, of which 74 had a real deficit |
| 10. Free actions keep out a top-up | Urgent actions get in | 15 |

## On the new rules

It found two defects in the first version of the new rules, both since [fixed](../matching/real-depth.md). An order stayed in the depth during the block
in which it expired. And an order far through the index was backed at the index, and not at its own price.

A later run with new seeds (from 1305000) failed in 2 games of 400. In both, a dead-man switch cancelled the shown orders before the probe
could take them. That is the owner's own cancel, which the rules allow, so the referee was wrong. It now tries those orders again before the switch's deadline.

It then passed 100,000 blocks. That was weak evidence: [a second review](../../runs/reviews/second-money-review.md) then found six more attacks by reading, and
the search had found none of them. Its referee also allows a gang to gain the deficits of its bankrupt pools, as [the rules do](../../../docs/trading/margin.md#what-a-bad-price-can-cost).
For a time it [allowed far more](../../tests/changed-tests.md#a-second-check).

## Two defects that more seeds found

More seeds broke a promise in five games. One was the referee's mistake. The other four came from two defects of the rules, which made
`make thief` fail about once in 400 games. Both are now fixed. Replay a game with `go test ./lab/sim/thief -run NoGang -blocks 250 -seed N`.

| Seed | What happened | Whose fault |
|---|---|---|
| 1306039 | A hedged pool had $171,593 and could not pay its haircut, by $262,385. All its losing lots were closed, for $2.1 million of other winners' gains, and it kept the $1.84 million that its winning lots had gained | [The rules'](../../../docs/trading/margin.md#bankruptcy) |
| 1307233 | The same, and the pool kept $40.46 | The rules' |
| 1307341 | A long with no spare margin offered 6,480 lots at 5% under the index. That rested only on the margin that its dearer asks would free, and a taker meets those later | [The rules'](../../../docs/trading/orders.md#what-may-rest) |
| 1308105 | The same, with an order of $4.7 million | The rules' |
| 1306067 | A bid counted in funding, and its owner's dead-man switch cancelled it in the trial block. It had rested through the whole block before | The referee's |

For the last, the referee now tries the same order again before the switch's deadline, and it must fill in full.

**The surplus** is [fixed](../ledger/haircut-surplus.md): a pool now gives back what it was paid beyond its deficit. The referee had seen that defect
only in a pool that was solvent at the index. It now sees it in any pool, and on the old rules it fails 168 games of 400 where it had failed one.

**The false depth** is [fixed](../matching/real-depth.md#the-order-of-the-fills): an account's orders are now tested in the order in which a taker meets them.
A later seed, 3530258, found [a bid that no taker could reach](../matching/real-depth.md#funding) in an impact price. That is fixed too.
Seed 4610315 was the referee's mistake. An account went bankrupt as a block opened, so it had no share of the room, and its revocation got `block_full`. But the same
block took away all its keys, as it does from any empty account. The referee now allows that case, if the account made no trade in the block.

Before those fixes, with the corrected referee, in ranges of 400 games and 100,000 blocks:

| First seed | Games that failed |
|---|---|
| 1305000 | None |
| 1306000 | 1306039 |
| 1307000 | 1307233, 1307341 |
| 1308000, not played before | 1308105 |

## Ambushes

From seed 60,000,000 the gang also keeps far quotes through halts, shields stops with small orders, sells to a friend in spikes of under 20%, and drains pools with stale positions.
From 80,000,000 it builds walls of more orders than a block holds, and closes positions at a loss to a friend. Each fix was undone in turn, for the 48 games from that seed:

| What was undone | Games that broke a promise |
|---|---|
| [62](../../bugs/fixed/ordering/bug-62-stops-after-a-pause.md): a reopening book holds stops near the index | 29 |
| [63](../../bugs/fixed/matching/bug-63-stop-kept-from-the-book.md): all of it | 34 |
| 63: only the dropping of crumbs | 17 |
| [64](../../bugs/fixed/ledger/bug-64-wrong-index-cashed.md): margin for a spike of under 20% | 9 |
| 64: the rule for stale pools | 22 |
| [101](../../bugs/fixed/ledger/bug-101-stale-pool-closes-at-a-loss.md) | 7 |
| [74](../../bugs/fixed/ledger/bug-74-memory-for-little-money.md): the last dollar | 2 |

The first try at 63 found nothing, because the referee let a stop end with `match_limit`. It no longer does. It was also too strict in three games, in which an account's second stop
waited in a full block after its first had used the account's share.

With every fix in, `make thief` passed 100,000 blocks from seed 1799162619000. The ledger's model passed 100,000 from seed 1799162200000.
After the later changes for bugs 69, 70, 79, 116 and 119, they each passed 100,000 blocks again: the thief from seed 1799173606000, and the model from 1799173363000.
