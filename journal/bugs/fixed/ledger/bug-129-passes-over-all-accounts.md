# Bug 129: some blocks still go through every account, and millions of them would take over 10 s

**Status: fixed.** [A million accounts](../../../decisions/ledger/million-accounts.md) says how. Both expected failures now pass. The rest of this entry is the first, partial fix.

## How it showed

After the fix of [bug 115](bug-115-one-plan-for-all-pools.md), each event that can reach every account at once was timed with a million accounts of one position and one order.
These are the matcher and the ledger alone, on three cores of a busy machine (`BenchmarkMillionAccounts`, and `BenchmarkManyPools` for funding).

| Event | Slowest block | What grows with the accounts |
|---|---|---|
| Nothing | 0.03 s | A copy of the list of accounts |
| All orders expire | 1.0 s | Marking them dead |
| Funding is paid | 1.3 s | The notes list every holder, in 23 MB |
| All stops trigger | 1.7 s | Nothing: a block looks at 262,144 |
| All pools are bankrupt | 2.8 s | Reading every account that may be due |
| All pools are due | 3.4 s | The same, and ranking all counterparties |
| All keys expire | 5.6 s | As for switches |
| All dead-man switches fire | 7.6 and 8.4 s | Firing each, and carrying every unswept account from block to block |

None passed the 10 s that P39 allows between blocks. But nothing bounds the accounts, and a block is matched before it is voted on. So switches would break P39 on those cores at about a million accounts, which
hold $5 million or more and need no move of a price. The others would at two to ten million, or fewer with several positions each. [Overtime](../ordering/bug-35-slow-block.md) lets trading resume, and no answer is wrong. No network was run with so many.

By reading, a block whose notes exceed 128 MiB, which takes about six million holders of one position, could not be fetched from a peer's archive. Markets do not expire and are never delisted.

## Cause

The rules make each of these take effect in one block. A switch must end its orders in the first block after its deadline (P59), and they must leave the depth in that block. The worst pools must be liquidated first, and funding is paid by all at once.

## Fix

Unswept accounts now stay in the book from block to block (`book/deferred.go`). A block resumes the sweep of an account only if it sweeps it or has to do with it.
It still reads every waiting account's notes, since the digest counts them in each block, and checks those that have keys. A block also takes more goroutines when many deadlines are due.

These are three runs each of `BenchmarkMillionAccounts/switches_fire`, on three cores of a very busy machine.

| | The block in which they fire | The next block | All seven later blocks that sweep |
|---|---|---|---|
| Before | 6.5, 9.3 and 9.4 s | 4.0, 5.7 and 5.6 s | 13.7, 20.8 and 25.6 s |
| After | 5.6, 7.8 and 7.3 s | 0.7, 1.2 and 1.2 s | 6.7, 7.6 and 8.4 s |

**What is left** is the worst of it. The block in which the switches fire is only about a fifth shorter, and still grows with their number: each needs its deadline removed, its marks set and its orders marked dead.
Accounts that wait for a review, as those with expired keys do, are still taken up by every block. The other events were not touched. These were considered for the switches:

- **Firing only so many in a block** breaks P59, and needs trading to stop until all have fired, which anyone with enough accounts could then arrange.
- **Treating a switch as fired when a taker meets its order** leaves dead orders in the depth, which is [bug 99](../matching/bug-99-dead-orders-shown.md) again.
- **A cap on armed switches** lets an attacker deny them to others.

A cap on the number of accounts would bound every case.

## Cost

No rule or format has changed. A block searches the waiting sweeps once for each account that it touches, which was not measured at the design peak.

## Tests

`TestABlocksWorkIsBoundedHoweverManySwitchesFire` in `internal/core/match` and `TestABlocksWorkIsBoundedHoweverManyAccountsPayFunding` in `internal/core/ledger` are expected failures. They count bytes and not seconds, so that no machine's speed decides them.

`TestABlockTakesUpOnlyTheUnsweptAccountsThatItSweeps` failed, and passes. `TestASweepThatStaysInTheBookChangesNoResult` and `TestAnUnsweptAccountThatHasLostItsKeysIsNoLongerWatched` guard the results.
The code from before and after was also run on the same 12,480 random blocks, with little room for sweeps, and with undos, stacked blocks and a restore after every third block.
Every header and every saved book was the same, as were the headers of the benchmark's blocks. That comparison did tell them apart when the check of keys was taken out.

## Attempts to break the fix

On four real validators, a tester had the switches of four accounts with 36,000 orders each fire in one block. Their sweeps took four blocks, during which takers came, one account placed a new order, and a validator was killed and restarted.
The dead orders left the depth in the first block, none filled, each account had 36,000 cancelled, and the new order stayed. All four validators ended with the same depth, and none drifted.
`TestABlockTakesUpOnlyTheUnsweptAccountsThatItSweeps` fails if a block takes up every waiting account again. A million accounts were not tried.
