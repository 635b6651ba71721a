# Liquidation that cannot fail

Status: current, but for what [the rules of risk](risk-rules.md) changed.

**Problem.** dYdX halted for hours on 10 October 2025 because one step of a liquidation returned an error. Halyard also promises that
no fill leaves collateral below zero, and voters must check liquidations with no book. The rules are in `docs/trading/liquidation.md`; these are the reasons.
Haircuts, the fund's debt and the limit of a liquidation have changed since: see [risk-rules.md](risk-rules.md).

**128-bit money.** With checked 64-bit sums, a price move or a forced close can overflow, and neither can be refused. So inputs are
bounded (a lot's value, open interest) and balances are 128 bits wide, which leaves settlement with no error path. Margin is rounded once
a lot, so it is linear in size: the size to liquidate is one division, and valuing an account needs none.

**The ledger drives and the book answers.** The ledger lists who is due, sizes each fill and ranks counterparties. The book only offers
makers. A voter runs the same code with the block's matches as its book, so leaving out a deleveraging is as invalid as inventing one.
That the book had nothing more to offer is the witnesses' word.

**Deleveraging at the index, with haircuts as fees.** The usual way is to close at the bankruptcy price. For a cross-margined account
that price can be negative or between ticks, and the account stays below zero until its last fill. Here the fund makes the pool whole with
the first fill, overdrawn if need be, and collects from the counterparties in the same step.

**A wrong first version** (210d4d0). A haircut that a counterparty could not pay fell on later counterparties, and then on the fund.
A script with one bankrupt account opposite another left the fund $800 in debt while a third account kept the winnings. Now the unpaid
part follows the counterparty into its own deleveraging (d228302), and the same script ends at 0.

**What is not solved.** If the winner has already closed and left its position with someone who cannot pay, the fund keeps a debt, and
nothing is clawed back. In 20,000 random blocks among six accounts, with each market gapping 90% down or ten times up every sixth
block (`go test ./internal/core/ledger -run Storms -storms 400 -v`), the fund was in debt after 664. Money was conserved in all of them.

**A grace of five blocks.** Waiting on the book for ever leaves the risk with the fund, and deleveraging at once closes winners when
quotes are a block away. The cost: by a rough count, `price-jump.toml` has far more size to close than five blocks of 4,096 fills can
take, so much of it will be deleveraged although bids remain. `liquidation_grace_blocks` in genesis moves that balance.

**The band is 10%.** It began at 5%. After a 5% fall, every bid near the old price would be outside that band, and would be evicted
rather than filled. The margin rule, not the band, is what keeps an off-market trade from reaching the fund.

## 11,000 of 20,000 accounts due at once

`GOMAXPROCS=4 go test ./internal/core/ledger -run none -bench Crash -benchtime 2x`, on a shared 32-core Xeon at a load average of about 100.
Each block also has 2,400 trades. The times are the worst block's, for the ledger alone: a list of signed bids stands in for the book.

| Fall | Book | Blocks until none is due | Make | Check |
|---|---|---|---|---|
| 5% | 6,000 fresh bids a block | 6 | 88 ms | 94 ms |
| 5% | empty | 7 | 120 ms | 131 ms |
| 50% | 6,000 fresh bids a block | 2 | 133 ms | 158 ms |
| 50% | empty | 2 | 118 ms | 109 ms |

## Do the tests bite?

Eleven bugs were planted by hand, one at a time. Five survived: the account-wide floor of zero, the funding carry, the reset of the
grace, the rebate in a liquidation, and a short's maintenance margin in the scan. Each now has a script that catches it.
