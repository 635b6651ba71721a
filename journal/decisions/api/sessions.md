# A session for each bot

Status: current.

## The problem

The brief has 20,000 traders. The lab's reached the validators over about 60 shared connections, so the figures held for their orders and
not for serving them. A trial with a connection for each account cost a validator 0.7 more cores for each 1,000 clients. The busiest of 60 validators
has about 2,100 of them, and an observer would have up to 2,500. The target was 0.2 cores.

The first step was to let the lab [play the real client](../../../lab/workload/README.md#shipped-clients) (a8ea703), and to read what that client did. In each second
at the peak, the mean bot made its validator:

| Work | How often |
|---|---|
| Answer a `Submit` call, with its HTTP/2 stream, headers and goroutine | 2.4 |
| Send a block of outcomes, with a commit of about 5 KB | 3.6 |
| Send a block of fills, with the same commit | 3.6 |
| Answer another client's `GetBlock`, with a commit again | 1, as each of the two streams asked every 2 s |

The last row was worse than it looks. A client asked the other validators in turn, and never closed those connections. After two minutes
each of 20,000 clients would have had one to each of 60 validators, which allow 8,192. With 2,100 clients and five validators the lab's
relay ran out of its 20,000 open files within 6 s, in all six tries, so the old client could be timed only with fewer.

## What a bot needs

Most blocks have nothing for most accounts. But a bot acts on silence: an order with no outcome by its expiry is taken to have lapsed.
So it needs proof that each quiet block was quiet, though not at once.

| Option | Verdict |
|---|---|
| Send only blocks with news, and a heartbeat with no proof | A validator could hide an outcome behind silence. Rejected. |
| Have each block commit to every account's last height with news | One proof would cover any length of quiet. But the book would keep, checkpoint and hash a tree of all accounts, on the matcher's path. Not built. |
| Hold quiet blocks back, and prove a run of them with the commit of the last | Chosen. It needs no change to blocks: a CometBFT header already holds its parent's hash. |

A quiet block still costs its two headers and the two neighbouring statements, but no commit, no write and no wake-up. One pair of goroutines
goes through each block's fills and statements, and wakes only the sessions that they name. A session remains a cursor into the archive, like
[a stream](api-streams.md), so a missed wake-up could delay news by a second and could not lose it.

**Nothing is encoded for each client but its own leaves.** A header without its commit is a prefix of the bytes that the archive holds.

**Fills do not wait for statements.** The simpler design has one message for each height. But statements come from the book, which
follows a block some time after its commit, and the headline latency is that of a fill. So a session has two cursors, and a taker gets two messages.

## Why a WebSocket

A browser cannot send on a Connect stream, so a session over HTTP/2 would have left the TypeScript client and the screen with a call for each order.
Go's HTTP/2 server also passes each message through the connection's own goroutine, to read it and to write it. A WebSocket is one system call
from the goroutine that has the message. A session over HTTP/2 was not built, so the figures below do not say how much of the gain is the transport's.

The price is a second protocol on the port, a dependency for Node before version 22, and a proxy that must pass WebSockets on.
Sessions pass through the same limits by address, the same budget of bytes and the same interceptors as streams, so the lab's liars lie in them too.

## Noticing a validator that lags

A client used to ask another validator every 2 s, because a block's age proves nothing: the chain may be slow, or the clock wrong.
That still holds, so age is now only the reason to ask. A client asks when a block arrives over 2 s old, when every validator has just
failed it, and about once a minute in case its clock is slow. With a clock that is behind, a liar can therefore delay a client by that error for up to a minute
before it is noticed. Connections with no call are closed after 8 s.

## Measured

The busiest validator's share of the peak: 2,100 accounts and 12,600 messages a second, nearly all on one of five validators (`real-clients.toml`
with `validator_zipf = 8`, `--validators 5 --scale 0.105`, 36 s measured). Commit bf1b76d, on a quiet machine, with a new seed for each of three runs. The three
rows of a run went side by side on ten cores each. Every run was sustained, with no violation and no failover.

| Clients | The validator's cores | For each 1,000 clients, over shared | Fill p99, ms | MB/s to clients | MiB |
|---|---|---|---|---|---|
| Shared | 0.64, 0.62, 0.66 | | 681, 828, 796 | 1.0 | 543 to 571 |
| A session each | 1.04, 1.00, 1.12 | **0.19, 0.18, 0.22** | 698, 847, 816 | 13.4 to 13.8 | 732 to 740 |
| The same, with quiet blocks held only 100 ms | 1.22, 1.17, 1.28 | 0.28, 0.26, 0.30 | 710, 848, 875 | 15.8 to 16.5 | 732 to 748 |

So the target of 0.2 is met only just, and was missed in one run. Holding quiet blocks for a second saves about a third of a session's cost. With five
validators a commit is small; with 60 the last row would send some 20 MB/s more than the second, by arithmetic. Writes to sockets are now the largest part of what is left.

**On 60 validators** of 4 cores in five regions (9beefca, fast hosts, one run of 60 s for each style, with different seeds), 20,000 clients on five machines
were sustained with no violation and no failover:

| Style | Fill p50 | Fill p99 | The busiest validator's cores | The lab's own lateness, p99 |
|---|---|---|---|---|
| Shared | 689 ms | 915 ms | 1.61 | 4 ms |
| Shipped | 722 ms | 1,080 ms | 1.81 | 190 ms |

That is 18% more at p99, against an aim of 15%. The lab's lateness counts in it, and was about as large as the whole gap. The client has since been made
cheaper, and the lab's machines collect garbage less often. That run did not count the bytes sent to clients.

## What it costs elsewhere

- A quiet account's height can be a second old, which shortens the life of its next order by as much. For a life of under 10 s the
  client fetches the newest block first.
- A conclusion from silence, such as "expired unfilled", comes up to a second later.
- A client that is refused goes to the next validator with a call, as before. Its session follows within 2 s, and no sooner, so that an overload
  does not become a storm of handshakes.

## Not done: smaller commits

A commit could lose its validators' addresses and its absent entries, from about 4.5 KB to 3.2 KB. By arithmetic that is about 2 of the 12 KB a second
that a bot now takes from a network of 60. It would need a format of Halyard's own in three clients, where a CometBFT library can check today's.
A commit that the validator saw itself already has little more than a quorum's signatures.

## The lab

- **The preload stays in the shared style.** It is faster than the peak, so real clients would be refused, move, and start the run
  more evenly spread than the workload says. That would flatter the busiest validator.
- **The client signs cancels again by itself**, so the lab takes its IDs from the client's signer, and records those envelopes through `client.Trace`.
- **The checker verifies a run of headers with its own code**, since a client may now hold a block whose commit it never saw.

## Wrong guesses

- The client itself was taken to be cheap. A profile of 4,000 of them showed each block going through every open ticket, and four channels made
  for each action. At 60 validators each would also have decoded every commit, though its `Verifier` knew the block. Tickets of resting orders are now looked at only after a reset or lost outcomes, and every 64 blocks.
- Chromium logs an error when a WebSocket is closed before it has opened, which failed the screen's test of a halt. The client now closes such a socket once it opens.
