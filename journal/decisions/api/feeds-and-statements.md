# A book order by order, statements, and what stock clients take for granted

Status: current.

## The feed

A maker could not see its place in a queue. A feed of orders had to have a snapshot and no gaps, cost nothing with no subscriber, and hold up no match.

| Option | Why not, or why |
|---|---|
| Derive it from outcomes and fills | Outcomes are sorted by account, so they lose the order of arrival. A cut, a hidden exit and an order that is dead but not yet swept have no outcome |
| Keep each block's changes in the archive, as for depth | A stream could then resume anywhere. But every node would pay for every block, with or without subscribers |
| Take the snapshot from a checkpoint | Taking one undoes the block that is being tried, and it lists all markets by account |
| List a market under the book's lock | At the 0.9 µs an order that a piece takes, 170,000 orders would stop matching for 150 ms |
| **A mirror of each followed market** | Chosen. It is listed in pieces of 512 while blocks commit, and the blocks' changes, which give whole sizes, then make it exact |

Only the last was built. The ladders' undo journals already name every changed order, so matching has no hook: the replica reads them just before it commits.

At the peak, on 8 cores of a busy machine (`BenchmarkOrderFeed`, two runs), a block took 34 to 35 ms to match and commit. Listing its changes in all 40 markets took 3.0 ms, and one piece 0.41 to 0.46 ms.
Both hold the book's lock. **So a match never waits for a subscriber, but it can wait that long because there is one.** To be free of that, the records of removed orders and their accounts would have to outlive the commit.
I guessed that the busiest market set the 3 ms, and split the work by ladder instead of by market. That gave 3.1 to 3.4 ms beside matches of 37 to 41, so it was dropped.

Under load, four validators played `price-jump.toml` at a fifth of the peak, with 600,000 orders resting. A client followed all 40 markets at one validator for 125 s, through the jump: 2.57 million changes, with no stream broken.
Its copies equalled another validator's snapshots in all 476 comparisons. The largest had 169,000 orders and took 1.4 s. As `l4Book` it was 52 MB, and took 1.1 s.
A first run compared two relays of the same validator, and so showed little.

One mistake was caught before release: `l4Book` took every order that enters the depth for the last at its price. An exit that was hidden behind its sibling keeps its old place, and now has `insertBefore`.

## Statements

The ledger settles funding only when a position trades, and history lists it when it accrues. Moves of isolated margin are not listed at all. So history cannot add up to the cross balance. It does add up to equity less open profit, which is a statement's balance.

No node keeps past balances, so the opening one is worked back from the present, and the entries wait in a temporary file until it is known. Only a statement from the beginning is checked against anything.
While a large exchange is still listing a payment's holders, equity is ahead of history, so `GetAccount` says so and the export waits. 100,000 fills took 1.2 s on a busy machine.

## Hyperliquid's clients

The sources were `@nktkas/hyperliquid` 0.33.3, ccxt 4.5.92, the types of that venue's Rust SDK and order book server, and excerpts of reports in the trackers of ccxt, Hummingbot, NautilusTrader and passivbot.
The venue's own documents were at hand only as the clients quote them. [They were compared later](hyperliquid-documents.md). Nothing was run against it.

| Found | Done |
|---|---|
| A TWAP's state now has `stopPx` and `trigger`, which the types require | Added, as nulls |
| The Rust SDK reads a status as an enum with one key, so by its source Halyard's `code` beside an `error` fails the whole answer | `/strict`, since programs may rely on `code`. That SDK was not run |
| passivbot's authors report that quiet minutes have flat candles there, and retry a missing one | Flat candles between traded ones |
| `cancelAllOrdersAfter(0)` signs the nonce as its time | It disarms, from protocol 2 on |
| One order under $1 refused a whole `batchModify`, and left the old quotes | It fails alone |
| A rate of six decimals was 25% off the payment | Twelve decimals |
| Two wallets' batches in one millisecond can share IDs | Left at first, since a millisecond has only 1,000 IDs. Then [slots](../ledger/wallet-slots.md) |
| `@nktkas/hyperliquid` sends one request a block | 0.33.3 still holds a lock for each wallet. [Two ways round it](hyperliquid-documents.md#one-request-a-block) |

## Two tests that failed once on an overloaded machine

- **A swallowed order.** The failure's log was not kept, so this cause is from the code. A client sent an order again only on seeing a block that was cut 2 s after its receipt, and gave it up at 5 s. If blocks came late, only the liar ever had it.
  Both clients now offer it once more a second before it goes stale, if any block has left it out. In a halt they still do not.
- **A 503 on the screen.** A node says `catching_up` when it or its history stalls for 2 s, rightly. But the portfolio was the page's only call with no failover, and now has one.
  Chromium logs a 503 whatever the page does, so the wallet's test no longer counts that line, and another test forces the 503.

## The example desk's flaky end

Its test failed once: after the interrupt, the desk waited 10 s for outcomes that never came. We first suspected the new rule by which clients leave a slow validator.
The cause was an interrupt during `Send`, which withdraws the orders and leaves their tickets open. With 190 ms of sleep put before that call, one of two runs failed alike. The desk now finishes sending its round, and two such runs passed.
