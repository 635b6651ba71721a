# Bug 936: nobody trades while a very large bankruptcy is planned

**Status: fixed.** The fix is in protocol 4. The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** The plan depends on every account, so a block that only works on it has no trades. That begins at 65,537 fills. It is what [bug 445](bug-445-mass-bankruptcy-stops-trading.md) left.

Two fixes were built at first, and both failed.

**1. Make the whole plan in the block of the move.** The expected failure then passes. But nobody trades while that block is worked out either, and its work has no bound.
These are seconds of processor time up to the first fill, for the ledger alone. Each was run three times, in turns, on a busy host.

| Bankrupt pools | Plan | Blocks | The longest block | All of them |
|---|---|---|---|---|
| 70,000 | spread, as today | 2 | 0.8 to 0.9 | 1.5 |
| 70,000 | at once | 1 | 1.2 to 1.4 | 1.2 to 1.4 |
| 280,000 | spread, as today | 8 | 1.7 to 1.9 | 7.8 to 8.7 |
| 280,000 | at once | 1 | 4.1 to 5.0 | 4.1 to 5.0 |

The wait is shorter, but it still grows with the pools, and no cancel commits during it. The one block took 11 to 16 s by the clock, and each voter repeats that work after the proposer.
`TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt` failed, with 125 MiB for 32,768 pools and 384 MiB for four times as many. So it turns a stop of trading into a stop of the chain.

**2. Hold only the accounts that the plan may name.** Until the plan is complete, those are all with a position in a market that moved, since a haircut can ruin a winner and so reach its counterparties.
Two accounts with no position then traded in the planning block. But 70,002 of the 70,004 accounts were held, as would be every maker with a position in a real crash.
And a ledger that was reloaded after that trade came to **another root** in the next block than one that kept running: its fund ended at $0, and the other's at $2.70.
A restarted validator plans again from the present state, which the trade and its fees have changed.

**The fix** is the first of those, once the plan had been made cheap enough. A block now also makes eight times as many of its fills, and its body leaves them out. [The decision](../../../decisions/ledger/crash-in-one-block.md) has the figures, and the price: that block's work still grows with the pools.

**The test.** `TestNoBlockIsSpentOnPlanningABankruptcy`, with 70,000 pools, was the expected failure.
