# The book on disk

Status: current.

**Decision.** Each validator keeps one checkpoint of its book, and the batches of every cut since. Its book never moves to a height that it could not
reach again from those. [recovery.md](../../../docs/internals/recovery.md#the-book) says what an operator sees. Blocks still carry only fills.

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

[Performance](../../runs/measurements/performance-before-the-rota.md#what-the-fixes-cost) has the cost of all the fixes together at the peak, with no fault.

### All killed at the peak

Four validators carry the full peak for 45 s. All are then killed at once, and started a second later, while the load goes on.
They shared one otherwise idle machine of 32 cores with the load. These are the medians and ranges of three runs of each commit, taken in turn.

```sh
make build
bin/halyard-lab run workloads/all-killed-at-peak.toml --out out/killed
```

| | c6d6364 | 6e9f281 |
|---|---|---|
| Orders resting after the last cut before the kill | 3,099,856 (3,099,147 to 3,099,946) | 3,099,124 (3,099,093 to 3,099,282) |
| After the first new cut | 3,086,011 (3,085,073 to 3,097,565) | 3,087,937 (3,082,306 to 3,095,201) |
| After the first block that may trade | 2,861,644 (2,834,804 to 2,874,515) | 2,906,646 (2,872,569 to 2,991,021) |
| 90 s after the kill | 3,051,082 (3,043,328 to 3,056,939) | 3,063,389 (3,048,474 to 3,066,676) |
| From the kill until a client holds the first new cut's block, s | 13.4 (12.6 to 14.2) | 12.9 (12.8 to 14.4) |
| **From the kill until a client holds a new fill, s** | 21.0 (19.7 to 23.1) | **18.6 (17.5 to 21.1)** |
| Resets of the book; the checker's violations | none; none | none; none |
| Stale fills in the 60 s after the kill, by run | met, **0.76%**, met | **2.14%, 4.06%, 0.38%** |
| In the 30 s after those, by run | met, met, met | **0.21%, 0.67%,** met |
| Fill p99 in those last 30 s, ms | 1,210 (1,056 to 1,250) | 998 (875 to 1,229) |
| Most memory of a validator, MiB | 3,397 (3,330 to 3,425) | 3,434 (3,391 to 3,450) |

The first three counts are those of the headers, and they and the times were read from the clients' log with [package record](../../../lab/record). The lab's summary does not print them.
The count falls because the first blocks are cancel-only: they take cancels and expire orders, while new orders are refused. That nothing was lost is the checker's
finding. It holds each header's count to the outcomes that were served, and each fill to the order of the book.

- Every validator read its own saved book. A checkpoint of 3 million orders took 3.9 to 5.1 s to read, and the four books then had about 20, 95, 170 and 225 blocks to replay.
  All runs were killed at the same moment of the workload, so another moment may take longer.
- **The target for stale fills, 0.1%, is missed in every run of 6e9f281,** and in one of c6d6364. Those records were not kept. Later runs traced such fills to
  [bug 125](../../bugs/fixed/ordering/bug-125-restart-drops-waiting-cancels.md), which both commits had: a restarted validator threw away the cancels that had waited in its sockets.
- The load was not sustained in the minute of the kill, and was in the 30 s after it. The other three targets were met.
- The lab's `trading` allows 15 s from the restart to a new cut, and the slowest run took 13.5 s.
- The ranges of the two commits' times overlap, and the host was shared, so the difference between them is not shown to be a gain.

### The same, with bug 125 fixed

These are three runs of the same workload on such a machine, with the fix and the checker's `no_stale_fill`. The checker found no promise broken, and every target was met.

| By run | | | |
|---|---|---|---|
| Stale fills in the 60 s after the kill, of over 100,000 | 1 (0.001%) | 0 | 0 |
| Excused in the 90 s after it: the cancel was received just before the kill, and died with its validator | 5 | 25 | 215 |
| From the restart to the last validator's first receipt, s | 1.2 | 1.1 | 1.3 |
| From the kill to the cut of the first block that may trade, s | 14.3 | 14.0 | 16.0 |

Two shorter runs before the fix had 173 and 0 stale fills, and 13,590 and 7,856 excused. Their starts were slower, at 2.5 and 1.8 s, which favours the later runs.
The bug's own file compares starts of equal length.

**The one stale fill is not explained,** and its record was not kept. Its cancel was sent during the halt, and a validator that stayed up had received it before the fill.
The checker did not blame it, so the receipt came after the halt's end, or the quote came to rest after the first new block. In the second case it broke P52 of [the promises](../../../audit/promises.md).
There was a way for that to happen, which is [bug 134](../../bugs/fixed/ordering/bug-134-one-lanes-backlog.md): cancel-only blocks did not wait for one lane alone.
A run with one busy lane and halts of 15 s and 9 s, at a scale of 0.2, had no stale fill.

### On starved cores

Two earlier runs of four validators that shared four cores with the load, on a machine that was busy with other work. All were killed at once, and started a second later.

| Orders resting | Messages a second | Writing a checkpoint | Its size | Reading it | Longest gap between cuts |
|---|---|---|---|---|---|
| 1.32 million | 8,000 | 0.8 to 1.7 s | not noted | 5.6 s | 14.2 s |
| 2.28 million | 12,000 | 1.4 to 2.5 s | 220 to 250 MiB | 9 to 10 s | 18.1 s |

No order or outcome was lost in either, and all books were equal at the end. **The second run broke the lab's `trading`,** which allows 15 s from when the validators are up.
The check was left as it is. A reset took about 4 s, and dropped every order. The second run was meant to hold 3 million orders, but with one core each the
validators refused the rest of the preload.

### Other costs

- By arithmetic a checkpoint at the peak takes about 3 s of one core in every 70 s, and about 3 of 60 validators are writing one at a time.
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
