# Writing less, syncing less and holding less

Status: current, but for [the period](../recovery/a-quick-start.md#the-period). It replaces the warm memory of [the calm tail](../consensus/the-calm-tail.md), and the fixed period of [the saved book](saved-book.md).

**Memory with no limit fell by over half, and a block waits for two syncs fewer. The processor's time did not fall, and the bytes fell by an eighth at most: 0.6 TB a day is missed by nearly three times, and so are both times for coming back.**

Unless it says otherwise, a figure is from one run of `halyard-lab rig` at the peak, where the validator shared three cores with its load on a very busy machine. Bytes and heaps are sound there, and times are not.

## Bytes

The total is the process's own counter. The rows are the growth of files, which misses Pebble's reused logs.

| MB/s at the peak | Before, 115 s | After, 256 s | Floor | The floor is |
|---|---|---|---|---|
| The log of batches | 6.65 | 5.9 | 4.4 | 3.0 of signatures, 1.1 of actions, and the frames |
| Checkpoints | 6.6 | 3.8 | 0.9 | Each lasting order's evidence once |
| Anchors | 3.2 | 1.7 | 0.3 | One in 17 minutes |
| Outcomes | 1.9 | 1.9 | 1.6 | Measured below |
| The engine: its log, and its store | 1.9 | 2.3 | 1.2 | Each block twice |
| History | 1.4 | 1.7 | 1.0 | |
| The ledger, fills and endings | 0.6 | 0.5 | 0.3 | |
| **All** | **22.5** | **19.5** | **9.7** | |

**Only the first row's difference is a gain.** The first run was short, began before its first anchor, and had compacted less. On 60 virtual machines the mean fell from 21 to 17 MB/s, with all of that day's other changes.

**So 7 MB/s is below the floor** while each validator syncs every signature and keeps outcomes and history. The plan counted on a log of 2 MB/s, without most signatures. But a batch is synced before anybody knows which of its orders will rest or fill, and peers must be able to verify what it serves them.
Only the signatures of envelopes that just cancel are known to be useless by then. Those are about 1 MB/s, by arithmetic, and leaving them out needs a new hash for batches.

| Option | Gain | Verdict |
|---|---|---|
| Compress each batch with Snappy; S2 does the same | 12% of the log, at 0.8 to 1.2 GB/s | **Taken.** It needs no state, so damage spreads no further than before |
| With zstd; with S2's better mode | 10% at 190 MB/s; 12.4% at 540 | |
| A dictionary of keys for each segment | About 19%, by arithmetic | Not built. One damaged page would cost a whole segment |
| A period by the measured time of matches | None yet: see below | **Taken** |
| Anchors twice as rare | About 0.2 MB/s, by arithmetic | Not built. The deltas grow by nearly as much, and a copy doubles |
| Deltas on deltas | 1 to 2 MB/s, by arithmetic | Not built. A start would read the whole chain |
| Outcomes in columns, with IDs and prices as differences | 484 to 392 kB a block | Not worth a format. Of the rest, 134 kB are addresses and fingerprints |
| [Blocks in Pebble's blob files](write-less-blob-files.patch) | 2.47 to 2.25 bytes for each at the peak; 3.04 to 2.03 in a crash (`BenchmarkStoringBlocks`) | Not taken, since it changes Pebble's format for 0.15 MB/s. A young chain writes 3.5, since CometBFT's decimal keys interleave |

I guessed 100 bytes for an order in a checkpoint. A live one takes about 200, since it has its own signature and Merkle path. Preloaded ones share theirs, so short runs understate both checkpoints and anchors.

## The period, against the time to come back

A checkpoint is due when the matches since the last have taken `replayBudget`. That is held to between 32 and 97 s at the peak.

| Period | Deltas, MB/s | Blocks to replay, at most | Seconds, at the 55 to 110 ms a block that were seen |
|---|---|---|---|
| 38 s, as measured | 3.8 | 150 | 8 to 17 |
| 97 s, by arithmetic | 1.5 | 390 | 21 to 43 |

Replay did not become three times as fast, so the period stays near its shortest, and will lengthen by itself as matches get quicker. The budget was first 8 s. It is 5, since a replay took up to twice as long as its matches had.

## Coming back

`comebacks-at-peak.toml` ran once on 13 virtual machines of 4 cores with capped disks, with no violation. That build had the budget of 8 s, and still wrote a fetched book three times.

| | Target | Seen | Where it went |
|---|---|---|---|
| All are killed: no fill for | 10 s | **18.9 s** | 1 to start, 4 to 7 to read the book, 3 to 17 to replay, and then cancel-only blocks |
| Four restart: a current book after | | 10 to 14 s for the replay, and about 21 until none trailed | |
| Four return after 80 s: a book after | 15 s | **40 s,** still over 100 blocks behind. One had none after 45 | 9 until state sync threw the saved book away, 18 until donors' checkpoints were proved, and 13 to fetch one |
| The others meanwhile | No slower | Sustained. The fills' p50 rose from 341 to 422 ms | Each donor spent 12 to 21 s on a checkpoint, twice |

What was changed:

- **The book is read while the engine starts,** and the history's index waits up to 10 s for the replay. It had taken a quarter of the samples then.
- **Peers serve two minutes of batches, from their disks.** They used to have 45 s in memory. This also mended [a halt](../../bugs/fixed/ordering/bug-2100-witnesses-abstain-for-returners.md).
- **A fetched book is written once,** and not to a spool, an anchor and a checkpoint. On capped disks that had taken 28 to 47 s. It has not been timed since.

What stands in the way:

1. **Reading the book** takes 4 to 7 s. One goroutine stores every order, and pays for the first touch of every page.
2. **A replay is bound by the processor,** at about 80 ms of it for a block's match, beside the live gossip.
3. **After a minute away, state sync discards a book that could replay,** though the ledger had fetched half of the blocks by then. Replaying would take about as long as fetching does, and burden no donor. That was not tried for lack of machines.
4. A start took 0.9 s to index the log of batches, before its files were read side by side. It reads a head for each record, so after a power cut it needs some 10,000 reads. A summary for each segment would make that 200.

## Syncs

By `strace`, for each of 60 blocks. The rig's validator proposes them all, so one among 60 has 2 of the record and not 3.

| File | Before | After | In the way of a commit | Why it stays |
|---|---|---|---|---|
| The record of signatures | 3 | 3 | Each | No signature may leave before it |
| Witnessed outcomes, and their reference | 2 | 2 | **1, from 2** | They are synced side by side. A start drops a reference whose bytes are torn, and no vote relied on it |
| The consensus log, and the prevotes of a lock | 2.9 | 2.95 | 1 | The log's second runs beside the prevotes'. It holds the votes that are handed back to a validator in doubt |
| The block, and the copy of its commit | 2 | 2 | **1, from 2** | Side by side. A commit without its block is what a lost disk leaves too |
| The followed book, and its endings | 2 | **0.24** | None | Eight share a write. Until then the witnessed copy is on disk, and a replay gives them again |
| The log of batches | 7.2 | 7.3 | None; one runs beside the match | About six are for cancels' receipts |
| **All but the log of batches** | **12.0** | **10.3** | **6, from 8** | |

`TestAPowerCutBetweenAWitnessedBlocksTwoSyncsLeavesASoundArchive` and `TestWitnessedBooksShareAWriteAndOutliveAPowerCutBeforeIt` cut the power at those points. The gain in time was not measured by itself.
One sync for the outcomes would need a start to search the end of a volume, and would save no time.

## Memory

| MB of live heap at the peak | Before | After |
|---|---|---|
| Batches kept for laggards, and their index | 362 | About 100 |
| Outcomes that were read back, and stayed decoded for ever | About 200 | None after 5 s |
| The index of the log of batches, for each minute of it | 22 | About 11 |
| All, with the book's and admission's | 1,560 | 1,020 |
| **Resident, MiB, with no limit** | **7,823** | **3,446** |

On 13 machines it was 3,424 to 3,510 MiB, and 4,189 while they wrote checkpoints for peers. A gigabyte of that is the collector's headroom, which `memory_mib` takes away.

**Warm memory was taken out,** and [later came back with a lower bound](../matching/warm-before-a-crash.md). It took 3 GiB, and 0.19 cores for the first minute on virtual machines. A collection now comes each 5 s, and takes about 0.2 s of one core.
It has a price. In the falls of `big-crash.toml` on 60 machines, copying and clearing memory took about 0.5 cores, where it had taken 0.2 with warm memory and an older matcher. Some of that is the first touch of new pages. The calm tail was not compared.

## The processor, and a limit of 2.5 GiB

Three rigs ran side by side on a fresh machine of 32 cores, three times for each commit, in turn: ab1a221b and 76bb7af9. The later one has everybody's changes of that hour. Each measured 20 to 30 s, just after the preload.

| | Before | After |
|---|---|---|
| Checkpoints, history, compaction and the archive at 500,000 messages a second, in cores | 0.50, 0.51, 0.82 | 0.47, 0.53, 0.55 |
| The log of batches there | 0.01, 0.01, 0.09 | 0.05, 0.07, 0.08 |
| Those four with a million offered | 0.48 to 0.51, for 514,000 to 643,000 carried | 0.62 to 0.67, for 806,000 to 872,000 |
| The peak with `memory_mib = 2560`: resident, MiB | 2,339 to 2,343 | 2,335 to 2,340 |

**The aim of 0.25 cores is missed by twice, and nothing here gained.** Compressing the log costs 0.05. Checkpoints take 0.2, the archive 0.15, of which most is zstd, and history 0.11. Whether history keeps up at a million was not looked at.

Both commits carried the peak within 2.5 GiB, and never said that they were short. **Half a minute proves little.** In five minutes on starved cores, before the cuts above, that limit was passed by a gigabyte: checkpoints took up to 35 s there, and the book reuses no memory meanwhile. That run was not repeated.

## A capped disk in the lab

Every store reaches the disk through Pebble's `vfs.Default`. So `halyard-lab run --capped-disks` replaces that in each validator's process, which needs no privilege. Reads and CometBFT's log go round it.
In one run of four validators at scale 0.2, a sync queued for at most 29 ms.
