# A crowd of Hyperliquid's bots

**The question.** Does one 4-core validator hold 2,000 sockets and 5,000 signed requests a second, while a ccxt order is answered
within 800 ms at p99? And does the API tell the truth to the real clients? [compat/README.md](../../../compat/README.md) has the method.

## Figures

All by `compat/bench/run.sh`: four validators on loopback, each pinned to four cores of a 32-core machine, with the load on the other
16. **The machine was shared, and other work ran on the same cores**; its load average is given. There was no network delay, which a
real network adds to every answer. Times are in ms, from when a request was due, so they include the load's own lateness.

| Requests a second | For | Load average | ccxt p50 | ccxt p99 | Crowd p99 | Late, p99 | Faults |
|---|---|---|---|---|---|---|---|
| 5,000 | 60 s | 10 to 14 | 201 | **339** | 346 | 14 | 0 |
| 5,000 | 60 s | 10 to 20 | 219 | **428** | 530 | 39 | 0 |
| 5,000 | 60 s | 20 to 26 | 229 | **482** | 639 | 113 | 0 |
| 5,000 | 30 s | 35 to 50 | 294 | **649** | 1,000 | 226 | 0 |
| 8,000, three runs | 15 s | 20 to 32 | 223 to 248 | 393 to 403 | 413 to 470 | 36 to 44 | 0 |
| 10,000 | 30 s | 26 to 45 | 513 | 1,352 | 6,524 | 841 | 291 |
| 10,000 | 25 s | 36 to 51 | failed | failed | 11,739 | 2,851 | about 100,000 |

Those are all the runs at 2,000 bots, but for the three of the experiment below. The target was met in each at 5,000 a second, where the
loaded validator used about 1.6 cores and 630 MiB, wrote 24 MB a second to its sockets, and kept its 250 ms blocks. Each of the others
used 0.5 cores. In a profile of the 30 s run, recovering signers took 21%, system calls 11% and parsing requests 8%.

## Where it breaks, and a wrong guess

At 10,000 a second, on a machine with more work than cores, 1,000 to 4,000 requests stood waiting for one of the two cores that
recoveries may use. An HTTP request holds its connection while it waits, so the port reached its limit on connections, and closed
new ones unanswered. Those were most of the faults. A bot cannot tell that from a lost answer, which is worse than a 503.

The validator was using under half of its four cores, so I guessed that the bound of two was the bottleneck. With four, in three runs at
8,000 a second between the three above, ccxt's p99 was 410 to 442 ms and the crowd's 447 to 538: no better. The bound stays, as it
keeps cores for consensus. That does not settle what happens at 10,000, which needs a machine that nothing else is using.

## Choices

- **The load is in Go, and only the probe is ccxt.** One account's orders through the real client are what the target names; the crowd
  only has to be real on the wire.
- **Signed when due, not beforehand.** A cancel needs the id of a quote that has been answered, and a nonce is good for 30 s. It costs
  the load some cores, which is why it reports its lateness.
- **Takers never quote.** Without self-trades each request has at most two right answers, so every other one can be called a fault.

## What the real clients and the load found

| Found by | Fault | Now |
|---|---|---|
| the load's first run: 47 of about 5,000 answers | a quote that rested and was partly taken in its first block was answered "duplicate nonce", though it was live | answered `resting`. It had been mended meanwhile |
| ccxt.pro | on a socket, an order refused at the gate for margin threw a bare `ExchangeError` | it is each order's own error, so `InsufficientFunds` |
| ccxt, by hand | `cancelAllOrdersAfter(0)`, ccxt's way to disarm, signs a deadline of now, and so cancelled every order | refused; Hyperliquid documents a minimum of 5 s |
| pausing two of four validators | "outcome unknown" advised looking at `orderStatus` before signing again. That said `unknownOid`, and the order was placed when the network resumed | the advice is to send the same bytes, or to cancel |

Two things looked like faults and were the clients' own: nktkas reads a client id such as `0x00…01` as the order number 1, and
ccxt.pro turns long numbers in a message into strings.

## On separate machines

Commit 98d5d77: four validators on their own 4-core virtual machines in one region, and the load and ccxt on a fifth of 8 cores. All 2,000
sockets and 5,000 requests a second went to one validator, for 60 s, three times in a row. Every request was committed, and no answer was wrong.

| Run | ccxt p50 | **ccxt p99** (target 800) | ccxt, slowest | The crowd's p99 |
|---|---|---|---|---|
| 1 | 254 | **614** | 1,973 | 757 |
| 2 | 235 | **557** | 632 | 567 |
| 3 | 250 | **576** | 959 | 563 |
