# The lab's clients, and its yardstick

Status: current.

All figures are from one shared, busy 32-core machine, one run each.

## Problem

A load generator that falls behind, or a yardstick that is off, makes every later figure meaningless. The lab must send
120,000 signed messages a second on time, for 20,000 accounts that each fail over alone, beside the validators that it measures.

## Generating

The stream is generated as it is sent. Each account has a heap of its due cancels; an order left to expire is remembered only
if a price jump may yet pull it. With 3 million resting, a message takes 456 ns on one core
(`go test ./lab/workload -run - -bench Peak`), so nothing cleverer was tried.

## Sending

13 validators that only acknowledge, in the same process and included in the cores; 6 s at full scale. Lateness runs from a
request's scheduled time to its being queued on its connection.

| Version | Flow | Cores | Late p50 | Late p99 |
|---|---|---|---|---|
| One wake-up of a signer for each request (3c8b192) | `peak.toml` | 6.0 | 1.7 ms | 18 ms |
| | `peak-unbatched.toml` | 9.8 | **523 ms** | **1,261 ms** |
| Requests go to signers in groups, and a connection writes at most once a millisecond | `peak.toml` | 3.8 | 1.6 ms | 14 ms |
| | `peak-unbatched.toml` | 6.4 | 2.5 ms | 28 ms |

The guess that signing would be the limit was wrong: it was 28% of the first version's profile, and most of the rest was
scheduling and small writes. Both changes were made together, so their shares are not known. Every report carries
`send_late_ms`, so that a slow lab cannot pass for a slow exchange.

## Reading commits

Set aside by reasoning alone:

- A subscription for each account sends a commit of about 6 KB to each of 20,000 accounts, twice, for every block.
- One unfiltered subscription for each validator makes every validator send all 120,000 outcomes a second.
- One filtered subscription for each connection, reopened whenever an account joins, makes everyone there wait for the
  newcomer's catching up, just when validators are failing.

So newcomers get a subscription of their own, and a connection with four merges them while the old ones still run. Each
account keeps its own place in each stream, and so hears of each height once wherever it moves.

## The ideal engine

At full scale it takes 87 s and 1.2 GB for `peak.toml`.

| File | `workloads/README.md` says | The engine gives |
|---|---|---|
| `peak.toml` | about 2,400 fills/s | 2,402 |
| `peak-unbatched.toml` | about 2,300 | 2,265 (at scale 0.05, scaled up) |
| `price-jump.toml`, 90 to 120 s | about 9,000; about 600 accounts to liquidate | 8,079, and 4,813 more by liquidation; 696 accounts |

The last row does not match either way, and the format does not say how much a liquidation closes. The README's own formula,
with the sweep, gives 8,070 to 9,220 between traders. So the report compares only fills between two traders' orders, and counts
liquidations apart.

## Readings of the format

- A request that `sync_share` moves gets its messages at the tick, so that no cancel is scheduled before its order.
- The size check on a file is a warning: a book that drifts may be what its author wants.
- The resend window is counted back from when a failover fell due, so that the unanswered IOC is itself resent.
- A subscription that ends with `not_kept` or `catching_up` is no reason to move: the format lists three, and the connection has not failed. Runs up
  to 277f304 did move, as `clients.seek_outcomes` now does, which flattered cancels and stale fills under lag. That began because such clients went on without those
  heights, and one crash and restart (7 validators, scale 0.02) left 1.3% of a phase's messages without an outcome. A submit that is
  refused as `catching_up` or `overloaded` is still not retried, since the format has no such rule.
- How much moving flattered: in `faults-in-brief.toml` on 7 validators, one run each on a shared machine, the phase with lagging gossip has a cancel
  p50 and p99 of 2.4 and 13.1 s by the format, and 0.6 and 2.4 s with `seek_outcomes`. Fill p99 was 1.8 and 1.6 s.
- The rest are in the doc comment of `lab/judge/report`.
