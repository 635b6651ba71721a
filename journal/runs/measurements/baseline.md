# Baseline: commit 901e050

The first version on which the main job worked end to end and a checker judged it. Later versions are measured against it; see
[docs/performance.md](../../../docs/performance.md). Its witness round ran in series with consensus, and its block interval was 500 ms.

## 60 validators on one machine

32 cores, shared with other work: the relays that inject delay ran 70 to 90 ms late at the median, which inflates every latency
here. One run each, with no violation. (An earlier commit, on the same machine with the relays on time, gave p99 1.1 s.)

| Run | Sustained | Fill p50, p99 | Blocks: median, longest | Also |
|---|---|---|---|---|
| `peak.toml --scale 0.05`, 300 s | yes | 1,554, 2,723 ms | 739, 1,305 ms | 37,959 fills checked; all 60 whole books hash the same |
| `lag-race-restart.toml`: gossip cut to 20 | yes | 1,129, 1,891 ms | 595, 839 ms | their books caught up afterwards; **their clients' cancels waited the whole 30 s** |
| the same: the cancel race | yes | 1,673, 2,631 ms | 752, 1,152 ms | of 5,000 quotes, 1,461 filled, 1 in part, 3,538 were cancelled; all 60 agree on each |
| the same: 19 killed and restarted | yes | 1,754, 5,353 ms | 733, 2,804 ms | same ledger and book at the end; 2 crossing orders never filled |

In that race the cancels follow the sweep by 600 ms. In `price-jump.toml` they follow by 100 ms, reach the same block, and all win.

## The book, on one core with 3 million orders resting

`go test ./internal/core/match -run '^$' -bench Follow -cpu 1 -benchtime 20x`, three runs on a quiet AMD EPYC machine. The time includes
the ledger's checks and all hashing.

| | Target | Measured | |
|---|---|---|---|
| A peak block, median | 250 ms | 338, 349, 310 ms | **missed** |
| Actions a second | 500,000 | 352,000, 337,000, 386,000 | **missed** |
| Against a book of 380,000 | twice | 278, 296, 314 ms there | met |
| Bytes an order, with its signature | 400 | 348; 502 when signed 100 at a time | met; **missed** |

[matching-speed.md](../../decisions/matching/matching-speed.md) follows these up.

On 60 real machines at the full peak it later gave a fill p50 of 1,085 ms and p99 of 1,779 ms, in one short run.

## Also known to be wrong with it

A validator with a wiped or restored disk could sign twice. Memory at the full peak passed 4 GiB within a minute.
