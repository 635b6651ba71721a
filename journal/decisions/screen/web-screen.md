# A trading screen that stays responsive, and checks its fills

Status: current.

At scale 0.05 of the peak, the network has 6,000 outcomes a second, and the busiest market about a quarter of them. The screen must
take keys promptly under that, and may call a fill final only when it has verified it.

## How it was measured

`make build && cd web && npm run measure` runs `workloads/peak.toml` on 4 validators at scale 0.05. It opens the busiest market in
headless Chromium 148 at 1440 × 900, with no GPU, and with the key of the account that has most orders there (40 positions, over 100
open orders). One order is left resting, so that account's outcomes stream in and each block's commit is verified. A key is pressed
in the size field every 150 ms, and each press works out the margin again. A stint is 50 s, with one of two tables open.

The machine has 32 cores and was shared: its load average was 16 to 47. Each row is one stint of one run. Times are p50 / p99 / max
in ms. Input delay is from the key to its handler, and "to frame" to the end of the next frame. The heap is after a collection.

## Polls or streams

The client offers a live book and a stream of proved fills, and those were the obvious choice. The other is to ask for just what is
on the screen: 200 levels every 400 ms, and the last 40 trades every second. Both were built; the streams are in 8d4a767.

| | Table | Long tasks | Input delay | To frame | Main thread | kB/s | Heap, MB |
|---|---|---|---|---|---|---|---|
| **polls** | open orders | 0 | 1 / 9 / 15 | 15 / 30 / 33 | 22% | 48 | 8.6 |
| | fills | 0 | 1 / 13 / 22 | 15 / 33 / 40 | 34% | 83 | 8.8 |
| streams | open orders | 0 | 1 / 11 / 15 | 15 / 35 / 66 | 27% | 69 | 9.9 |
| | fills | 0 | 1 / 13 / 22 | 15 / 37 / 45 | 39% | 104 | 10.7 |

With the processor slowed four times, as a stand-in for a cheap phone:

| | Table | Long tasks (longest) | Input delay | To frame | Main thread | Heap, MB |
|---|---|---|---|---|---|---|
| **polls** | open orders | 119 (116) | 5 / 72 / 76 | 81 / 187 / 312 | 87% | 9.3 |
| | fills | 99 (254) | 16 / 111 / 258 | 101 / 424 / 523 | 95% | 9.2 |
| streams | open orders | 157 (243) | 41 / 96 / 106 | 176 / 645 / 818 | 98% | 11.0 |
| | fills | 135 (205) | 26 / 78 / 83 | 164 / 605 / 629 | 98% | 11.1 |

At full speed a trader could not tell them apart, so the numbers only lean towards polls. Two other things decided it. A stream's cost
grows with the traffic, which at the full peak is twenty times this, and a poll's does not (the full peak was not measured). And a
browser has six HTTP/1.1 connections to a host, across all its tabs; three streams a tab would leave a second tab none for an order.
The price is that the book is up to 400 ms older, the list of trades is unproved, and each screen costs its validator ten queries a second.

**The miss:** slowed four times, the page is saturated and a key takes 80 to 100 ms to show, sometimes half a second. On this
account the newest fills then sit at "Verifying…", since they come faster than their proofs are checked. No real phone was tried.

The heap grew by 0.6 MB over the 200 s, and the count of nodes was the same each time a table came back. Nothing longer was run.

## Where the time goes

We guessed signatures and React. In a profile, script was a sixth of the main thread's time, layout a tenth, and the rest the browser's
own work, such as painting and fetching. `contain: strict` on each panel took the time for 8 s of typing from 1.32 and 1.21 s to
1.08 and 1.14 s, and was kept; in the full measurement the gain is one point, which is noise. A layer for each panel (1.05 and 1.10 s) was not.

## Proving a row

History gives an account's fills with no proofs. `ListFills` proves them, but by scanning blocks from a cursor, and `GetBlock` sends all
of a block's. So the API gained `GetFill`, and each row asks for its own proof. A true proof of *some* fill must not bless a false row, so
the row is compared with what the proof decodes to. `web/test/forgery.spec.ts` tells seven lies about a fill through a proxy.

None of it helps if the page's own code is forged, and the validator serves that too. A page served from elsewhere would only move the
trust, so [the guide](../../../docs/trading/screen.md#what-you-must-trust) says this plainly, and the page pins the genesis.

## What the browser tests found on two cores

- The list of validators first came from a second request, and could name one that the page's content security policy, sent a
  moment before, did not. Both now come in one answer, and a devnet is not ready until every validator knows where the others are.
- The devnet's makers cancelled a whole ladder and placed a new one in one envelope. A block runs cancels first, so an order that came
  just before met an empty book: a buy limited at $70,000 rested, and filled at that price, with the market at $65,000. They now move
  half a ladder at a time.

## The form's arithmetic

A call to ask the validator for a preview would have kept the rules in one place, at the cost of a round trip for each key and a
query that any stranger could repeat. Instead `web/src/trade/margin.ts` restates them in bigints. It searches for the liquidation price
as the ledger does, since the closed form ignores the rounding of each lot's margin. A test makes 3,000 random fills in the real ledger, of
which about a third are refused, and requires the same verdict, fee, margin and liquidation price.

## Beside other exchanges' screens

These are the features of the project's own review of the screen, which then had the first six. The dYdX column was read from that screen's source of July 2026.
The Hyperliquid column is from its documentation for order types, and otherwise from memory.

| Feature | Halyard | dYdX | Hyperliquid |
|---|---|---|---|
| Market and limit orders; post-only, IOC, reduce-only | yes | yes | yes |
| Cross and isolated margin; leverage | yes | yes | yes |
| Preview of fee, margin and liquidation price | yes | yes | yes |
| Grouped book, trades, candles | yes | yes | yes |
| Positions, orders, fills, history, funding | yes | yes | yes |
| Cancel all; close at market | yes | yes | yes |
| Stop and take-profit orders | yes | yes | yes |
| Exits on an entry or a position | yes | yes | yes |
| Connect a wallet, or make an account outside a devnet | yes, a wallet in the browser | yes | yes |
| Deposit, withdraw, transfer | **partly**: outside a devnet, you pay a custodian and hand in the receipt yourself | yes | yes |
| Size in dollars | yes | yes | yes |
| Partial or limit close from the position's row | yes | yes | yes |
| Add or remove isolated margin | yes | yes | yes |
| Open orders and fills on the chart | yes, but they cannot be dragged | yes | yes |
| Indicators and drawing tools | **partly**: four indicators with fixed periods, and two kinds of line | yes | yes |
| Scale or TWAP orders | both | scale | both |
| Portfolio and profit over time | yes | yes | yes |
| Depth or funding charts | both | yes | partly |
| Manage API keys | yes | yes | yes |
| A layout designed for phones | yes | yes | yes |
| Each fill proved in the browser | yes | no | no |
| Validators' health, and failover among them | yes | no | no |

So Halyard has 18 of the 20 that they have, and two in part.
