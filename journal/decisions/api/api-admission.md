# Admitting 15,000 envelopes a second

Status: current.

A hot validator takes 15,000 messages a second, at worst each under its own signature and from its own caller. It must check
them all before they enter its lane, since one bad signature voids a batch at every peer. Batch verification is cheap, but a
request of one envelope has nothing to batch with.

## How long to wait for company

Signatures from all connections share a pool, which is checked when it holds 128 or when it has lingered.

`go test ./internal/orders/gate ./internal/serve/api -run - -bench 'Linger|HotValidator' -benchtime 45000x -cpu 4`: one-order envelopes from 3,000 accounts at 15,000 a
second, open loop. The figure is the process's CPU per envelope: decoding, the ledger's checks, signature, replay memory and rate
limit. The 32-core machine was shared, with a load average of about 20; three runs each.

| Linger | CPU µs per envelope |
|---|---|
| none: batch only what queues while the checkers are busy | 109 to 111 |
| **2 ms** | **46 to 49** |
| 5 ms | 46 to 48 |
| 10 ms | 53 to 55 |

With no linger the pool adapts only when the CPU is already short: in two earlier runs, at a load average over 100, the same
case cost 64 to 67 µs. So it spends whatever cores it finds idle, and those are the ones that matching will want. 2 ms is about 30
signatures at this rate, and is small beside the lane's sealing interval. Waiting longer gained nothing, which I had not expected
from the batch sizes; I did not find out why 10 ms is worse.

## The transport costs more than the signatures

The same load over gRPC on loopback, one envelope a message. **The client's CPU is in these figures too.**

| | CPU µs per envelope | Kept up on 4 cores |
|---|---|---|
| `Submit`, a call each | 270 to 289 | no: 12,700 to 13,800 a second |
| `SubmitStream` | 142 to 167 | yes |

So bots should stream, and put what they have ready into one message. Connect flushes each response; joining receipts into fewer
writes is the next thing to try, and has not been.

A stream that checked one message at a time would pay the linger for each, and stop near 500 messages a second. Instead one
goroutine reads ahead, and the other admits all that has arrived as one lot. That also keeps the order in which they were sent.

## Choices made by reasoning

- **Replays are checked before the ledger's rules.** Otherwise a client that resends an order which has since filled and passed
  its expiry is told `expired`, and believes that it never traded.
- **Remembering and publishing are one step under a lock.** If an envelope were remembered first and forgotten on failure, a
  concurrent resend could be told `replayed` of an envelope that the lane then refused.
- **The rate limit is charged after the signature.** Before it, anyone could spend another's allowance with forgeries. The price
  is that a flood costs its signature checks; their queue is bounded, and has room kept for cancels.
- **One budget for bytes in flight.** The first version bounded each message at 6 MiB and the calls at 32,768. The product is
  192 GiB, so those were not bounds. Small calls are outside the budget, so exhausting it cannot keep out a cancel.
