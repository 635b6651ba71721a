# Volumes, and a cold store

Status: current.

**The problem.** At the peak a validator wrote 39 MB/s, which is 3.4 TB a day, and kept over 100 GB of that for ever.

## Where the writes went

One validator under `strace`, for 90 s. The machine was busy and the lab delivered about a fifth of the peak, so only the shares count.

| | MB/s | |
|---|---|---|
| Outcomes, log and tables | 1.79 + 2.28 | Each block's were stored twice, as witnessed and as followed. Each copy went to the log, a table and a compaction |
| History, log and tables | 0.45 + 0.93 | |
| The cut log | 1.31 | Not this entry's |
| The engine | 0.45 | Likewise |
| The ledger and fills | 0.19 | |

## Options for the archive

| Option | Verdict |
|---|---|
| Pebble's own separation of values | Not built. Values still pass through its log, the witnessed copy is still a second one, and its blob files are rewritten, so they cannot move |
| Pebble's remote storage, or a file system that moves old tables | Not built. A compaction or a start would then wait for the store, and a stalled compaction stops writes, and so votes |
| Packs of blocks by height, with their keys deleted | Not built. Gaps, backfill and restored copies all ask which keys exist, and each would need a second path that could wait for the store |
| **Keys stay, and large values become references into append-only files** | Built. Every question about presence is unchanged and local. One mechanism ends the amplification and gives the files to move |

The price is about 400 bytes a block that stay for ever, and a second sync for a write with a large value. Outcomes under 16 KiB stay in the database, so that a witness under a light load syncs once.
The followed book reuses the witnessed one's references, which also saves encoding it again.

A volume's name in the store has its content's hash. A copy of a running node can hold the first part of a volume under the same ID, and would otherwise overwrite the whole one.
The name first had only the size. A review showed that a copy whose end was zeroed passed for a volume that a crash had left, and replaced the true one (bug 505).
It also found that a file which a killed `Put` had left in a folder counted as stored before its name was synced (bug 506).
A volume that a crash left without a trailer is not scanned: it is taken to span every height so far, which only keeps it longer.

## Options for history

`BenchmarkPeak/indexed`, 480 s of the peak, one run each, side by side on a busy machine. The cores include the archive's.

| | MB/s written | Cores |
|---|---|---|
| Segments of 8 MiB through the log, as before | 5.25 | 0.104 |
| The same as ingested tables, one for each key space | 3.46 | 0.101 |
| **Those with segments of 32 MiB** | **1.78** | **0.087** |

A minute's unfilled orders are then two or three overlapping tables, too few to be compacted before they are deleted. The price is up to 24 MiB more for a stream's tail, and more blocks to index again after a crash.
Turning the log off was rejected unbuilt: samples of accounts' values cannot be made again.

A reference for each chunk would have bounded nothing, since a chunk is a few hundred bytes. Sorted packs for each epoch would cost a quiet account's query one remote read for every epoch.
So a run of one series' chunks becomes a bundle under the first one's key, and a query reads only bundles that it lists. A rewind shortens a bundle by editing its stub, and needs no store.

## What nearly went wrong

- Peers' requests for old blocks were answered in the handler of the control link. A hung store would have held up that peer's witness round. With a store they are now answered apart.
- "What cannot be read is not here" would have told a wiped peer that the past was gone. A page now ends before such an item.
- The first design let the engine prune by the published height. With short blocks more can be unsaved than a small window holds, so it goes by the saved height.
- Transactions were first taken from the engine at the end of the local window, and so stayed for two windows.
- minio-go rewrites Amazon's host names to their dual-stack forms unless told not to, asks for a bucket's region if none is given, and takes a proxy from the environment. All three are off.

## Results

One validator at the whole peak then wrote 16.6 MB/s, of which the archive had 2.6 and history 1.4. The rest is the cut log, checkpoints and the engine, which this does not touch.
In that run's profile the archive took 0.07 cores, history 0.06, and Pebble's flushes 0.006; no compaction fell within its 15 s. The earlier profile of the peak had 0.05, 0.03 and 0.05, with blocks five times as long and on another day.
So compaction's cost has gone, compression has taken its place, and no fall in all is shown. The cost of a fill was not measured again.

Sixty blocks that the first release had stored were served the same after an upgrade and a move to a folder.

**A soak of 15 minutes at 3% of the peak was not level.** It had four validators, and a build that allowed 256 local blocks. The quarters had 62, 117, 159 and 199 MB of disk, and 401, 522, 563 and 590 MB of memory.
The volumes stayed at 6 MB, and the first fill was proved from the store. What grew was Pebble's recycled logs and the engine's log, which have fixed bounds that so light a load takes long to reach.
That run also kept outcomes for two minutes, and the lab called the 3,074 blocks whose outcomes had expired violations. The soak now keeps them all.

A second soak, of nine minutes at 30% of the peak on one validator, had 339, 771, 972 and 1,097 MB of disk, and 1,154, 1,652, 1,715 and 1,754 MB of memory.
So memory was level, and the disk missed the limit of 10% by 3 points, and its flat last 90 s prove little, since the busy machine had let the load fall behind. At the end the book's files had 742 MB, the engine 187, and volumes 49, with 121 in the store.

A reviewer then ran the soak as committed, for 24 minutes at 1% of the peak on four validators, beside a load of about 100 on 32 cores. **It failed twice, and gave no wrong answer** in 33,160 fills.
The first fill was proved from the store, and memory was level: 307, 369, 398 and 417 MB.

- The disk was not: 30, 63, 90 and 110 MB. Volumes began to move only in the 22nd minute, so a run that short cannot be. **No run has yet shown a level disk.**
- `live` broke once, with 10.5 s between two blocks. All four went on using the same CPU, gossiping and leaving each round within 50 ms of each other, and an empty block that needs no
  witness took 4.7 s. Other programs were writing heavily to the one disk. Slow syncs are inferred from that, and were not measured. The run was not repeated.

The reviewer also repeated the first soak's setting, for 200 s with outcomes kept for two minutes. There were 348 violations, all of `outcomes`, and those printed say that nobody has the outcomes of the first blocks.
That is the count of blocks in about 87 s, so expiry explains them, and it would explain 3,074 in 15 minutes.

The simulator hung on a write to a volume, since its disk reads the clock under a lock, and its clock stops a paused process.

## Not done

A node does not mend a store that has lost a file, and a wiped node does not adopt its old volumes. Frames carry their keys, so that can be added. Nodes that share a bucket do not share files.
