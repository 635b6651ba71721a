# A trader's check of the faster ledger

This is the project's own review of 51f8d357, by a model that had written none of it. It wrote a bot from the manual, ran faults on real processes, and read the changes to the core since 9b07fb7b.
The runs had four validators on a busy machine, at light load. **None had a fork, lost money or a wrong answer.** One storm failed, and one bug was found, in the clients.

## From the manual

A bot in TypeScript quoted by mass quotes, with protection and the switch, and used seven of the nine actions on vaults and rewards. It sent `configure_vault` and `vault_distribute` only to be refused.
The builder's and referrer's shares, the cost limit, a withdrawal's closing fills and four statements were as the manual says. Quotes were gone 3.6 s after a bot with a switch of 3 s was killed.
A cancel was carried out though its envelope had an invalid action, or one of protocol 4 before the decree.

| What stopped or misled it | Now |
|---|---|
| A deposit of $4 in a vault "may have taken effect" | [Bug 2520](../../bugs/fixed/clients/bug-2520-a-hopeless-vault-action-had-an-unknown-outcome.md) |
| The TypeScript client's page did not name `massQuote` or `keepQuotesAlive`, and the only examples that quote natively were in Go | It has one. It was run by hand, and no test runs it |
| That page called heights and IDs `number`, and `query` gives `bigint`. It did not give the unit of a rate | Said |
| Any transfer seemed to open an account. It takes $10 | Said |
| A claim of no rewards gets `insufficient_funds`. A validator's pay waits for $10, and its hours count from genesis | Said |

## Under faults

Each storm had `--sync-after 16 --delay 10`, and all nine actions on vaults and rewards.

| Run | Verdict |
|---|---|
| Storm, `fees,bookless,rolling,boundaries`, seed 2521, 150 s: 6,083 fills, two resets | Passed |
| Storm, `fees,bookless,halts,restores,seats,books`, seed 2526, 170 s: 6,614 fills, one reset | Passed |
| Storm, `frenzy,damage,crashloop,survivor,ruin,fees,splits`, seed 2522, 170 s, one observer | **Failed** P40 and P81, both after `ruin`. See below |
| Probes `vaults`, seed 881764, and `mass-bankruptcy`, seed 280516 | Kept |
| `vaults`, changed: a slide, a gap, a lost disk and a kill of all while two validators ran a55afadd. Then protocol 4 began in a slide with no book, as two were killed and one of them wiped. Pools were deleveraged in its next block | Seed 2527 kept all. Seed 2525 kept the first four checks, and stopped since no validator had been paid. Seed 2524 stopped before its audit, as below |
| `vaults`, changed: ETH was stale for 15 minutes, through two lost disks, a kill of all, a reset and a restore, while four withdrawals waited | All ended in one block. Of a vault with 7.5% in ETH, one with a bound of 50% was paid less its $150 of that, and one with 3% nothing. Both from a vault with 75% got nothing, and kept their shares. The first four checks were kept, and it then stopped as seed 2525 did |

The first four checks are that all nodes have the same state and history, that money is conserved, that no collateral is negative, and that what is held apart is somebody's. The changed probes are not committed.

**The storm that failed.** All lost their disks, and one was given a backup. Nothing filled for 19.8 s: 8.6 s until the go-aheads gave a block, 5.5 s until the other three had a book, and the rest in cancel-only blocks.
P40 allows 30 s there, and the storm 15. In those 5.5 s validators with no book called about a dozen payments and vaults' actions received that never had an outcome. P81 caught the one that came through the observer.
The manual allows a received action to be dropped once it has waited in vain. They became bugs [2665](../../bugs/fixed/ordering/bug-2665-received-payments-are-dropped.md) and [2667](../../bugs/fixed/recovery/bug-2667-the-empty-book-goes-first.md). The storm was not changed, or run again.

## By reading

Nothing wrong was found in these.

- **The watchlist:** its ranges against tiers, funding and changed terms; accounts that a block, a handover or the backstop changes; a load, which empties it. The clock of grace across protocol 4's decree.
- **Bankruptcy and deleveraging:** what a draft shares with its shadow, and the holders that are scored early.
- **The book:** lists that a checkpoint has borrowed, used IDs and own marks after a restore, and the accounts that a block no longer takes up. `Account.Before` is safe only because no caller removes a later order than the one in hand: a borrowed list would still yield that.
- **Hints:** a wrong or unreduced x falls back to the square root, and only the curve library ever refuses a signature. The arithmetic in assembly was not read.
- **Rewards and pay:** the tab when an account closes, builders' fees on forced fills, and silent seats among a report's prices.

## Not tried

Prices from a streaming source, which were only read. Pay while a validator reports and does not vote. History over 30 days. Liars, power cuts, and the TypeScript client under faults or with a wallet.
