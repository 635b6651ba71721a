# The starting design: what was measured and set aside before any code

Status: current.

## The problem

dYdX v4 has the shape that Halyard needs: books in memory, orders by gossip, only fills in blocks. But each of its
nodes builds a book from whatever it happened to hear. So books differ, nobody can check price-time priority, and a cancel is
only a hope. Measured on 4 validators of 2 cores, it sustained 1,250 messages/s, and its blocks all but stopped from 1,750/s.
Halyard needs 120,000/s, with final cancels.

## The choice

Number the gossip (lanes), let a block name how far it read (the cut), and have f+1 validators repeat the match before it is
proposed (witnesses). The book is then a pure function of the chain, and still no order enters a block unless it fills.
[docs/internals/architecture.md](../../../docs/internals/architecture.md) describes it as built.

## Can the stock engine do it?

Bare CometBFT v0.40.1 with random blocks, one run a row, on 60 two-core machines with noisy tunnelled links, in five regions
with round trips within 5 ms of `workloads/peak.toml`. Median block interval in ms at one validator:

| Setting | 1 KiB | 256 KiB | 1 MiB | 4 MiB | Note |
|---|---|---|---|---|---|
| default config, about 20 peers | 1434 | | 1638 | | |
| tuned, full mesh | 386 | 566 | 1103 | 2345 | each validator receives each block about 58 times |
| tuned, about 12 peers | 347 | 356 | 423 | 831 | one copy per peer; 0.2 to 0.65 cores |
| tuned, about 12 peers, libp2p transport | 690 | 874 | 1031 | 1673 | |
| tuned, about 18 peers, 19 down, 1 s propose timeout | | 463 | | | longest gap 12.0 s |
| the same, told who is down and not waiting for them | | 475 | | | longest gap 1.8 s |
| tuned, about 12 peers, 150 validators on the 60 machines | 441 | 513 | 804 | | two or three to a machine |

It can. Three things decide the tail: block bytes times peers, dead proposers, and the wait between blocks. A fixed graph of 12
peers is unsafe, since 12 liars can cut off an honest validator. On one 32-core machine with no delay, the bare engine spent
about 8 core-seconds a block for 60 validators with 20 peers each, 23 in a full mesh, and 36 for 150 with 20 peers.

## Can every validator check every signature?

On one core of a 2.6 GHz Xeon, ed25519 took 59 µs (standard library), 40 µs (curve25519-voi), and 17, 14 and 12 µs in voi
batches of 64, 512 and 4096 with keys expanded beforehand. Recovering a secp256k1 key in pure Go took 182 µs. So 120,000
signatures a second cost about 1.7 cores, and at about 130 bytes each they are 16 MB/s into every validator.

The estimate for a fill was 250 ms to seal, gossip and verify, then one to two block intervals of witness round (230 ms),
consensus (450 ms) and commit (80 ms) in series: p99 near 2 s.

## Set aside by reasoning alone

| Option | Why not |
|---|---|
| Independent books, as in dYdX | Nobody can tell a proposer that skips an order from one that missed it, and drift cannot even be defined. |
| Voters reject what their own book disagrees with (the first plan) | Laggards must vote blind or stall, and a verdict that differs between honest voters can wedge a height. |
| Writing cancels, or a per-account cancel mark, into the ledger | The requirements forbid it, and a witnessed cut makes every cancel final for a few bytes a lane. |
| An availability certificate per batch, as in Narwhal or Autobahn | 1,200 signatures a block at 60 validators and 7,500 at 150, and it says nothing of the match. |
| A quorum of witnesses instead of f+1 | With 19 down, one laggard would stop all trading. |
| Checking a signature only where it enters, or when it fills | A liar could forge cancels. Batch verification proved cheap enough to check them all. |
| Orders through CometBFT's mempool | It floods, repairs nothing and shares a queue with votes. |
