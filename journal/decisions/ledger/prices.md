# Where a validator's prices come from

Status: current.

## The problem

The index is the median of the validators' reports, which is sound against liars. But validators use the same few venues, so they err
together, and the feed that each ran was weak. A review showed it in a unit test: with sources at 1,000, 1,000 and 3,000, a validator
reported 2,000 once one honest source had been quiet for 10 s, and 3,000 once both had. Reading the code showed three more faults:

- It took the last trade, which one small order can set, and which may be hours old.
- It dated a price when it arrived, so a venue that repeated a frozen price never aged.
- It took USDT to be a dollar. Two of the three default sources were in USDT, so a depeg would have moved every index.

## The choice

[The operator's guide](../../../docs/operating/install.md#price-sources) has the rules. They all prefer no price to a doubtful one. A stale market takes only
fills that reduce risk and recovers by itself, while a wrong index liquidates people for good.

| Question | Options | Choice |
|---|---|---|
| What is agreement? | Three fresh sources and their median; or three near the median | Near the median, and a majority. With only the first rule, a quiet honest source leaves one liar to pick between the other two, and two camps of three give a price that nobody quotes |
| How many sources by default? | Three, as before; or more | Six. When three must agree, three sources make each one a single point of failure |
| Which venues? | Any with a bid and an ask | Only those whose tickers each have a time. Bybit's and KuCoin's lists date only the reply, so a frozen ticker would look fresh. Binance's list of prices has neither quotes nor times, so its preset moved to the stream |
| No price for USDT? | Assume a dollar; keep the last; drop the sources | Drop them. That price is most likely to be missing when it matters. Four presets are in dollars, so three can remain |
| Times in the future? | Treat them as now; or refuse them | Refuse them beyond 10 s. Otherwise a frozen quote with a wrong date would live for ever |
| Reloading? | A signal; an admin call; or reading the file | Reading the file every 5 s. SIGHUP already stops a validator, and the file stays the one truth. The whole file must be valid, so half of one changes nothing |
| A ready-made sidecar? | Connect, which dYdX uses | Not adopted: its README declares its end of life |

A ticker with an empty side replaces the quote before it, so a delisting takes effect at once and not 10 s later. Settings that could never give a
price stop the start: too few sources, one listed twice, or too few for USDT. The old default of Binance, Kraken and OKX is one of those.

## How soon a move is reported

A validator reported every 500 ms, whatever its sources did, so the index trailed by that much even with blocks of 50 ms.

| Option | Verdict |
|---|---|
| Report every block | Every validator checks each report, and a block carries sixty of them. With blocks of 50 ms that is ten times the cost, in calm too |
| Report every change | With 400 markets that is the same |
| **Report a move of 0.05% at once, at most once a block** | Taken. A smaller move would not pay the fees of trading against it, and still waits for the interval |

Streams are looked at four times a block. Polled sources are as slow as before. These are 25 moves of 0.2%, pushed by one local stream to four validators on loopback and busy cores, until `GetMarkets` showed each:

| Block | a55afadd: median, worst, ms | Now |
|---|---|---|
| 50 ms | 370, 554 | 66, 95 |
| 250 ms | 513, 821 | 142, 298 |

So each came within two blocks. It was not measured with distance, nor was the cost of the extra reports when many markets move at once. The lab's sources are polled.

## What is known, and what is not

`go test ./internal/orders/feed` runs a local server for each of the six formats, and takes them through a delisting, a fall of USDT to 80 cents, a
blocked region and four frozen venues. `TestRunningValidatorsFollowTheirEditedPriceSources` changes the sources of four running processes.

- **No preset has been run against its venue.** The servers were written from the same published examples as the presets, so they share any
  misreading. Older examples of Kraken's ticker have no `timestamp`. If it sends none, `halyard prices check` shows it as `old`.
- **The limits of 1%, 2% and 10 s are guesses,** not measurements. In a crash, spreads widen and venues part, so markets may go stale just when
  liquidations are due. Small coins may lack three fresh quotes in a quiet hour. An operator can widen the first two limits while running.
- A venue that puts new times on a frozen price is caught only when the others have moved 2% away.
- Three venues that are pushed together still set the index. The [cap on open interest](../../../docs/trading/margin.md#what-a-bad-price-can-cost) bounds that.
