# The disk and restarts, measured

These figures are for the design peak, with 3 million orders resting. [Performance](../../../docs/performance.md) has the other figures, and describes the machines.
Those of the hour with a cold store are from an earlier release.

## An hour with a cold store

The workload and checks of `make soak`, in one run on four validators of 4 cores, each on its own machine. They kept 4,096 blocks locally, and unfilled orders for 5 minutes.
One machine was lost after 38 minutes. The other three carried the whole load to the end, but the lab could not then check the run's record.

| Mean of the first validator | 0 to 15 minutes | To 30 | To 45 | To 60 |
|---|---|---|---|---|
| Disk without outcomes, GB | 3.1 | 4.6 | 5.1 | 5.3 |
| Memory, GB, of 16 GiB given | 3.9 | 4.1 | 4.2 | 4.3 |

The soak counts as level a last quarter that is within 10% of the third. On the three, the disk grew by 5 to 6%, and memory by 2 to 3%. Each then proved its first fill from the store.
An hour cannot rule out slower growth.

## What is written

One validator in [the rig](../../../lab/rig.md), over 256 s. The total is the process's own counter, and the rows are the growth of its files. What is kept is from the hour above.

| | MB/s written | Kept |
|---|---|---|
| The log of batches | 5.9 | About 2 GB, and up to 4 more while a third of the books trail |
| The book's checkpoints and snapshots | 5.5 | Up to 1.5 GB |
| Outcomes, fills and the ledger | 2.5 | 7 GB for each hour of `keep_outcomes`. With no cold store, 16 GB a day more |
| The engine | 2.3 | With no cold store, about 50 GB a day |
| History | 1.7 | About 4 GB for each hour of `history.keep_unfilled`, and 16 GB for each day of `history.keep` |
| **All** | **19.5, or 1.7 TB a day** | A cold store gets about 80 GB a day |

The target of 0.6 TB a day is **missed**. The batches alone nearly fill it, and half of their bytes are signatures.

## On an ordinary cloud volume

`peak.toml` for five minutes on four validators of 4 cores, each on its own machine, with no added delay. Their disks were capped at 3,000 operations and 125 MiB a second. These are the ranges of three runs.

| Accepted | Fill p50, ms | Fill p99, ms | Longest block, ms | Written | Most dirty | Broken promises |
|---|---|---|---|---|---|---|
| 99.4 to 99.8% | 392 to 576 | 1,436 to 5,739 | 1,147 to 1,276 | 20 MiB/s | 2 MiB | None |

The hosts lost 6 to 47% of their time to other guests, so the times say little about a quiet machine.
In one run a validator wrote [a backup](../../../docs/operating/runbook.md#backups) of 2 GiB to its own disk, in 47 s.

## Restarts

[A later run](../../decisions/recovery/one-snapshot.md#coming-back) had no fill for 28 s after all were killed.

A validator votes as soon as it has its ledger. It witnesses, and shows open orders, once [its book](../../../docs/internals/recovery.md#the-book) is current. Times are from the start of the process, with the load going on.

| | Book current after, s | Method |
|---|---|---|
| 4 of 13 restart | 10 to 21 | `comebacks-at-peak.toml` on separate machines of 4 cores with capped disks; one run |
| They return after 80 s away | Over 45 | The same run |
| All 13 are killed | 9 to 24, and no fill came for 18.9 | The same run |
| Both of two are killed, with a million accounts at 200,000 messages/s | 13 and 18; on 4 cores each, 23 and 26 | An earlier release, on 8 cores each of one busy machine; one run |

**The targets are missed:** 10 s until trading resumes, and 15 s after 80 s away. Reading the book takes 3 to 7 s, and up to 40 s of trading must then be matched again, at two to five times its pace.

After a run with liars the lab kills all 60 validators at once. On separate machines the slowest was then at work after 11.0 s in `stalling-liars.toml`, and 14.4 s in `faults-at-peak.toml`. Both pass its `recovers` check.

## The soak

`make soak` plays the peak for an hour to validators that have a folder for a store, and requires that the disk and memory are level and that the first fill can be proved.
It leaves outcomes out of the disk, since the lab needs them all for its checks. With `ARGS="-home DIR"` it only watches a validator that [a lab on several machines](../../../lab/machines.md) starts.
