# Fills before the crowd's prices

Status: current.

## The problem

A node held 4,096 of Hyperliquid's sockets, and the target is 10,000, with fills no more than 50 ms later than for one.
`l2Book` came twice a second whatever the blocks did, and it is what ccxt's and Hummingbot's books read.

The feed made every message of a block and only then woke the sockets. So a fill waited for the book to be read, which waits for any match, and then for its turn among thousands of writes.

## What was built

- **Accounts' own events leave first,** in a round of their own. Few sockets have any in one block.
- **`l2Book` is sent in each block that changes it,** and still every 0.5 s. One rule now serves it and `bbo`: a state has a *gist*, and is sent when that changes. A rounded book reads 2,000 prices a side, so it keeps its pace.
- A socket that has fallen behind gets only the newest book. At 50 ms blocks a reader of 40 books gets ten times the bytes, and would otherwise be closed.
- The limits are 12,288 sockets, 131,072 subscriptions and 65,536 topics.

## Measured

Four validators and an observer on one busy machine, with blocks of 250 ms. The observer had four cores. Each socket followed `trades`, `l2Book`, `userFills`, `orderUpdates` and `clearinghouseState`, and one in twenty belonged to an account that traded.
Times are from the block's cut to the socket, p50 / p99 in ms, in one run each. "Before" has the new limits.

| Sockets | Fills, before | Fills, after | Trades, before | Trades, after | MB/s, before and after | Cores |
|---|---|---|---|---|---|---|
| 100 | 17 / 23 | 18 / 24 | 17 / 23 | 18 / 24 | | 0.11 |
| 6,500 | 47 / 159 | **41 / 65** | 66 / 182 | 82 / 164 | 61, 80 | 0.86 |

**10,000 sockets were not run,** since that machine allows a process only 20,000 files. At 6,500 a fill is 41 ms later at p99, so expect about 60 at 10,000.

## 10,000 sockets

The limit of 20,000 files was never the obstacle: a node gave sockets only a fixed share of it. They now use what other connections leave free.
`halyard-lab crowd run --listeners N` adds sockets that only listen. With 10,000, most of a block's delay went on looking at every followed account. The feed now looks only at those that the block concerns, and spreads the periodic states over their period.

One validator had two cores of a busy machine, with 500 bots that sent 1,000 requests a second. Times are from the block's time to a bot's fill, in one run each.

| Listeners | p50 / p99, ms |
|---|---|
| None | 31 / 66 |
| 10,000, before | 50 / 352 |
| 10,000, after | 32 / 128 |

With four cores of that machine, three runs of 15 s gave p99s of 36, 29 and 32 ms with no listeners. With 10,000 they gave 31, 42 and **188**, on about 1.9 cores and 1.1 GB, for 67 MB/s.
So the target of 50 ms more was met in two. The third was not traced. The chain was nearly idle, and the listeners' own delays were not measured.

## Not built: prices in every block

A validator reports its prices every 500 ms, so a streaming source reaches the index no sooner. Reporting at each block is a small change to the feed.
But a report also carries the validator's load, which is measured from one report to the next, and cancel-only spells end by the dates of reports.
An early report with an old load could end a spell too soon, and a fresh load over 50 ms is noise. The two must be parted first.
