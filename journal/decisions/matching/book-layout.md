# Three million orders on one core

Status: replaced by [a flat book](flat-book.md).

**Problem.** Follow a peak block (120,000 actions) in 250 ms with 3 million orders resting, at 400 bytes an order with its signature,
while a match can be undone and the committed book can be read and saved. Every profile said the same: the time goes in waiting for memory.

All figures are from `go test ./internal/core/match -run none -bench Follow -cpu 1 -benchtime 20x`: `Run` and `Commit` through the real
ledger, on the lab's generator for `peak.toml`, after 40 s of flow to fill the nonce window. Signatures are stored but not verified,
which is gossip's work. The machine was a shared 32-core Xeon VM at a load average of 15 to 115, where one random read in 1 GiB took
332 ns. Runs of one build differed by 20% or more, so only large steps mean much.

| Median block | Bytes an order | Commit | What changed |
|---|---|---|---|
| 514 ms | 365 | b8728b3 | Paged slabs; evidence in chains of 64-byte cells; one sorted slice of IDs an account; a B-tree of levels |
| 358 ms | 348 | 150cf6c | Evidence in one piece, by size class; IDs in bounded runs, searched by interpolation |
| 312 to 430 ms | 348 | edf172f | Pages as slices: the nil check on a pointer to an array read a second cold line |
| 289 ms | 348 | bc3bd23 | Read ahead in tight loops (332 ms without, on alternate blocks of one run) |
| 275 ms | 343 | 32ad7c3 | 32 neighbouring prices to a tree key |
| 260 to 265 ms | 344 | 25da9a9 | Read ahead into the ledger's accounts too (three runs) |

## Where it stood

`matching-speed.md` has what was done next, and later figures.

| Target | Measured at 25da9a9 | |
|---|---|---|
| 250 ms a peak block | median 262 ms, worst 366 ms, with 2,182 fills | **missed** |
| 500,000 actions a second | 451,000 | **missed** |
| At most twice the time with 300,000 resting | 1.1 times: 235 ms with the same flow and 380,000 resting | met |
| 400 bytes an order | 344, counting used IDs and spare buffers | met for `peak.toml`'s batch sizes |

Two things would close the gap, and neither is in the book.

- **Huge pages.** This machine gives them only on request, and Go does not ask. With the whole heap advised (a throwaway patch to the
  benchmark), the random read fell to 175 ns and the block to **219 ms, 538,000 actions a second**, beside 265 ms without.
  Setting `/sys/kernel/mm/transparent_hugepage/enabled` to `always` should do the same; that was not tried.
- **The ledger's trie.** A profile gives 16 ms to finding each active account in it, and 19 ms to walking all of them for liquidations.

An order's proof grows with its envelope. When the whole preload is signed 100 to an envelope, as `halyard-lab` does it, an order takes
**498 bytes**. Sharing one tree among siblings would help there, but most siblings are cancelled in seconds, and a lone survivor would hold all of it.

## Choices

**One sorted list of IDs for each account** is the index by ID, the memory against replays, the message-rate counter and the list of
open orders. IDs are clock readings, so nearly every insertion is an append, and nothing is ever rehashed. A hash table was not built.
The first version was a single slice, which was a mistake: a rich account that backdates its IDs moves the whole slice each time.
`BenchmarkBackdatedIDs`, a block of 20,000 such actions and its undo, took **42 s** (b8728b3), and takes 13 ms with bounded runs.

**Evidence by size class.** Chained cells let all lengths share one pool, but reusing a chain meant a dependent miss for each cell: 12%
of the block. Size classes are written without being read. Their cost is that room freed in one class serves no other, so someone who
cycles a large book through every envelope size leaves each class at its peak until a restart.

**Reading ahead** gave less than expected. Independent reads cost 30 ns against 332, yet the first side-by-side run showed no gain at
all, and only alternating blocks within one process found the 13%. It is kept in two files named `prefetch.go`, and changes no result.

**Undo** relinks. A removed order keeps its record and its neighbours' names until the commit, so the journal is replayed backwards
with no search of the queues: 90 ms for a peak block. A second block can be stacked on the first by noting a place in the journal.
Committed depth is the live levels merged with the old sizes of those touched. Rare state (cancel marks, deadlines) is in
copy-on-write trees, where undo is an assignment.

**A checkpoint copies no order.** Records do not change, apart from their size, so it only stops their reuse, and the book copies an
account's IDs before it next writes them. With 3 million orders and four cores (`-bench Checkpoint`): capture 1 ms, the next block 318 ms,
writing 637 MiB 0.9 s on another goroutine, restoring 4.6 s.

**Work that still grows with an account.** A cancel of one market reads all of that account's IDs, once a block however many it sends.
