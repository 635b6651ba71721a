# Answers that were wrong

Status: current.

Reviews of the money rules and of real clients found answers that were false or misleading. Four of the fixes needed a decision.

## Collateral

Halyard promises that no fill takes collateral below zero. The ledger kept that for equity, but the API's field `collateral` was the cash
balance, which fills took to −$4,966,154 in one script. The field is now equity, and the cash is `balance`.

Equity has one exception. When bankruptcies overflow a block, a pool can wait for its turn below zero. A price put it there and not a fill,
and its owner owes nothing, so it counts as 0. Rounding up always would have been simpler, but then no test of the field could fail. So the
ledger rounds up only while it is settling, and the lab's checker compares the field with its own model.

## A haircut is not a fee

A deleveraged trader saw `Close Short` with a `fee` of $2,601,588. A second amount in every fill would have changed the proved encoding and
all that reads it. None is needed: a deleveraging's maker pays no fee, and its taker either pays a charge or has a loss covered, so the kind,
the side and the sign say which it is. The APIs, the command line and the screen divide the amount by that rule.

Hyperliquid has no haircut, and closes at a worse price. Reporting such a price would have disagreed with the proved fill, so the price
stays, and `closedPnl` is net of the haircut. A bot's sum of `closedPnl` less `fee` is unchanged.

## Totals of funding

NautilusTrader cannot connect without `cumFunding.allTime` and `sinceOpen`. Repeating `sinceChange` would have satisfied it with false numbers.
The history index has the payments, but keeps 30 days and may have gaps, so validators would have disagreed. The ledger now keeps both totals.
That adds 16 bytes to a position in memory, and keeps a closed position's record if it ever paid funding, as it keeps one with a setting.
In three runs of `BenchmarkPeakBlock` on a busy machine, checking a block took 41 to 56 ms before and 41 to 57 ms after, so any cost is below that noise.

## The largest order

`activeAssetData` had a formula of its own, which knew nothing of tiers, the cap, fees or what an isolated position may draw. A longer formula
would have fallen behind the next rule too. It now searches over the ledger's own test of a fill, which takes about 40 trials for each side.
