# Outcomes from peers

Status: current.

## The problem

On 60 machines at 120,000 messages a second, `workloads/faults-at-peak.toml` gave cancels a p99 of 64 s, and 386,589 were never
answered. A validator whose gossip was late or cut kept its ledger current and went on taking orders, but outcomes came only from its
own book. [Sending clients elsewhere](trailing-book.md) helps only those that move. The header commits to the statements, so any one
peer can supply them.

## Choices

Only the chosen options were built (c2d992e). The others were judged on paper.

| Question | Chosen | Instead of |
|---|---|---|
| Which connection | A second one to the control port, dialled on demand | Orders: it is what is cut. Control: 1.8 MB a block would queue ahead of witness messages. A fourth port: every operator's settings change, and 3,540 connections sit idle |
| Which heights | All that the book has not followed, back to 512, the newest first | Those that a client asks for: strangers would then choose what donors read from disk |
| Which donor | The fastest so far, ties broken at random | Several at once, which multiplies the donors' cost; a new one each block, whose connection is always cold |
| A donor's limit | 1 MiB/s for each peer, and 24 MiB/s in common | One common limit, which 19 liars could drain; one for each peer, which must be 5 MB/s, and so 100 MB/s for the liars |
| Hyperliquid's answers | From a peer's statements, unless the request places an order | All: only an order's terms tell it from another with its nonce, and no header commits to them |
| The history of orders | Own book only, as before | Listing orders with no market, price or size, and rewriting them later |

## Measured

`workloads/outcomes-without-a-book.toml`, with 7 validators of which 2 suffer each fault. Before and after ran side by side on a shared
machine of 32 cores, once each. The load average was 25 to 90. No run broke a promise. Times are p99s.

| | 3,600 messages/s: before | after | 30,000 messages/s: before | after |
|---|---|---|---|---|
| Gossip 3 s late: cancels | 27.6 s | 1.37 s | 28.9 s | 1.07 s |
| fills | 1.41 s | 1.37 s | 1.00 s | 0.95 s |
| Gossip cut: cancels | 22.7 s | 2.64 s | 30.8 s | 2.77 s |
| fills | 2.72 s | 2.66 s | 4.44 s | 2.69 s |
| Restart: cancels | 1.04 s | 0.99 s | never | 1.81 s |
| Heights whose outcomes each of the two lacked at the end | 22 | 0 | 115 and 120 | 0 |

- Cancels now take about as long as fills. The first row's "before" includes cancels sent just before the cut began.
- The restart's row says little. The lab's clients leave a validator that crashes and do not return, so the last row is the evidence.
  The "never" is an overload as the cut ended, and one run does not show that this change cures it.
- At 30,000 a second that overload refused cancels in both builds: 5,726 before and 1,024 after.

`go test -bench PeakBlock ./internal/catchup/outcomes`, on the same machine, for 35,000 statements in 1.8 MB:

| | |
|---|---|
| A donor encodes a recent block, once for all askers; older ones go as they lie on disk | 1.6 ms |
| One copy over TLS on loopback, from sending to arrival | 3.3 ms |
| The asker decodes, hashes and stores it | 23 ms |

At three blocks a second, that works out to about 1.5% of a core for a donor with one asker, and 7% for the asker.

In 200 seeds of the simulator, whose liars garble and drop these messages too, 3,094 blocks' outcomes were served ahead of the book,
and none was false. 136 were `not_kept`; the simulator counts those and does not judge them.

## What it gives up

- It has not been measured with 60 validators, nor on a path where TCP's slow start matters.
- The lab's gossip faults act on the orders port. A fault that also starved the control port of bandwidth would stop this too; streams
  then end with `catching_up` after 2 s.
- A silent peer costs 0.4 to 1 s before it drops down the ranking, so an asker's first heights can be late by several of those.
- Askers are spread by chance and by refusals. Several may settle on one near donor, up to its limit.
- Heights still missing below the book at a second restart are not sought again.
