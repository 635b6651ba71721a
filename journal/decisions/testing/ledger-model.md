# The ledger against a model of its document

Status: current.

**Problem.** The ledger's scripts and its document have one author, so they can share a mistake. They need a second opinion.

**What was built.** [internal/core/ledger/model](../../../internal/core/ledger/model) is `docs/trading` in `math/big` rationals. It was written
before reading the ledger's code (4e4ef89), and changed afterwards only where the document was. The document gives every rounding,
so the test allows no tolerance at all: one of a micro could hide the rounding bugs planted below.

The model has no book. With one it would repeat the matcher's own model test, and fail on rules that are not the ledger's. It takes
from a block which orders met, and works out the rest. That alone would pass a ledger that refused every trade. So after each block a
probe bisects for the largest trade between two random orders, and the two must agree at every step.

## The full run

`make model`: 1,000 worlds of 100 blocks, each with its own odd rules, 8 owners and 3 markets. On 03dbbdf from seed 1799076784000 it
passed in 52 s (219 core-seconds, 6 cores of a busy 32-core machine).

| Case | Times | Case | Times |
|---|---|---|---|
| A price falls 90% | 3,743 | Liquidation fills | 6,557 |
| A price rises tenfold | 3,525 | ...that the fund pays for | 593 |
| A market is stale | 17,872 | A liquidation finds the book empty | 14,019 |
| Funding payments that are not 0 | 6,567 | Blocks that end with the fund empty; in debt | 36,683; 1,740 |
| Trades | 69,891 | Deleveraging fills, bankrupt; solvent | 16,949; 4,355 |
| ...isolated; with a rebate | 5,199; 25,574 | ...that close a whole market | 5,293 |
| ...of the largest size | 5,976 | ...of a deficit beyond 64 bits | 331 |
| Probes allowed; refused | 201,813; 278,714 | ...that pass a loss on | 400 |
| Account actions allowed; refused | 79,901; 119,381 | Withdrawals that share a loss | 127 |

It found no fault in the arithmetic, and two in the life of accounts and keys ([bugs.md](bugs.md)). One of them arose in 1 world of 1,000.

**Can it fail?** Worlds that failed, of 50, with one line of the ledger changed: open profit withdrawable 46; fees rounded down 45;
deleveraging's rank reversed 45; funding's carry lost 41; the band a tick tight 25; the grace a block short 18; the upper median 15;
no rule on the margin ratio 15; unpaid haircuts dropped 13; isolated positions never offered to the book 13.

**Not covered.** Its blocks never meet the bounds on fills, and it sends no forged deposit. It does not model which orders are admitted to
the book, which side a refusal blames, or when a trigger fires.

## Two doubts

**The fund's debt was paid by whoever left last. Changed.** In the example now in `docs/trading`, the first to withdraw got all of
her $599.95, and left $300.05 for the other's $600. That rewards a run. The options, of which only the last was built:

- *Stop withdrawals while custody is short.* Fair, but a gap of a cent locks everyone in, and there is no operator to lift it.
- *Cut every balance at once.* It visits every account, can set off more liquidations, and takes money that fees would have repaid.
- *Let each withdrawal bear its share.* One division. The share that custody covers never falls through a withdrawal, and those who
  wait may lose nothing. The cost: a receipt can be for less than was signed, with no floor that the trader can set, and a new deposit
  shares an old loss.

**A solvent account is deleveraged after five blocks. Kept,** on reasoning and not on a measurement. Most venues wait for bankruptcy,
but they have a backstop that takes the position first, and Halyard has none. Closed early, a counterparty gives up a part of a
position at the index and pays nothing. Closed late, it gives up all of it and pays a haircut. Waiting would also break the bound of ten blocks
for 11,000 accounts whenever the book is empty.

## What remains

- A forced fill can leave an *account's* total below zero when another of its pools is bankrupt: 53 times in that run. The pool that filled is
  never below zero, and the other is made whole in the same block unless its price is stale. The document now states the promise pool by pool.
- A stale market trades at its last index. Someone who knows the true price can take both sides, abandon the loser, and leave its
  deficit to the fund and the haircuts. Allowing only reducing trades there would stop that, but the design says that trading goes on.
