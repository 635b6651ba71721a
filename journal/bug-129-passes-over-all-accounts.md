# Bug 129: some blocks still go through every account, and millions of them would take over 10 s

**Status: open.**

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
hold $5 million or more and need no move of a price. The others would at two to ten million, or fewer with several positions each. [Overtime](bug-35-slow-block.md) lets trading resume, and no answer is wrong. No network was run with so many.

By reading, a block whose notes exceed 128 MiB, which takes about six million holders of one position, could not be fetched from a peer's archive. Markets do not expire and are never delisted.

## Cause

The rules make each of these take effect in one block. A switch must end its orders in the first block after its deadline (P59), and they must leave the depth in that block. The worst pools must be liquidated first, and funding is paid by all at once.

## Fix

None was built. These were considered for the switches:

- **Firing only so many in a block** breaks P59, and needs trading to stop until all have fired, which anyone with enough accounts could then arrange.
- **Treating a switch as fired when a taker meets its order** leaves dead orders in the depth, which is [bug 99](bug-99-dead-orders-shown.md) again.
- **A cap on armed switches** lets an attacker deny them to others.

Keeping unswept accounts in the book, instead of taking them out and putting them back in each block, would shorten the later blocks with no change of rule. A cap on the number of accounts would bound every case.

## Cost

None.

## Tests

`TestABlocksWorkIsBoundedHoweverManySwitchesFire` in `internal/match` and `TestABlocksWorkIsBoundedHoweverManyAccountsPayFunding` in `internal/ledger` are expected failures. They count bytes and not seconds, so that no machine's speed decides them.
