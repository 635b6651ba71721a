# A second review of the rules of money

The rules that [closed the first review's findings](../measurements/attack-gains.md) were written side by side, in several parts. This review read them afresh
as a thief with many accounts and one lying validator, and looked hardest where two parts meet. Only a failing test counted as a finding.
The tests are in `internal/core/match/attacks_test.go` and in the ledger's scripts.

## What was found and fixed

| Attack | Before | Now |
|---|---|---|
| A holder passes a spike's profit to a friend | +$3,995, from the opposite holder | The trades are refused |
| A validator holds the replacement of a stop for 30 s, and then carries it | The stop is cancelled, and the new one is too old to place or to have an outcome | The old stop stays |
| A validator carries only the cancel of an order that replaces a stop and has no trigger itself | The stop is gone, and the order is later dropped with `order_closed` | The replacement is not split |
| A validator carries only the cancel of a modification that a `noop` has voided | The order is cancelled | It stays |
| A bid for one lot meets the stop of a position under $40, whose pool is under its initial margin | The stop is dropped, since a fee on a fill that frees no margin worsens the ratio | It closes the position |
| Wash trades fill each block, and so shield a bid 4% over the index | The sample is the highest, 4%. Kept up for an hour, that pays 0.5% of every position, for about $6 a block | The sample is 0 |
| 500 bids of $20 in each of 40 markets, each from its own large EIP-712 request | Every block takes 154 ms to measure the premium, with no further message | 11 ms: the measure decodes no request |

The last is `go test ./internal/core/match -run '^$' -bench IdleBlockOver`. Its bids need $100,000 of equity, and must be the best in their markets.

## The spike's profit

A long with $1,000 holds 10 contracts, and the index goes from 1,000 to 1,500 and back. Meanwhile she loses $5,000 to a friend in another market.

| Option | Verdict |
|---|---|
| A fill's loss and any payment must be covered by money that is not open profit | Unsound. She realises the profit by selling to the friend, who puts up $750 and goes bankrupt in her place. It would also stop honest winners from paying a spread |
| Keep the index from before a leap of one block as an anchor | A pump of a spot market takes several blocks, and no one of them need be a leap |
| Take the recent low and high from the peaks that triggers use | They are merged by price over all history. In a coin that has fallen for months, the error would look like a leap |
| **Add to initial margin what a lot would lose on the way back to the low or high of the last two periods** | Chosen. It covers the holder and the friend alike, and costs four prices a market |

Only the chosen one was built; the others were weighed on paper. Every test of margin reads initial margin, so withdrawals,
isolated draws, resting orders and the largest order all follow. One path did not: a reducing fill needed only to keep the ratio of equity to maintenance margin, and
the spike's profit made that ratio generous. So such a fill may now also not take the pool further from its initial margin.

The rule is idle until an index has moved by 20% within 5 to 10 minutes. The largest jump in any committed workload is 11%, after one of 4%. With
`BenchmarkFollow/300k` run side by side on a busy machine, a block took 158 and 161 ms before, and 157 and 160 ms after. Run one after the other, the new
code had at first seemed 10% slower; its profile shows the added work at about 0.1%.

## What still pays

The first three are recorded at the end of `internal/core/ledger/testdata/attacks`. The fourth ends `audit-index-spike`.

- **A spike of 20% or less.** $1,610 became $2,998.80. A lower threshold would raise honest traders' margins in every sharp market.
- **A stale market whose true price has moved.** A holder may not pay money out, but can lose it to a friend in another market, down to its initial
  margin. A pair kept $3,598.40 where the true price left it $2,000. Refusing such a pool's other trades would stop every market maker whenever one small coin is stale.
- **A gift of one micro** spoils a withdrawal of everything. All but $10 can leave.
- **An index that stays wrong** for longer than the two periods is believed.

## What held

These were examined by reading, and gave no idea for a test that would fail:

- Bankruptcy: the shortcut that skips the search for bankrupt pools, after stale, cancel-only and settling blocks; advances to isolated pools; funding as part of the move.
- The cap on open interest cannot refuse a stop or a liquidation, since a taker that reduces never raises open interest.
- Deposits and withdrawals in turn cannot use up the hourly limit with less money than the limit.
- Replaying rich accounts' old actions dilutes the shares of a block's room for one round only.
- A voter takes the same steps as the matcher after a fill-or-kill is rolled back, and for a trigger that fills over several blocks.
- Replayed cancels reach only lower IDs. Closing a position finds its exits by an index, and not by going through the account's orders.

With the fixes, `go test ./lab/sim/thief -blocks 100000` passes, and the ledger agrees with its model over 30,000 blocks.

## Suspected, and not tested

- An account with 200,000 orders can have all of them tested for margin in each block with one message, while it is near its margin.
- A block marks at most 32,768 API wallets as used. With that many unused ones, a thief could keep a victim's wallet unmarked for a block, and then end it with a gift.
