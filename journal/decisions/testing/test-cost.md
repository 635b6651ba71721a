# What the tests cost

Status: current.

CI died half way through `make faults` with "no space left on device", on a disk that had at most 14 GB free before `make test`.
All figures are of single runs on 16 cores of a shared and very busy machine, with ext4.

## Where the disk went

| On 0166a32, from empty caches | At the peak | Left behind |
|---|---|---|
| `make test` | 6.2 GB, while the tests are compiled for the race detector | 5.1 GB: Go's build cache 3.4, its modules 0.8, the checkout with `node_modules` 0.8 |
| `make faults VALIDATORS=7` | 1.5 GB, of which the files' contents were under a tenth | The record, 17 MB |

The suspects were logs, leaked temporary folders and planted-bug builds. None mattered. **Pebble reserves 110% of a memtable, 18 MB, for each
write-ahead log** and keeps several for reuse, and a validator has three stores. So each took 204 MiB for about 15 MiB of data, and 60 would take 13 GB or more.
`ls` does not show it, since the files' lengths stay small.

| Option | |
|---|---|
| Smaller memtables | Not tried: 16 MiB is chosen to hold several peak blocks |
| Smaller memtables in the lab alone | Not tried: it would no longer run what operators run |
| **Reserve nothing** (`archive/disk.go`) | Chosen. `make faults VALIDATORS=13` now takes 0.3 GB: 22 MiB a validator |

The price is a slightly slower synced write. Medians of 300, alternating between the two, in two rounds:

| Write | Reserved | Not |
|---|---|---|
| 4 KiB | 0.36 and 0.38 ms | 0.43 and 0.44 ms |
| 400 KiB | 1.26 and 1.10 ms | 1.31 and 1.22 ms |

A run that ended left no temporary folder but Playwright's cache. One that was interrupted left its own, so the Makefile now gives the long
tests a folder that goes however they end.

## The lab's estimate

A validator's disk grows with the messages, and with the number of validators, whose votes and price reports it stores.
[`room.go`](../../../lab/run/network/room.go) is fitted to the runs of 7 and 13 above and to [13 minutes of the peak](../../runs/measurements/validator-cost.md). For `make faults` it gives
5.0 GB, and 1.2 more for the saved books. **That is an extrapolation: 60 were not measured.** `halyard-lab run` refuses to start with less; `join` does not check.

## Where the time went

| `make test` on 0166a32, from empty caches | Seconds |
|---|---|
| Fetching, building and lint | 115 |
| The packages' tests under the race detector | 80 |
| Go tests of whole networks, of which `cmd/halyard-lab` alone took 169 | 176 |
| Then, one after another: the book's model, the Node packages, the simulator | 16, 90 and 41 |

The lab's tests play workloads in real time, so they cannot be hurried without checking less. The last row now runs beside them, under the rule
that was there already: eight cores each. By those figures that saves 90 s on 16 cores and 150 s on 32, and nothing on 8; the whole was not timed again.
