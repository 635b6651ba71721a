# How clients follow a change of validators

Status: current.

**The problem.** A client trusted the keys in the genesis and nothing else, so the first decree on seats would have made it refuse every block. Options with no figure here were turned down by reading.

## What a handover holds

| Option | Verdict |
|---|---|
| Prove the charters, and take the seats from those | The proof needs a block that the client can already check, and nodes keep only the newest ledger |
| CometBFT's skipping light client | Needs a trusting period, which means nothing without stake, and blocks in between, which are pruned |
| A signed header with whole seats | The header covers only keys and powers, so names and node keys would be the server's word |
| **A set's last signed header, with the next keys and powers** | One for each change, small enough to keep for ever. The node and the Go client share the code |

We first meant to ask for handovers by count. But a set can come back, when a seat is added and then retired, so a liar can leave out two and the rest still chain.
They are asked for by height, and a history took those that fill a gap, until [retired keys used that](../../bugs/fixed/ordering/bug-682-a-forged-detour.md).

A session brings each handover with its block. Otherwise every connected bot would open a second connection in the same instant.

## What retired keys can do

The aim was that they could not fool a client which has seen them retire. That holds for the present and all later heights. **It does not hold for their own time:** a genuine
old receipt must verify offline, and a forged one is signed by the same keys.

| Option | Verdict |
|---|---|
| Follow parent hashes from the block to its set's handover | Sound, but a month is ten million headers, and the forger picks the height |
| An accumulator of all headers in the ledger | Sound and short. Every node, newcomers too, would keep a hash of every block for ever, and old receipts would need a new proof |
| A third of the sitting validators sign for the old block | Does not work through an observer, or offline |
| **Say which heights are outlived, and confirm those with one's own node** | What was built first. It protected only whoever ran a node, and [links](../recovery/old-blocks.md) have replaced it |

The bridge needed this. It asks any validator for the next withdrawal by number, so a quorum of retired keys could have invented one in an old block.
Two such blocks for one height would also have looked like a fork, and stopped any client.

## Signing offline

An operator who joined later is in no file beside the genesis, and a signature needs its seat's number. Handing each signer a proof of the charters would have been a second file to keep fresh.
The decree's file lists the seats instead. A signature does not cover the number, so a false list gains nothing.

## The bridge

The contract could have had a name for each signer, or checked Ed25519 handovers. Either would have changed code that had been through [an attempt to break it](../../runs/reviews/attempt-on-the-bridge.md).
So the two lists keep one order, one command sends the order and the decree, and each program raises an alert if the lists drift. A quorum that sends a decree with its own program is not stopped.

## The lab

Making each heir a node of its own would have touched every place that counts nodes. Swapping keys in place makes the heir absent at the boundary, which with f liars is one fault too many.
So an heir runs beside its founder and then takes over its number. The storm does swap in place.

All runs had 8 cores of a machine whose load was between 30 and 110, and one run each, but for the CI form's two. The gap is the longest between cuts within four blocks of a change.

| Run | Validators | Messages a second | Gap at each change | Promises |
|---|---|---|---|---|
| `changing-network.toml` | 7, of which 2 lie | 1,200 | 0.84 to 1.45 s, but for the one at which all were killed | Kept over 2,469 heights |
| The same, at scale 0.02 | 10, of which 3 lie | 2,400 | 0.92 to 1.52 s, likewise, and 2.57 s with three paused | Kept |
| `changing-seats.toml`, as in CI | 4, of which 1 lies | 1,200 | 0.56 to 1.55 s, likewise | Kept |
| Two seats a decree, traders on 2 observers | 20, of which 6 lie | 600 | 1.13 to 1.83 s | Kept |
| No faults, shipped clients, a change every 8 s | 7 | 1,200 | 0.67 to 1.05 s | Kept |

In the last, fills went from a p50 of 371 ms and a p99 of 548 to 510 and 1,465, and no cancel was lost. The lab's shared clients do not move on when a leaver refuses them,
so in the CI form over a thousand of their cancels were refused and never sent again. Nothing was run at 60 validators, or with a large book for a newcomer to fetch.
