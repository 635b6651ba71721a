# Answering Hyperliquid's clients truthfully

Status: current.

On Hyperliquid an order is in a block, so its reply is final and bots are written to believe it. Here admission promises nothing.
The API had to say only what a block has said, through clients that know two kinds of reply, for 5,000 requests a second and
2,000 sockets on four cores.

## What to say when nothing is known

I read how the clients classify a reply. To ccxt, `{"status": "err"}` is a final refusal whatever the HTTP status, and a bot that
is refused signs the order again. With any other `status`, ccxt falls back on HTTP: 504 is its `RequestTimeout`, which its users
already treat as "may have happened". So an unknown outcome is a 504. On a socket the opposite holds: nktkas takes every status but
`err` for a success, and ccxt resolves a post of type `error`. There it is `err`, with a code.

Checked with ccxt 4.5.92 on a devnet with two of four validators paused: `createOrder` threw `RequestTimeout` after 8 s, the
socket was closed after 10 s, and later calls threw `ExchangeNotAvailable`. Once they resumed, that order was open. "Failed" would have been false.

## Replays

The book passes over a used ID in silence, so a copy sent to a second validator looks like a slow request. Options, of which only
the last was built:

- **Repeat the first answer.** It needs a cache that only the first validator has, and "resting" may be long out of date.
- **Look every request up in the history first.** That reads the account's orders under the book's lock, 5,000 times a second, for a rare case.
- **Look up only the suspects**: those refused by the gate, or with no outcome after 1.5 s. At most 50 a second, since when blocks
  are slow everything is suspect. Beyond that the answer is "unknown", which is never false.

A copy can also meet a *later* outcome of its order, and two orders signed in one millisecond can share an ID. So an outcome
counts as a request's own only if its terms are the request's, and all that it has filled was filled in that block.

**I got that wrong at first**, by requiring the block's fills to *equal* the outcome's. An order that rests and is partly taken
in the same block has an outcome of 0 filled, and was told "duplicate nonce". The load run showed it. A test had that very case, and
passed, because its wildcard also matched a field that was absent. Both were fixed in 12982a6. Another test found that the
early acknowledgement could judge an order by a book that it had already traded against.

## The cost

One loop reads each block's outcomes for all waiting requests, and another encodes each topic once. Both sleep when there is
no one to serve. Book reads and market replies are kept until the next block.

A four-validator devnet on loopback, 250 ms blocks, `GOMAXPROCS=4`, all load on one validator, which was confined to four cores. The
32-core machine was shared (load average 25 to 33), those four cores too. 2,000 accounts each had a socket with six subscriptions
(`l2Book`, `bbo`, `trades`, `orderUpdates`, `userFills`, `clearinghouseState`). Requests were single orders and cancels, 5% of them takers, open loop,
timed from when they were due until the committed answer. The generator was a throwaway in Go, not ccxt. One run each, of 8 to 20 s.

| Requests a second | Validator's cores | Messages out a second | p50 | p99 |
|---|---|---|---|---|
| 0 | 0.16 | 5,000 | | |
| 5,000 by HTTP | 1.57 | 24,400 | 209 ms | 367 ms |
| 5,000 by socket | 1.48 | 29,200 | 197 ms | 339 ms |
| 10,000 by socket | 2.36 | 39,600 | 253 ms | 466 ms |

The target for p99 was 800 ms. No socket was lost and no request shed. In a profile at 5,000 by HTTP, recovering signatures took 20% of
the validator's CPU, parsing 8%, writing to sockets 11% and the feed's loop 6%. Offered 25,000 a second by socket (with `GOMAXPROCS=16`
on the same four cores), it answered 17,000, at a p99 of 5.3 s: sockets are read more slowly, and nothing is refused.

## One write for a block

The WebSocket library flushes every message. A `cork` under it gathers what one block brings a socket into one write.

| | Each message written | Gathered |
|---|---|---|
| `BenchmarkFeed`, `-cpu 4`, three runs: a block of 4 messages to 2,000 sockets, clients included | 45.8 to 47.6 ms | **38.3 to 39.3 ms** |
| The validator's cores at 5,000 requests a second, four runs, `GOMAXPROCS=16` | 1.60 to 1.86 | 1.52 to 1.61 |

I expected more, from a quarter of the system calls. The second row is within the machine's noise in one pair of runs. It stays, since it is also
where each write gets its deadline. The first column is `cork.write` without its buffered branch.

## Gaps

These clients have no cursors, so a skipped fill would go unseen. A socket that cannot be given a block is closed instead, which
they all handle. A snapshot takes its place in the socket's queue at the moment of subscribing and is composed later, up to that
height: so the history is not read under the feed's lock, and no fill comes twice.
