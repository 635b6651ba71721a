# Bug 115: a gap that bankrupts very many pools stops blocks for over 10 s

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

The fix of [bug 100](bug-100-unbounded-plans-and-counts.md) left it as a cost, worked out from 40,000 pools. The ledger was then run alone on that bug's chain of pools of $8.
With a million of them, one block took 21 s on three cores of a busy machine. That breaks P39. It takes $8 million in such pools and a real gap of 20%, or a crash among as many honest traders.
No validator need be faulty. [Overtime](../ordering/bug-35-slow-block.md) let trading resume by itself, and no answer was wrong.

## Cause

A block made at most 65,536 fills of a settlement, but three other things had no bound:

- The first block found and ranked every bankrupt pool, planned all their fills, and put those that had to wait in the state.
- Every block listed every due pool, and rewrote and hashed its account to count its wait. That took a third of the 21 s, and most of each later block. It needed no bankruptcy: a fall that made a million pools due did the same.
- The unpaid advances were a list in the ledger's head, which every block read, sorted and wrote whole.

## Fix

**The plan is made over as many blocks as it needs** (`ledger/planning.go`). The planner goes in small steps and counts its work, of which a block does a fixed amount.
No amount is final until the last refund, so no fill is made until the plan is complete and has been written to the state, which also goes a part at a time. Meanwhile the exchange is settling, so nothing that the plan depends on changes.
The fund's daily limit was the exception, and now stands still too. A plan whose fills fit in one block is still made in one.

So the plan is a pure function of any of those blocks' states, and the state holds only a count of them. The planner's progress is a cache beside the state. A validator that restarts, or
fetches a ledger, does that work again and gets the same plan. The rules of who pays what did not change. [Bankruptcy](../../../../docs/trading/margin.md#bankruptcy) gives the number of blocks, and `lab/judge/checker` requires exactly that many.

**A block lists the worst 65,536 due pools,** which is all that it could close, and changes no other account but those that the last block listed. If it leaves any out, the next block searches all of them for bankruptcies,
and the blocks in a row that have done so count against every listed pool's grace.

**Advances** are a table of the ledger.

## Cost

The ledger alone, on three cores of a busy machine, once each (`BenchmarkManyPools`). No network was run with so many pools.

| | Slowest block before | and after | Blocks before | and after | All of them before | and after |
|---|---|---|---|---|---|---|
| 100,000 bankrupt | 1.1 s | 0.8 s | 4 | 6 | 2.5 s | 3.5 s |
| 1,000,000 bankrupt | 15.4 s | 2.5 s | 31 | 57 | 192 s | 88 s |
| 100,000 due, with no bids | 0.8 s | 1.0 s | 7 | 12 | 3.6 s | 4.9 s |
| 1,000,000 due, with no bids | 8.8 s | 4.1 s | 21 | 26 | 95 s | 59 s |

- **Trading stops for more blocks.** A settlement that does not fit in one block takes up to about twice as many as before.
- **Liquidation is slower when over 65,536 pools are due.** The last of them start their grace only when they are listed. While the list stays full, a pool that has just become due may get none.
- **A validator that restarts during a plan** repeats it so far in one block. Late in the plan for a million pools that took 11 s, and copying and loading that ledger took 12 s. The planner held 1 GB.
- The ledger's format changed, and data is of format 3.

A block's plan, fills and writes are bounded, though the bound on refunds is an amortised one. But it still reads every account that may be due, which is most of the time that remains above.
The first block of a plan also ranks every open position, unless it finds over 65,536 bankrupt pools.
That is part of [bug 129](bug-129-passes-over-all-accounts.md).

## Tests

- `TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt`, unchanged but for its mark.
- `TestAPlanIsTheSameForAValidatorThatRestartsWhileItIsMade` reloads the ledger before every block of a settlement, while hours pass and another planner runs ahead. It fails if the fund's limit is renewed meanwhile.
- `TestABlockChangesABoundedNumberOfAccountsHoweverManyAreDue` and `TestADuePoolThatIsNotListedIsClosedInTheBlockThatBankruptsIt`.
- `TestTheCheckerFollowsMorePoolsThanOneBlockCanDealWith` holds the matcher against `lab/judge/checker` on both sides of the largest plan of one block, and with a full list.
- Once, the code before and after made the same 230,000 fills and fees for each of three random webs of 70,000 hedged pools. The ledger's model and the thief are unchanged, and have too few accounts to meet the new bounds.

## Attempts to break the fix

The random storms and 20 of the thief's games were run with room for about one fill's planning and two due pools in a block. Money added up, and no pool was below zero except while settling.
The thief's referee knows nothing of settling, so it objected to stops that waited and to depth that could not fill. It also found one volatility margin that rested on an index over ten minutes old.
By reading, that is because no period begins while the exchange is settling, which was so before and is now in the rules.

A second attempt found two faults in the new rules, and both are fixed. With over a million open positions, where the brief's traders can have 800,000, any bankruptcy made the exchange settle. A settling block liquidates nobody,
so each step of a fall bankrupted one more due pool, and nothing traded until the fall ended (`TestOneBankruptPoolDoesNotMakeALargeExchangeSettle`).
And two crowds of due pools that took turns on the list, as the indexes wobbled by a tick, were never deleveraged (`TestDuePoolsThatTakeTurnsOnTheListAreDeleveraged`).
Once, 600 random webs were settled with room for two fills' planning in a block, through reloads, resets and changes of leverage. All 10,640 fills and their fees were those of the code that planned in one block.
