# A book is one snapshot and the blocks since

Status: current, but for when a trailing book takes a snapshot: see [replaying-or-fetching.md](replaying-or-fetching.md). It replaces the checkpoints on demand of [book-recovery.md](book-recovery.md) and [recorded-snapshots.md](recorded-snapshots.md), and the rule of 256 blocks in [restarts-at-the-peak.md](restarts-at-the-peak.md).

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

## Coming back

**Both targets are still missed, and a crash of all took longer than before.** `comebacks-at-peak.toml` ran once on 13 machines of 4 cores with capped disks, which lost up to 34% of their time to other guests. It had no violation.

| | Target | [Before](../storage/write-less.md#coming-back) | Now |
|---|---|---|---|
| Four restart: a current book after | | 10 to 21 s | 5 to 12 s for the replay, and under 20 until none trailed |
| Four return after 80 s | 15 s | A book after 40 s, over 100 blocks behind; one had none | A book after 4 to 6 s, which gains 5 blocks a second. The last trailed by 186 after 45 s |
| The others meanwhile | No slower | The fills' p50 rose from 341 to 422 ms | It fell from 664 to 601. Nobody wrote anything for the four |
| All are killed: no fill for | 10 s | 18.9 s | **28 s:** 11 with no block, and then cancel-only blocks |

- **My guess was that replay had become fast enough.** A returner matches about 10 blocks a second, on 3 of its 4 cores. Its profile is flat: the match takes about a third, and admission's summary, the ledger's own catching up, the mesh, the archive and the collector 6 to 7% each. 15 s needs 30 blocks a second, or a snapshot that is under a minute old.
- Long replays also [waited for their own checkpoints](../../bugs/fixed/recovery/bug-2340-replay-waits-for-checkpoints.md). That was mended after this run.
- **After the crash of all, five books were ready in 11 s,** of which 3 to 4 went on reading. The rest went on a backlog of 2.7 million units of work, mostly cancels that clients had sent again, at a second or two a block. The four returners were 300 to 550 blocks behind, and declined their turns. In the earlier run three of them had just fetched a book. The backlog is the next thing to cut.
- A proposer with over 16 blocks left to replay now passes its turn at once. Each had waited 2 s for its own book. That gain was not measured by itself.
- Reading 3.1 million orders on four cores took 2.2 to 2.4 s and 8.4 s of the processor. With a radix sort, frames decoded in place and admission's keys prefetched, it took 1.5 to 2.0 s and 5.3 to 7.0. Those are two runs of each, on a busy machine.
- [Bug 2230's refusal](../../bugs/fixed/ordering/bug-2230-a-restart-forgets-a-halt.md) of old orders after a start stays. It touches only an order that is over 5 s old, which the shipped clients have stopped offering.

## Checkpoints in a chain

Nine tenths of a checkpoint are signatures and Merkle paths, which S2 and zstd shrink by 4%. Each delta repeated all of those since the snapshot. Now each checkpoint is a base of the next, by a hard link, so they are written once.

In one run of the rig at the peak, a checkpoint was 80 to 128 MB every 39 s, however old the snapshot: 2.8 MB/s, where 3.8 was [measured earlier](../storage/write-less.md#bytes). The chain keeps up to 0.7 GB more on disk, and a start reads all of it.

**The total did not fall: 20.4 MB/s over 219 s by the process's counter, against a target of 7.** The old commit was not run beside it. By `strace`, half a minute with no checkpoint wrote 10.7 MB/s: about 5.8 of batches, 2.4 for the engine, 1.9 of outcomes and 0.3 for the ledger.
Later in a run the same took 14.8, so history and compactions are about 4. They were not looked into. The period cannot be longer while coming back is too slow.
