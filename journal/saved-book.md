# The book on disk

**Decision.** Each validator keeps one checkpoint of its book, and the batches of every cut since. Its book never moves to a height that it could not
reach again from those. [recovery.md](../docs/recovery.md#the-saved-book) says what an operator sees. Blocks still carry only fills.

## The design

| Part | Why so |
|---|---|
| The batches are those of the witnesses' log, kept for longer | A witness had synced them already, so the path of a vote gains no write. Only a validator that follows a block which it did not witness writes more |
| The checkpoint holds the ledger of its height | Matching a block needs the ledger before it, and the archive keeps only the newest |
| The archive saves each block's header and cut in the same write as the ledger | The ledger never waits for the book, so it may be far ahead. The engine's store may be pruned, and a log of the book's own could fall behind the ledger |
| A restart is a book that trails | There is no second way to apply a block. The check against each header, the fetching of gaps and the rules for giving up are those that run every day |
| A book is announced only once it is on disk | A book's height in an advert then means "saved", so witnesses can go on freeing a cut when a quorum's books are past it |
| Checkpoints are due by work, and validators begin at different phases | The replay is bounded in time and not just in blocks. Any third of the validators includes recent checkpoints, and a third is all that trading needs |
| Nothing is written at a clean stop | A stop and a crash then take the same path, so every restart tests it |

Why nothing is lost when all stop at once: every committed block has an honest witness. That witness had a saved book of the block before, or of the one before that
together with the cut between, and had synced the block's batches. It keeps them until a quorum's books, which are saved, are past the block.

## Options

| Option | Why not |
|---|---|
| Save the statements with each witnessed cut | It mends only the outcomes. It also adds a sync after the match, where today's overlaps it |
| Write a checkpoint only at a clean stop | It does nothing for a kill or a power cut |
| Keep every order in a database | Some 100,000 random writes a second, where the log is written in sequence and was there already |
| Keep two checkpoints | A damaged one is one validator's lost disk, which its peers make up for |

## Cost

Two runs of four validators that shared four cores with the load, on a machine that was busy with other work. All were killed at once, and started a second later.

| Orders resting | Messages a second | Writing a checkpoint | Its size | Reading it | Longest gap between cuts |
|---|---|---|---|---|---|
| 1.32 million | 8,000 | 0.8 to 1.7 s | not noted | 5.6 s | 14.2 s |
| 2.28 million | 12,000 | 1.4 to 2.5 s | 220 to 250 MiB | 9 to 10 s | 18.1 s |

No order or outcome was lost in either, and all books were equal at the end. **The second run broke the lab's `trading`,** which allows 15 s from when the validators are up.
The check was left as it is. A reset took about 4 s, and dropped every order. The second run was meant to hold 3 million orders, but with one core each the
validators refused the rest of the preload.

- **The peak itself was not run.** By arithmetic a checkpoint there takes about 3 s of one core in every 70 s, and about 3 of 60 validators are writing one at a time.
  While it is taken, a validator does not match one block ahead of the commit.
- The disk holds one checkpoint and a period's batches: by arithmetic 0.3 and 0.5 GB at the peak. The checkpoints add about half to what is written.
- Each block adds about 50 bytes for each validator to the ledger's write.
- A reset waits for its empty checkpoint, which holds the whole ledger.
- After a restart of over f, trading waits until 5 s after the last cut, however quick the restart was.
- Formats: the files of `data/cuts` moved to `data/book/cuts` and changed, and the archive has one more kind of key. No message changed.

## What is left

- A validator that jumps over blocks which were not empty cannot use its saved book. Those blocks had witnesses, so others have one.
- A release that changes matching, or the checkpoint's format, cannot read the books of the last. If every validator takes it at once, the book is reset.
- Observers keep no book on disk. They fetch one, as before.
