# Old blocks and retired keys

Status: current.

**The problem.** A quorum of retired keys could sign another block or receipt for a height of its own time, and a client that held their [handover](../consensus/handovers.md) believed it.
Only the bridge and Go's `OwnNode` refused, by trusting one node. Reading the nodes' code showed that they believed it too, although their page said that they could not be fooled:
the engine, an observer and the backfill each took an old block on its commit.

## Options

Only the last was built. The others' figures are by arithmetic.

| Option | Verdict |
|---|---|
| Walk parent hashes | No new format, but a month is ten million headers. It is what protocol 1 gets |
| A third of today's validators sign the old hash | Covers protocol 1. But a header proves only consensus keys, which may be in a remote signer, and a node that prunes cannot vouch. No single node could answer |
| Prove the withdrawal in today's ledger | The ledger holds only their count. It would do nothing for fills |
| A Merkle mountain range in the ledger | Proofs of 1 KB. But the ledger does not see CometBFT's hashes, and an empty block leaves it as it is |
| The same, with its peaks in the app's hash | About 400 bytes a header. Every node needs a new store of every block's hash and the nodes above them, and a way to fetch it |
| **Four links in the app's hash, to the last multiples of 32, 32², 32³ and 32⁴** | 128 bytes a header. A proof is headers, which nodes have and clients can already hash. Protocol 1 is the same walk with no links |

The links of a block follow from its parent's header alone, as the rota does. So a jump, a restore and a restart needed no change.
The price is the proof's size: about 60 headers and 120 more for each year, or 50 to 150 KB, against 1 KB. It is paid once for each 32 old blocks, and only after a third of the seats have changed.
A receipt does not carry that proof, because its anchor would be outlived in its turn.

Measured on three cores of a busy machine, once each: a block's links take 0.24 µs (`BenchmarkLinksOfABlock`), and a client checks a page of 256 headers in 2.1 ms (`BenchmarkExtendByAPage`).
No network was timed with and without them.

## What the anchor is

The first idea was to trace from the old set's own handover, which every client already holds. But that set signs it. It can sign a second one, to the true heirs, above a forged past,
and a client that gets that one first follows the true chain and suspects nothing. So a client starts from a commit of a set that is not outlived, and drops what it has traced if that set is outlived later.

A node cannot do the same. One decree may retire a seat with most of the power, and the heirs may then need the vote of a node that is three blocks behind. So a node starts from its newest handover.

## Found on the way

The TypeScript client judged a set by which keys still sat, and Go by how much power each had lost. Retired keys could have slipped in a set that gave one sitting liar nearly all the power,
and TypeScript would have called it safe. Both now use Go's rule.

## A second reading

It found no way to have a forgery believed, but these ways to have a true receipt refused:

| Fault | Remedy |
|---|---|
| A node that was newly told to prune dropped its whole past within 16 blocks, while it was still copying headers from it | It holds its blocks for its first pass, but not for so long that the disk fills |
| A new disk said that it was whole before it had the headers, so operators who took turns could replace every copy | The pass counts towards `Whole past` |
| Two traces share a client's hashes. One could crowd out the hash that the other was waiting on, which then called an honest node a liar | It asks again |
| A node with a cold store would have walked protocol 1 at one read of the store for each header: 58 hours a month at 20 ms, by arithmetic | It copies the headers, as one that prunes does |
| A store that was down made `GetAncestry` say `not_kept` | It gives the store's error |
| A false header in a restored copy hid the true one in its block's record | The record comes first, unless it may be in a cold store |
| The pass asked its peers in turn, of which one in 60 may have protocol 1 | It stays with a peer that gives whole pages |

To tie a restored copy's blocks by hashes was weighed again, and not built. A forger need only leave out one header, and its block is untraced rather than false. So it gains nothing unless untraced blocks are withheld, true ones too.
A third look, by reading, found that withholding costs more than those blocks. The history index skips a block that the archive does not give, so a gap above the copy, as after a state sync, would take true history away.
And a validator that has only lost its engine's files distrusts its own archive in the same way. Under protocol 1 the first read would also walk every later block.

## What is left

- A client keeps its hashes only in memory, so each run walks protocol 1 again. A node that gives just one page within each patience can keep it to that pace.
- A client or node that has not seen the retirement.
- A receipt of protocol 1, once every node has pruned a block between it and the upgrade. It is refused, and a new node does not copy it.
- The old blocks of a restored copy, which are still checked by their commits. To set aside what cannot be traced could lose the last copy of a true block.
