# Observers

Status: current.

## The problem

Every client talked to a validator, so a crowd or an attacker on a public port took a voter away. Nobody could add capacity for readers without
a seat in the genesis. [An observer](../../../docs/operating/observers.md) had to be as right as a validator with a single upstream that may lie, add little
latency, and cost its upstream under 5% of its processor time. It also had to be the validator's own parts, and not a copy of them.

## How it gets blocks

| Option | Verdict |
|---|---|
| Join CometBFT and the gossip as a node with no power | Every queue, ration and bound there is sized by the genesis' list of peers. It would also get every vote, and sixty connections. Not built. |
| Use the public API, as a client does | It has no batches, so no book. The validators' public ports would have to stay open. Not built. |
| A link of its own, on which the observer pulls | Chosen (9699e46). A stream of blocks is a cursor into the archive, so an upstream holds nothing for one that stalls. |

The link is HTTP/1 with mutual TLS, so each call has a connection to itself, and a checkpoint's chunks cannot hold up a cancel. A small adapter shows
the upstreams as a mesh. So the seeker of checkpoints, the backfill and the fetching of outcomes are the validator's own, with the same checks.

## Trusting a book

A ledger has its root in a header. A book does not: the header's digest of it is a sum that can be forged, and validators rely on f+1 equal offers.

| Option | Verdict |
|---|---|
| Ask f+1 validators directly | Each observer would need 20 upstreams that admit it, and could not follow another observer. |
| Put the checkpoint's root in headers | Every validator would write out its book all the time: 1 to 9 s of a core, each time. |
| Believe the upstream, and stop if a later header differs | A forged order that never trades would be served as depth for ever. And a liar could stop the observer. |
| Have validators sign the roots that they offer, and the upstream gather f+1 | Chosen (b831d2e). Anyone can pass such a certificate on. |

It costs every validator a checkpoint when any observer starts. So each validator's observers share one ration, apart from that validator's own.

## Matching ahead

An observer that began to match when the commit came would add the match to each outcome's latency. So an upstream sends the cut and its batches once its own book
has tried them, and the observer matches while the validators vote. Only a committed header that is equal to its own makes it use the result, which also spares
it the voter's check of the block. Strangers get no previews, since those show orders before they commit.

An observer verifies no trader's signature in a lane that the header calls sound. A preview's claim about that cannot mislead it, as the claim is in the header that it computes.

## Forwarding

The observer runs the whole gate, so a forgery or a flood stops there. The upstream runs it again, since one bad signature would void its batch.
Accounts are spread over all near upstreams by rendezvous hashing. With one upstream each, ten lanes of sixty would have carried the whole load.

## Wrong guesses

- **That a receipt could be passed back and forgotten.** A trader whose validator crashes sees its connection fail, and resends. Behind an observer it sees nothing.
  The first run of `observer-faults.toml` lost 17 cancels so, and had 0.29% of stale fills. The observer now follows each envelope until a block takes it (650163b). The next run had none of either.
- **That an observer which cannot prove that it is current should refuse everything.** In a halt that refused the cancels which matter most. It now forwards while an upstream claims no later block (8c80eef).
- **That a doubt could be put in a refusal's text.** When no upstream answered, the observer said `overloaded`, and added that the order "may or may not have been received".
  Bots read the code, which means that nothing was sent, so one could have traded twice. [The independent check](../../runs/reviews/fault-audit.md) found it. An envelope that may have
  arrived is now called received, which promises nothing, and one that cannot have is refused with `catching_up`.
- **That every upstream should take orders.** Spares in other regions would then carry some accounts' orders round the world. They are now used only when no near one is up (9dcbcd2).
- **That an observer could embed the validator's view of itself, and override a few methods.** A new method that needs gossip was inherited the same day, and the
  observer's gate panicked. The two now share only a type whose methods use neither gossip nor the engine (9a10094).
- **That watching the blocks' delay finds every slow upstream.** One could send blocks on time and their batches late, or keep the book busy with false previews. Both were found by reading, and are now bounded.

## What an outsider can check

The index at a height had no proof. A field in the header would have been the plain way, but the ledger's root already covers the prices. So that root is now a hash of the prices and of
one hash for all the rest (67c4440), and the proof is 32 bytes. The orders behind a fill are proved by the block's whole body, whose hash is in the header. A tree over the body
would make the answer small, but every voter would pay for it in every block, for a question that is rarely asked.

## How many clients one serves

Commit 2d37458, with one validator and one observer. The observer was pinned to four cores of a 32-core machine that other work shared, those cores included; the
load average was 23 to 67. Each run was measured for 30 s. These are all the runs, but for a trial of the script with 200 bots.

**Native clients** came from `halyard-lab run --validators 1 --observers 1 --scale S`, with `real-clients.toml` cut to 10 s and 30 s. In the first three runs the lab had only four cores,
and its own lateness is most of the latency. I then let it use any six.

| Clients | Sustained | The observer's cores | Fill p50, p99 in ms | The lab's lateness, p99 |
|---|---|---|---|---|
| 4,000 | yes | 1.05 | 323, 886 | 510 |
| 8,000 | **no**: client 7,757 could not connect | | | |
| 6,000 | yes, but three cancels got no receipt | 1.23 | 3,229, 5,008 | 4,319 |
| 7,000 | yes | 1.87 | 197, 402 | 137 |
| 4,000 | yes | 1.20 | 179, 311 | 20 |
| 7,000 | yes | 1.78 | 197, 420 | 128 |

No run that finished had a violation. The connection of client 7,757 was closed unanswered, as a full port does. A client holds a second connection for some seconds as it starts,
which would explain reaching 8,192 early, but I did not confirm it.

**Hyperliquid's clients** came from `compat/bench/observer.sh --rate N --duration 30s --warmup 5s`. Each bot has five subscriptions, and sends one request a second. Cores are the mean of the process's whole life.

| Bots | By HTTP | The observer's cores | ccxt's p99 in ms | The crowd's p99 | The load's lateness, p99 |
|---|---|---|---|---|---|
| 2,000 | half | 0.86 | 337 | 362 | 49 |
| 4,000 | half | 1.59 | 418 | 2,139 | 282 |
| 4,000 | none | 1.41 | 406 | 885 | 135 |
| 4,000 | half | 1.45 | 339 | 409 | 61 |
| 4,500 | none | refused with 503, as the limit on sockets is 4,096 | | | |

Every request was committed, and no answer was wrong. The crowd's p99 rose and fell with the load's own lateness while ccxt's did not, so the busy load is its likely cause.

## The clients' tests against observers alone

`OBSERVERS=4 npm test` in `compat/` passed twice in two runs, the second with all 70 tests (aaffe18).

The audit's client ran once beside `observer-faults.toml`, with seven validators and four observers (305d7d7). It broke no promise and kept 38, and the lab's checker found no violation in 13,815 fills.
**The command still exits 1**, because that schedule exercises five promises not at all: `no_slander`, `halts`, `laggards`, `evidence` and `lies_fail`.

## A layout for a million clients

At about 8,000 clients, the processor, a 1 Gbit/s link and the connections all run out. For more, add tiers. This layout for a million clients is arithmetic, and has not been run:

| Tier | How many | Each follows | Each serves |
|---|---|---|---|
| Validators | 60, with no public port | | Two or three hubs, of which one at most takes its blocks there |
| Hubs: observers with no public API | 20, four in each region | Six validators of its region, and two of another | Blocks to ten edges, at about 6 MB/s each |
| Edges | 200 | The four hubs of its region | 5,000 clients, which leaves room for a third of the edges to fail |

The validators then do what they do for twenty observers, whatever the number of clients. A hub adds one hop within a region to each order and each block.
Observers add readers and connections, and no room for orders: the million would still share the chain's 120,000 or so orders and cancels a second.
