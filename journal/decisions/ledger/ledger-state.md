# The ledger's state as an immutable value

Status: current.

**Problem.** At one moment a validator needs the ledger at several heights: the committed one to vote, an older one for a book that
trails, and one or more speculative ones. A peak block changes about 3,000 of 20,000 accounts and 4,000 of 200,000 filled-size records,
and every block needs a root.

**Choice.** A persistent Merkle crit-bit trie (`internal/core/trie`). A `State` is five of them and a small head. Speculation is undone by
dropping it, readers take no lock, and the disk's write batch is the difference between two versions. Set aside by reasoning, not built:
a mutable map with an undo log (one height at a time, and a lock for readers), and a balanced tree (its root depends on the order of
edits, so state sync would have to carry its shape).

All figures are from a shared 32-core Xeon with SHA instructions, 4 threads, while other work ran.

## Hashing

`go test ./internal/core/trie -bench PeakBlock -cpu 4`, uniformly random keys, edit and hash, three alternating runs on a nearly idle machine:

| | 3,000 of 20,000 | 4,000 of 200,000 |
|---|---|---|
| one goroutine | 5.5 to 5.7 ms | 16.8 to 19.1 ms |
| up to four (kept) | 3.9 to 5.3 ms | 11.8 to 12.6 ms |

Listing the changes takes 0.5 and 1.9 ms more. The aim was "a few ms", and the larger case misses it: the profile is mostly the walk
down cold nodes and SHA-256. A first run with `-cpu 1,4` seemed to show no gain from goroutines, and they were nearly removed; two
binaries run in turn showed otherwise. The serial version is one line away and was not committed.

## Checking a block

A voter takes the block's steps through the same `Draft` as the matcher, and requires the same body and header back. One comparison
then refuses everything that a list of special cases might forget. `BenchmarkPeakBlock` in `internal/core/ledger`: 20,000 accounts, 2,400
trades between 4,800 separately signed orders, 60 reports; three alternating runs of 8 blocks at a load average of about 30.

| Positions an account | Make | Check, signatures then execution (ca9dc1e) | Check, side by side (kept) |
|---|---|---|---|
| 1 | 49 to 55 ms | 86 to 93 ms | 58 to 70 ms |
| 20 | 78 to 87 ms | 113 to 116 ms | 81 to 92 ms |

At a load average over 100 the same runs took 155 to 317 ms to check, and the two versions could not be told apart. The test of an order
at placement takes 32 ns and allocates nothing.

**Still slow.** Every block visits every account to find who is due for liquidation. With 20 positions each, that was about a quarter of
making a block in a profile. It grows with accounts and not with orders. An index by distance from liquidation would remove it, at the
price of more edits for each changed account; it has not been tried.
