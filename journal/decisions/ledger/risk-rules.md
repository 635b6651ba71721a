# Rules of risk that cannot be robbed

Status: current.

**Problem.** The accounts added up, but a review of the money rules showed that a trader with two or three accounts could empty the
insurance fund, charge a stranger $1.9 million on a $10,000 fill, and take from a depositor who had never traded.
[attack-gains.md](../../runs/measurements/attack-gains.md) has the figures. The rules are in `docs/trading`, and these are the reasons.

The attacks had one cause. A bankrupt pool was dealt with last, after everyone had had a block in which to move the winnings, and
the loss was then shared by a guess at who had them.

## Close bankrupt pools first

If every pool ends every block with equity of at least 0, and bankrupt pools are closed straight after the next move, then a deficit is
at most what the pool's lots lost in that move. The opposite lots gained exactly that and still have it. So haircuts can be capped at that gain
and still always cover the deficit. That removed the fund's debt, the cut withdrawal, the fund's part in liquidations, and haircuts in
ordinary deleveraging.

The hard case is a pool that won in one market and lost in another. We worked through these on paper:

| Option | Why not |
|---|---|
| Close all of a bankrupt pool's positions | Its winning position may be needed for another's haircut, and its own losing lots, which that would be passed on to, are gone. A debt remains |
| Solve for all haircuts at once, as a clearing house does | Rings of pools need iteration, and all of it must fit in one block |
| Always collect for the pool's winnings too, in case they are haircut | A hedged account that lost $1,000, won $900 and is $10 short would cost its counterparties $910 |
| Close only enough losing lots for the net loss | Right, but two pools that owe each other pass a small deficit back and forth, a few lots at a time, and hold the exchange still |
| **The last for a first turn, and the one before once a pool has had to be advanced money** | Chosen. A pool can have a second turn but never a third |

The price was that a pool in a cascade kept its winning lots' gain, as if they had been isolated. We accepted that, since its owner could have
isolated them anyway, and [that was a mistake](haircut-surplus.md). The surplus is now given back. `TestADeficitCannotCircle` has the ring.

Closing at the bankruptcy price would be simpler than advances, but leaves a pool below zero between its fills, and takes a counterparty
below zero *by* a fill. The brief forbids that.

A stale market pays no funding, so that its move is always 0 and no position ever has to be closed at a stale index.

## More bankruptcies than a block holds

Protocol 4 [raises the bound eightfold, and plans at once](crash-in-one-block.md).

| Option | Why not |
|---|---|
| No bound on these fills | Every reader of a block relies on the bound, and one huge block stops trading for as long as several full ones |
| Move the index only as far as fits | The rest of the move is then known in advance, which is the stale-price attack |
| Halt only the markets concerned | Cross pools tie markets together, and in the crash that matters it is all of them |
| Have the fund take over the winners' side, and close small pools later | It needs positions in the fund and seized accounts, and does not help when the winners are the small ones |
| **Hold prices, trades and payments until it is done** | Chosen. The state remembers the fills that are still to be made, and any unpaid advances |

That made tiny positions a weapon: $10 could hold 40 of them, and could then be traded away. So every position now needs $2 to open and $1
to keep. One block of delay takes 16,384 positions, or $33,000, and a real gap in the price. That is dearer, and not impossible.

## What the fund pays

Whatever the fund pays toward a bankruptcy, a pair of accounts can collect: hold both sides, and wait for a gap.

**A wrong first version** gave each market an allowance of 0.02% of its cap a day, which is less than the fees of filling the cap. The
recorded attacks all lost, but only because they were large. Scaling the aimed haircut down to fit ETH's tiers showed the fault, by arithmetic: a $4 million
pair pays $3,600 in fees and collects the whole $50,000.

Now the fund also pays no more in a market than has been paid in there. It counts the treasury's half of the fees too, so that money put in
the fund at genesis can be spent at all. A group that is alone in its markets gets its own fees back at best. In a busy market it can still collect the day's allowance.

The cost is that the fund softens little, so **haircuts are the usual result of a real gap**, where before they were a last resort.

## The other controls

- **A liquidation stops at the bankruptcy price.** The limit is set anew after each fill, because the fee eats equity too.
- **A tier applies only to the lots above it,** so margin has no steps for a rising index to push a position over. They do not bind someone who splits a position.
  Margin that rises with a market's open interest, as dYdX has, would; but then one trader's position raises everyone's margin.
- **The pause** needs $10,000 of deficit in one block, so $10 bankruptcies cannot hold it shut. It also follows a leap of an index. That was added
  when a script showed the money leaving *before* the bankruptcy, which comes only when the price returns.
- **The hourly limit** counts deposits against withdrawals.
- **An isolated fill draws only for its new lots.** Refusing every fill below initial margin was simpler, but would stop a position from growing after one tick against it.

## What is not solved

**A wrong index still moves money between holders.** A pair whose hedge ranks behind an honest winner gains that winner's haircut
(the last case in `internal/core/ledger/testdata/risk`). A holder can cash a gain while the index is wrong, through a friend, and go bankrupt when it
returns (the last case in `audit-index-spike`). Only the cap bounds these, and the pause only gives people time. We considered keeping open profit
from paying for slippage, and dropped it: selling to a third account at the index does the same. Smoothing the index, or halting a market that leaps, would help and was not built.

## Speed

Looking for bankrupt pools now comes before the trades, where the search for due pools used to run beside them. So an ordinary block does not
wait for it: if no lot lost more than its maintenance margin, only the accounts that were already due are looked at.

`GOMAXPROCS=4 go test ./internal/core/ledger -run none -bench 'PeakBlock|Crash'`, on a shared 32-core machine at a load average of 40 to 55. Peak
blocks are the median of six alternating runs, which spread by about 10% either way. The crashes are one run each, with 11,000 of 20,000 accounts due and bids in the book.

| | Before: make, check | After |
|---|---|---|
| A peak block, 1 position an account | 42 ms, 51 ms | 41 ms, 56 ms |
| The same with 20 | 53 ms, 61 ms | 51 ms, 62 ms |
| A fall of 5%: blocks, and the worst one | 6: 90 ms, 134 ms | 6: 94 ms, 109 ms |
| A fall of 20% | 2: 124 ms, 155 ms | 1: 91 ms, 98 ms |

**On real validators.** Four of them, with 24,000 accounts, nine in ten of them long and most at 10 or 18 times, and 3,000 messages a second. Every index
fell 20% at once. That took 22,560 forced fills, more than a block holds, so the exchange settled. Nine takers got `block_full`, the longest
block took 802 ms, and the lab's checker found every promise kept. This is one run, and far below the peak's rate.

The ledger's model agreed for 100,000 random blocks, with 10,968 haircuts and 106 losses passed on. Its blocks are too small to
overflow, and the same person wrote its new rules and the ledger's.
