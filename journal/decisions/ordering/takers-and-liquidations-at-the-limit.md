# Takers at the cap, and liquidations in cancel-only blocks

Status: current.

**Decision.** A taker that finds its block full is dropped, and is not carried into the next. Liquidations wait while blocks are cancel-only.
Both rules were in place already, chosen by argument. The cap itself is [now nearly four times as high](#a-higher-cap). This is the measurement of the other choices.

Commit 1c12706 has both alternatives, and 9bcf826 removes them. On the first, run
`go test ./internal/core/match -v -run 'TakersAtTheCap|LiquidationsWhileCancelOnly' -experiment 4101`. The tables give the range over seeds 4101 to 4103.

The experiments play the lab's traffic through the real matcher and ledger, with 300,000 orders resting and 65% of positions long. They count events, so they do not depend
on the machine. They have no network, and their traders do not react: nobody resends a dropped order, or tops up an account.

## Takers at the cap

A block had room for 12,288 trades. The falls of `crash-day.toml` bring about 19,000 a second, so the cap binds once a block covers more than 0.65 s.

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

## A higher cap

Then `crash-day.toml` ran on 60 validators (9beefca). Its first fall dropped 13,745 takers with `block_full`. In the second, blocks were 1.1 s apart, so every one was full,
and 75,863 were dropped. That is the case in which carrying does not help, so the cap had to rise.

The cap came from the size of a block, which assumed that every order has the largest encoding, 418 bytes. An ordinary fill adds about 210 bytes in all.

| Option | Verdict |
|---|---|
| Larger blocks | A block's size is in the bounds on what each lying peer can make a validator hold. |
| A bound on the number of orders | It still assumes the largest, and gives about 19,000 fills. |
| A bound on the orders' bytes | Chosen (93fd100). Trades get 9 MiB of orders and a count of 49,152, and a block's 32 MiB are unchanged. |

Large orders must not be a new way to crowd out stops. So the ledger's room for trades is the number that are *sure* to fit, and triggers keep a quarter of that.
`TestWashTradesOfLargeOrdersLeaveRoomForAStop` fills a block's bytes to check it. Liquidations now always have their 4,096 fills, where a full block left them 2,048.

A throwaway test replayed the two falls through the matcher: 40 blocks of one second, on 3 million resting orders.

| | Takers dropped with `block_full` |
|---|---|
| Before | 83,002 |
| With the higher cap | 1,567 |
| And with 131,072 stranded orders dropped in a block, not 32,768 (38689d5) | 0 |

The 1,567 had met sides that were still being cleared after the gap of 11%. The block of that gap took about 500 ms with either bound, on a busy machine, and others 200 to 330.
The second fall's match had looked twice as slow as the first's on the real validators. In the replay its blocks cost the same, so I put that down to their being 2.5 times as long.

**The price.** The worst block is now three to four times the work for a voter, and trades with oneself can hold about three times as many records: by arithmetic,
500 MB at the 46 bytes that one now takes. The room for EIP-712 requests did not rise, so a crash day of wallets still meets the old bound.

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
