# Votes and bulk writes on one disk

Status: current.

## The question for separate machines

On volumes capped at 3,000 operations and 125 MiB a second, four validators at the peak stopped for 11 s every 70 s. The cut log's twins were the suspect, but no run had been made without them.
**Do four validators on such disks carry the peak for five minutes with no violation, and what does each change gain?**

One machine cannot answer that. Its validators share one page cache and one disk, which cannot be capped for each. The smallest set that can is four machines of 4 cores, and one of 8 for the load.

## What was built

- **No twins.** [A backup](../recovery/backup-and-restore.md) does their job.
- **One log of batches.** The cut log had a file for each cut, so a batch that two cuts read was written twice, and floors would have needed a second log. It is now records in segments of 8 MiB. A record lists batches by hash, and carries only those that are not on disk yet.
  Free segments are renamed and written over, so a sync changes no metadata. A start syncs the newest segment, where it synced every cut's file in turn.
- **Bulk files** (`background.File`): checkpoints, anchors, tables, volumes and scratch files. Each half MiB is written out before more is taken, and the writer then rests for as long as that took, times the number of such writers.
  Pebble's logs are written out each half MiB too, with no rest.

| Option for pacing | |
|---|---|
| One bucket at half the cap | It needs a setting for the disk's speed, and holds a fast disk to the default. Not built |
| One lock, so that one step is in flight | A cold store that hangs would stop every checkpoint, and validators that share a process in tests would wait for each other. Not built |
| A sync for each step | Each commits the file system's journal. `sync_file_range` does not, so the sync is used only where Pebble does not trust that call |
| **Rest as long as the step took** | Chosen. It has no setting and no lock |

## The runs

`peak.toml` on four validators with no added delay: 30 s to warm up, and 300 s measured. The hosts are AMD EPYC, at first without AVX-512, and their kernels let pages stay dirty for far longer than Linux's default of 30 s. Every run that was made is here, in order. Times are ms.

| Build | Accepted | Fill p50 / p99 / max | Longest block | Most dirty, MiB | Written, MiB/s | Stale fills | Violations | Most stolen time of a validator |
|---|---|---|---|---|---|---|---|---|
| a55afadd | **88.5%** | 571 / never / never | **8,405** | 941 | 36 | **0.21%** | **1,** no fill for 16 s | 12% |
| The same without twins | all | 275 / 476 / 942 | 664 | 57 | 24 | none | none | 9% |
| With the log of segments and bulk files | all | 293 / 614 / 2,489 | 414 | 2 | 24 | 0.008% | none | 25% |
| The same, after that host was replaced | all | 286 / 1,241 / 2,563 | 592 | 1 | 24 | 0.011% | none | 7% |
| The same, with stolen time sampled each second | all | 302 / 1,318 / 3,923 | 619 | 2 | 24 | **0.21%** | none | 25% |
| With floors, on other hosts, which have AVX-512 | 99.8% | 476 / 1,436 / never | 1,147 | 1 | 20 | none | none | **47%** |
| The same, after three hosts were replaced | 99.4% | 392 / 5,739 / never | 1,276 | 2 | 19 | 0.03% | none | **38%** |
| The same, with a backup of one validator | 99.6% | 576 / 1,842 / never | 1,274 | 2 | 20, and 27 on that one | none | none | **32%** |
| d907533f, with floors, on new hosts without AVX-512, and seed 77 | 99.7% | 349 / 1,380 / 4,116 | 973 | Not sampled | Not sampled | none | none | **26%** |

Before each run but the fifth, every host was kept busy for a few seconds. None lost over 3% of that to other guests, except one that lost 7% before the last. That said little about the next five minutes. The column is stolen time as a share of busy time, over the run.

**The twins were the whole of the stall.** Without them the load is sustained.

**Pacing bounds what is dirty, and its three runs before floors show no gain in latency from it.** The dirty pages fall from 57 MiB, which would take this disk 450 ms, to 2. The longest block is shorter in all three runs, but the slowest fills are later in all three.
In the last of them the late fills came while one host lost up to two of its four cores. In the two before they came about 288 s into both runs, on different validators whose disks were nearly idle.
The first guess was a fault that comes with time, but the next run had nothing there. It was not traced. One suspect was the log of cancels: it is rewritten through a draft, so it had become a bulk file although receipts wait for it. It no longer is.
Hosts this noisy cannot resolve a difference of 100 ms at p99, so the case for pacing rests on the dirty pages, and on the model below.

In `TestAVoteNeverQueuesBehindBulkWrites`, on a simulated volume with those caps, 24 MiB of bulk writes hold up a sync for 85 to 191 ms without pacing, and for under 25 ms with it. Drafts used to be synced each 8 MiB, which is 64 ms.

**With floors the lab calls the load sustained, with no violation, but it is not the clean run of the second row.** From 0.2% to 0.6% was shed, and 17, 57 and 50 useful cancels were refused as `unknown_outcome`.
Every validator lost at least 6% of its time in those runs, and most lost far more. In the second the machine that sent the load lost 30%, and fell 5 s behind. The disks were at a sixth of their cap.
Starved hosts are the likely cause, but no run of the build before floors was made on these hosts, so floors are not cleared. That needs a run on quiet ones.

The last row was an attempt at that. No host lost over 0.3% beforehand, so none was replaced, but one validator lost 26% over the run. It shed 0.26% in four bursts, and refused 31 useful cancels as `unknown_outcome`.
A burst began with a proposer that the others found mute or overdue, where its log was read. So the question is still open.

The backup had 2,049 MiB and took 47 s, written to the validator's own capped disk. Checking it afterwards took 25 s, and found that all 3,095,736 resting orders would survive.

All the runs took 36 core-hours.

## A block's syncs

Counted with `strace` on one of four validators, over 80 blocks, before floors.

| File | For each block | Why it stays |
|---|---|---|
| The record of signatures | 2.2 | A prevote and a precommit, and a proposal in its turn |
| The consensus log | 2 | The proposed block, so that a lock on it can be recovered |
| The cut's record | 1 | It runs beside the match. If all its batches are held it could wait for the next tick, but a power cut in between would leave a committed cut's batches unlisted |
| Witnessed outcomes | 1 | Before the prevote |
| The block, and the newest commit | 2 | They are in different folders on purpose: the commit must outlive `data/` |
| Finished orders, and their references | 2 | After the commit, and nobody waits for them |
| The folder of cuts | **0, from up to 1** | Only a new segment syncs it |

So only the last was saved. This round's consensus adds one for the prevotes of a lock, beside the consensus log's.

## A volume of their own

The record is beside the keys, so a home on one volume with `data/` on another already parts it from bulk writes. The consensus log's folder may now be a link or a mount.
A setting for that folder was rejected: the log would outlive a wiped or restored `data/engine`, and hold later heights than the engine, or those of blocks that were given up. A link goes with the folder that has it. No run was made with two volumes.

## Not built

The lab has no capped disk for real processes. `internal/testkit/cappeddisk` serves stores that take a `vfs.FS`, in simulated time. The engine's stores, the record and the anchors do not take one.
