# A book is one snapshot and the blocks since

Status: current. It replaces the checkpoints on demand of [book-recovery.md](book-recovery.md) and [recorded-snapshots.md](recorded-snapshots.md), and the rule of 256 blocks in [restarts-at-the-peak.md](restarts-at-the-peak.md).

## The problem

A book came in four ways: a checkpoint that f+1 wrote on demand and offered, one that a lone peer offered, a copy with its anchor, and the node's own anchor. Each had its own seeker and its own limits on liars, and state sync had two more seekers.
The usual way was the worst for everybody else. On 13 machines each donor spent 12 to 21 s on a checkpoint, twice, and a validator that had been away for 80 s had no current book after 40.

## The design

Only the regular snapshot is left. An asker takes it from any peers or its own disk, and then pulls the batches as a trailing book always has. Trading need not stop for that, so a copy is needless.

| Question | Chosen | Others, none of which was built |
|---|---|---|
| How do the batches come? | Gossip pulls them by hash from peers' disks, which had them anyway | As a file, which is a copy. Its end moves while trading goes on, and a donor must write it |
| When does the new book count? | Once it has caught up | At once. Liars could then hand out a true snapshot and keep its batches back. Books that wait for a block wait for every silent validator, so no reset would ever come |
| What does a reset wait for? | One account of time, which true bytes earn at 1 MB/s | Two tries for each donor, each timely or not. Those had three bugs |
| How is the snapshot's ledger proved? | By the root in the next header, once it is whole | By the recorded root too. Protocol 3 would then need a second way |
| How are the cuts since proved? | By the blocks' records, which the backfill fetches anyway | A running hash in the ledger. It would spare the wait for the backfill, but protocol 3 would need a second way |
| When is a slow download given up? | Never. It only stops keeping others from beginning | After a time, with the pace quartered for the next try. That threw away what had come |
| Does a validator with a book jump? | From 1,024 blocks behind, which is what peers' disks are sure to have | From 256, as before. The jump discarded a book that could have replayed |

**Protocol 3** has two files. This release signs its regular snapshots both as anchors and as checkpoints, takes a55afadd's checkpoints, writes a copy for it in a stall, and takes the snapshot out of its copy.
`make upgrade ARGS=-trials=books-third` passes a book in each direction between the real binaries, with trading going on and with one book left.

## What it costs

- A node with no book replays half a period on average, where a checkpoint on demand was some seconds old.
- An a55afadd node among new ones waits for the next snapshot, and must get it within 64 blocks. Upgrading it ends that.
- Liars with the true book can put a reset off for 2 s a block longer. With nothing true to give they gain 25 s, where a promise of a copy gained two minutes.
- Observers write snapshots too. Their checkpoints become deltas in return, and were whole books before.

## What was found on the way

- Once its batches took 640 MiB, gossip dropped a trailing book's *next* blocks first, though they held nothing yet. It now frees those that the book will need last.
- A false book that retired keys had signed would have replaced a trailing one before it had given the block that holds the book's hash. Only a node with no book takes such a one.
- My first consent came as soon as the only donor's offer lapsed, and no offer takes a consent back. So a restart of the last holder cost the book. `TestADownloadOutlastsARestartOfItsDonor` found it.
