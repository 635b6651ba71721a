# Takers at the cap, and liquidations in cancel-only blocks

**Decision.** A taker that finds its block full is dropped, and is not carried into the next. Liquidations wait while blocks are cancel-only.
Both rules were in place already, chosen by argument. This is the measurement of the other choices.

Commit 1c12706 has both alternatives, and 9bcf826 removes them. On the first, run
`go test ./internal/match -v -run 'TakersAtTheCap|LiquidationsWhileCancelOnly' -experiment 4101`. The tables give the range over seeds 4101 to 4103.

The experiments play the lab's traffic through the real matcher and ledger, with 300,000 orders resting and 65% of positions long. They count events, so they do not depend
on the machine. They have no network, and their traders do not react: nobody resends a dropped order, or tops up an account.

## Takers at the cap

A block has room for 12,288 trades. The falls of `crash-day.toml` bring about 19,000 a second, so the cap binds once a block covers more than 0.65 s.

The alternative keeps a taker that has not traded in the book, where it can be cancelled. In the next block it comes behind the cancels and ahead of the new placements,
and is dropped if that block is full too. Each run is 20 s of the falls' traffic, in blocks of 0.5 s and long ones of 1 s.

| | One block in four is long: drop | carry | Every block is long: drop | carry |
|---|---|---|---|---|
| Fills | 325,000 to 327,000 | 376,000 to 378,000 | 245,760 | 245,760 |
| Fills that came a block late | 0 | 23% | 0 | 93% |
| Takers dropped with `block_full` | 17,100 to 17,600 | 13 to 16 | 43,500 to 44,800 | 37,100 to 38,000 |
| Takers' mean price, against the index | 1.5 bp | 1.8 bp | 1.5 bp | 2.1 bp |
| From signing to the cut that fills, p50 | 0.35 s | 0.46 s | 0.67 s | 1.62 s |
| The same, p99 | 0.98 s | 0.97 s | 0.99 s | 1.99 s |

**Each wins one case.** I had expected carrying to gain little. After a single long block it saves nearly every taker, and makes 15% more fills.
But when the cap binds in every block it is only a queue. It adds no fill, nearly every fill comes a block later, and the prices are worse,
because carried takers meet the book after its cancels and before its new quotes.

Dropping stays, for three reasons.

- Carrying does harm in a lasting overload, which is when latency matters most. Its p99 there is 2 s before any time for the network or the vote.
- A trader can have the gain without the rule. `block_full` is final and says that nothing more will fill, so the order can be sent again, at a price chosen then.
  That costs a signature, and one or two blocks more than carrying would.
- An immediate order would no longer end in its own block. Every client, and the Hyperliquid API, would need a state for that.

If crash days turn out to have mostly short blocks with a few long ones, a higher cap would give the same gain with none of the costs. It would need cheaper fills.

## Liquidations in cancel-only blocks

Every index falls steadily through a spell of cancel-only blocks, one a second. Meanwhile placements are refused, and cancels come 3 s late. Twenty ordinary blocks follow.
A fill is *stale* if its maker had already signed the cancel. Its cost is what the maker's price loses against the index.

| The spell | Liquidations | Stale fills | Their cost to makers | Deleveraging fills | Haircuts |
|---|---|---|---|---|---|
| 5 s, falling 1% a second | wait | 0 | 0 | 8,500 to 10,100 | 0 |
| | go on | 4,800 to 7,500 | $153,000 to $238,000 | 8,400 to 10,000 | 0 |
| 18 s, 0.25% a second | wait | 0 | 0 | 6,400 to 7,300 | 0 |
| | go on | 4,100 | $77,000 to $81,000 | 5,900 to 6,600 | 0 |
| 18 s, 0.5% a second | wait | 0 | 0 | 19,800 to 20,700 | $1.39 to $1.88 million |
| | go on | 8,400 to 8,500 | $219,000 to $225,000 | 18,000 to 19,200 | $1.06 to $1.56 million |

Going on makes 11 to 23% of liquidation fills stale, which is what a cancel-only block exists to prevent. It spares 1 to 9% of the deleveraging.
My guess at why it spares so little is that the quotes are being cancelled and none are being added. Only in the longest and steepest fall does it save winners more
than it costs makers: about $320,000 of haircuts, for $220,000. Makers were promised that their cancels count, so liquidations wait.

**Noticed, and not changed.** A pool's grace of five blocks runs during a spell too. So after a long one, a due pool gets a single block in which to be sold into the book
before it is deleveraged. Stopping that clock was not tried.
