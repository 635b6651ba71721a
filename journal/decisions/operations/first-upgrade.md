# The first upgrade

Status: current.

db3998e8 had no way to change a rule. A validator matches every block since its checkpoint again at each start, so a release with other rules got other headers, gave up its
saved book, and the network reset it. Nearly every planned change touches those rules. [The guide](../../../CHANGELOG.md#upgrading-from-earlier-releases) has the steps that came of this.

## One stop, or a rolling change

Rolling would need the new binary to make protocol-1 blocks and to speak the old mesh, and db3998e8 cannot stop at a height. That keeps every old heuristic for one day's use.
With one stop, the new binary only *executes* protocol 1. It proposes and witnesses nothing below the height, and the engine re-proposes a locked block as after any restart.

## Who signs what, and when

| Option | Rounds among operators while the chain is down | |
|---|---|---|
| Each names its key and its height after the stop, and the height is derived | 2 | One liar could name a huge height |
| Keys are entered days before. A drafter picks the height, and each signer checks it against its own disk | 1 | Chosen |
| Node keys sign, so that remote signers need nothing | 1 | Whoever stole 41 hot keys would then appoint the offline ones |

A quorum of signers shares an honest validator with any quorum that prevoted a block, so no block of protocol 1 can lie at or above the height. A drafter could still
choose a height years away, with only empty blocks until then, so `sign` asks before a gap of over 240.

Signatures name the chain's id and not the genesis's hash, as votes do. The first design used the hash, which would have broken the documented step of editing markets after `halyard init`.

## New networks

They need operator keys too, and old clients refuse a genesis with a new field. Options were: no file means "founded at protocol 2" (then a wiped node of an upgraded
network that lacks the file would misread the chain); a further round of signatures in the ceremony (which breaks its scripts); and putting the entry on the card, with a
bit that says "founder". The last was chosen. Every home has the file, and the entries of a running network cannot be passed off as a founding.
A founder that hands out two cards can split the founders into groups with different files. They refuse each other by name, so only a group with a quorum makes blocks. The rest take its file and start from empty data.

## What the trials showed

All ran on three cores of a busy machine, once each.

| | |
|---|---|
| Seven validators with a small book, from their start to the first proved fill | 6.4 s after kills, 6.5 s after clean stops |
| Four validators with 3,000,009 orders, from the signal to stop to the first proved fill | 23.6 s, of which 0.7 s passed before they started again |
| A validator that missed 14,400 blocks (made with a block interval of 10 ms), until it gave every recorded answer | 68 s |

- A block is locked and undecided for only a few milliseconds. So the rig freezes all at the first precommit, and then lets them run one at a time.
- The first fixtures had 15 blocks, so their checkpoints were of an empty book and their history had no sealed segment. They would have passed with both readers broken. They now have over 85, across the end of a minute.
- `agree` first judged a home by its record of signatures as well as by its data, always. A validator that had long upgraded, and then put back a copy of its old `data/`, could never agree again. Once a home has the file, only its data counts.
- The recorded chains reach 77% of the statements of the matcher, book, ledger and budget. They do not reach the limits on one block's work, which need hundreds of thousands of orders.

## Versions

Giving each small file a version of its own would have changed six layouts, each with a migration, only to say that they had not changed. They take the data folder's version,
which is checked before anything is opened, and the two folders that operators copy carry it along. The saved book, its checkpoint, the history index and the record of signatures used to treat
an unknown version as damage. They now stop the node. A checkpoint's version is believed only if the file's checksum holds, or a flipped bit would need an operator.
