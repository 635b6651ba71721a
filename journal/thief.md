# A search for thefts

## The problem

A review of the money rules found seven ways to take other people's money, and none broke any test. The ledger's model repeats the rules,
so it agreed with the ledger about each theft. We needed a check that knows what traders are promised, and nothing of how it is done.

## The design

[`lab/thief`](../lab/thief/doc.go) plays short games on the real matcher and voter. A gang of accounts makes random moves, mostly with
itself, and a referee checks twelve promises after each block. `make thief` runs it with new seeds.

| Question | Set aside | Chosen, and why |
|---|---|---|
| What the gang knows | Scripts of the known attacks. They are in the ledger's tests, and find nothing new | Only moves, such as trading with a partner at some price |
| What the referee reads | The ledger's own sums | The accounts' views and the blocks' fills, as a trader would |
| Whether depth is real | A rule about margin, which would repeat the matcher's | Taking the shown depth in a trial block |
| Whole validators or the core | Whole validators, at a few blocks a second | The core, since rare combinations need 100,000 blocks |

## On the old rules

Its first version played 400 games, 100,000 blocks in all, on commit 961dcce. It was written by somebody who had read the review,
so "unaided" means only that it holds no script. That version was not committed, and the present one needs the new rules to compile.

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

It found two defects in the first version of the new rules, both since [fixed](real-depth.md). An order stayed in the depth during the block
in which it expired. And an order far through the index was backed at the index, and not at its own price.

A later run with new seeds (from 1305000) failed in 2 games of 400. In both, a dead-man switch cancelled the shown orders before the probe
could take them. That is the owner's own cancel, which the rules allow, so the referee was wrong and now excuses that one reason.

It now passes 100,000 blocks. That is weak evidence: [a second review](second-money-review.md) then found six more attacks by reading, and
the search had found none of them. Its referee also allows the gains that [the rules admit](../docs/trading.md#what-a-bad-price-can-cost).
