# Volumes, and a cold store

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

A volume's name in the store has its size. A copy of a running node can hold the first part of a volume under the same ID, and would otherwise overwrite the whole one.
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

## Not done

A node does not mend a store that has lost a file, and a wiped node does not adopt its old volumes. Frames carry their keys, so that can be added. Nodes that share a bucket do not share files.
