# Only orders that could fill

Status: current.

**Decision.** The book keeps only orders that their account could fill together on one side of a market. Every block samples the premium, from orders that rested
through the whole block before, by trying them on the ledger.

## The problem

A $10 account showed a bid for $4 billion, and set the funding rate to its limit, which paid a partner $50,000 an hour. An order with a trigger was never tested for
margin, a reduce-only order rested at any size, and the premium was sampled at one known moment a minute. Closing those three would have left the rest of the class:

- Each order was tested alone, so $10,000 could rest 2,000 orders of $200,000 each.
- An account could rest orders and then withdraw, or revoke the key that signed them.
- A cancel beats every fill of its block, so an order placed last in one block and cancelled in the next is never at risk, whatever its margin.

## Depth

| Option | Trouble |
|---|---|
| Filter when depth is asked for | The committed order of the book is not at hand while blocks are speculative, and the stream of changes would stay false. |
| Rest an unbacked order, but hide it | That is a free iceberg order. |
| Reserve margin for all orders, as Hyperliquid does | A maker in 40 markets would need 80 times the margin for one side, and voters know no resting orders. |
| Test each side of each market as a whole | Chosen. It is what one taker can sweep, and the book needs only a sum for each account and side. |

My first version tested at the index, and left an expired order until the next block. I took both for harmless. The seeded search in `lab/sim/thief`, which takes the shown depth in a trial
block, failed on both. Now the test counts each order's price and fee, and an order ends with its last block. The search passes 100,000 blocks while allowing
only [the stated exceptions](../../../docs/trading/orders.md#what-may-rest).

A reduce-only order is cut to the position rather than dropped, because a take-profit is larger than its position whenever part has been closed by hand. It is cut in place, so it keeps its turn.

## The order of the fills

The test first filled a side's orders all at once. `lab/sim/thief` then found two games in 1,600 where that showed an order which could not fill. A long with no
spare margin offered lots at 5% under the index, and dearer lots behind them. Together they freed more margin than they cost. But a taker meets the
cheap offer first, and the ledger tests each fill alone.

| Cure | Verdict |
|---|---|
| Never count freed margin | A trader with no spare margin could not rest an order to close, since even its fee is a cost. That is when it most needs one. |
| A formula for the margin that each lot surely frees | Tiers, `min_margin`, isolated pools and the three ways to pass the margin rule each need a case. It would be a second margin rule. |
| Try the orders in a taker's order, with the ledger's own test of a fill | Chosen. It cannot disagree with the ledger, and it replaces the old pass from the lowest ID up. |

The walk is needed only where a quick test leaves doubt. That test now refuses to count freed margin, so it holds for the orders in any order.
The model takes no such shortcut and walks every side, so the random tests check that the quick test is sound.

Working out whether a cancel could spoil a side that had passed showed a second case, which the search had not found. Two offers close a position between them.
If the first is cancelled, the second leaves a remainder that is held to `min_margin`, and can fail at any size. So a side that reduces a position is also tested when one
of its orders ends, unless the account could back it at any price. Both cases are in [a script](../../../internal/core/match/testdata/rules/backing).

## Funding

A sample at a secret moment would take its secret from the block, which the proposer can choose. Sampling every block needs none. It is cheap because a side can only give a premium if its best
price is through the index, which is one comparison. The price of ignoring young orders is that makers who requote in every block do not move the rate, which leans it toward 0.

The trial first tested only the maker's side of each fill. So a bid far below the band, which may rest but which no taker may reach, could make up the last lots of
an impact size. `lab/sim/thief` found that with seed 3530258: 280 real lots, and 2 at 70% under the index. Such an order no longer counts.

A bound on the orders tried would let 1,024 orders of $1 hide the real ones, so orders under 1/512 of the impact size are passed over untried. Hiding a premium now takes 16,384 real orders through the index.

## What it costs

`go test ./internal/core/match -run none -bench Follow/300k -cpu 1 -benchtime 30x`: one second of the peak on one core. Three runs of each, side by side, on a machine with a load of about 36 on 32 cores, so they are rough.

| | Median block, ms | Bytes for each resting order |
|---|---|---|
| Before (961dcce) | 244, 248, 272 | 767 |
| After | 268, 284, 303 | 875 |

That is about 15% slower, and includes exits and the new rules of risk. In a profile the work described here is about 10% of matching: 2.4% for the tests at the end of a block, 1.4% for the premium, 1.7% for
expiring in the last block, and the rest for the cache misses of the sums and of each account's position. Reading ahead for those moved the cost and saved little. The memory is for each account and not each order: about 33 MB for 20,000.

With three million orders only the crash was measured (`-bench 'Crash/fall=5%/rate=120000' -cpu 3 -benchtime 1x`), twice on the same busy machine. Its worst block took 348 and 367 ms to match before, and
466 and 825 ms after, again with the new rules of risk. Accounts that are being liquidated can no longer back their quotes, and dropping those is part of the difference.
