# The thief learns pay and the loss limit, and the storm a backstop

[The last check](../runs/reviews/last-check-of-vaults-and-pay.md) left three gaps in the judges. No product code changed in closing them, and no run showed a fault of the product's.

| Judge | What is new | Planted bugs that it catches |
|---|---|---|
| The thief, from seed 220,000,000 and in a third of the games drawn from the clock | Four to eight validators of unequal power. The gang's have up to a third of it. They shirk, show their votes to only some, slander the others, and misdate or double their reports. The referee works out each seat's pay from the fills, and enters wages in its books | Eight, in `TestPlantedBugsInPayAndLimitsAreFound` |
| The thief, in every game with a vault | A floor of the referee's own under a share's price. In the games with pay, the leader also loses to a friend at an index that it knows to be late | Three, in the same test |
| The probe `backstop` | Five pools fall due or go bankrupt where nobody quotes, beside a vault that a decree has named. It takes 40 s, and CI does not run it | The four `backstop-*.patch`, by `make planted BUG=backstop ARGS=-storm` |

Pay was also tried on four real validators with powers of 9, 7, 3 and 2: with all at work, with the two small ones down, and with those back. Each seat's was right to the micro. That script is not committed.

## Three of the referee's checks were wrong

New seeds broke them, and none has to do with pay. Each now allows more than it did, and [the review](review-of-the-release.md) has checked it. `TestGamesThatOnceMisledTheReferee` replays the games.

| Seed | The breach | Why it was none | Now |
|---|---|---|---|
| 220000073 | $177,487 left a cross pool | Its owner had lowered an isolated position's leverage, which in protocol 4 draws the margin that it lacks | So much may leave, and no more |
| 220000032 | An impact price could not be had | A decree of settlement froze another market in the trial block, and the maker had a position there | Such a trial says nothing. The price must still have been at risk in the block before |
| 1799585000003 | Fills cost a vault 1.0006%, under a limit of 1% | The referee added up shares of a shrinking equity. A holder had lost 0.9975% | It compounds them. The planted bug in the cost limit is still found |

## What these cannot see

- The ledger raises a vault's floor only when the vault has a fill or its record changes, as by a deposit. So a peak of the index between those is forgotten, where the manual says only that the floor "follows the price up". This was read, and not run. The referee's floor follows only fills.
- The referee does not judge the floor in a block in which that vault takes or pays money.
- The thief's proposer chooses only which reports to bring, and leaves out under a third of the power.
- The probe has one position for each pool, and no isolated or stale one. It takes the validators' word, and checks no proofs.
