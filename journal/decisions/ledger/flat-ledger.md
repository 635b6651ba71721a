# The flat ledger

Status: current, but for its scan, which [a watchlist](../../tests/heavy-blocks.md) has replaced. It replaces the directory and the alarms of [a million accounts](million-accounts.md).

**The ledger's own benchmark takes 29% less time. By profiles, its part of a crash's block is a little over half of what it was, and still about three times its floor.** Every root, record and note is the same as before, in every protocol.
[The design](../../../internal/core/ledger/doc.go) is described apart, and so are [the tests that changed](../../tests/flat-ledger.md).

## The problem

A block of `BenchmarkBigCrash` took 857 ms of CPU, and 414 of those were the ledger's. The table sorts a CPU profile by the ledger's functions on each stack.
An ordinary block there has 9,000 trades, and names 9,000 accounts with 150,000 positions. It changes 3,000 of them, with 120,000 positions.
Both profiles are single runs on a busy machine, good to about a fifth. The second also has the work on bankruptcy and on the book that landed meanwhile, and a later one under more load gave 238.

| ms of CPU in a mean block | Before | After | Floor |
|---|---|---|---|
| Sealing accounts | 67 | 34 | 10 |
| Finding and valuing the block's accounts | 54 | 24 | 6 |
| Finding those that are due | 48 | 16 | 6 |
| Records of orders | 42 | 28 | 7 |
| Readying orders for their fills | 25 | 15 | 4 |
| The shadow's trades | 24 | 18 | 4 |
| Checks before trading | 20 | 9 | 4 |
| Notes | 20 | 2 | 1 |
| The matcher's trades, which are serial | 14 | 12 | 3 |
| Trials for the impact prices | 11 | 5 | 2 |
| Hashing fills, and the body | 9 | 7 | 4 |
| Bankruptcy, liquidation and the rest | 80 | 38 | 15, a guess |
| **All** | **414** | **208** | **66** |

The floors are counts, at the measured 7 ns for a prefetched cache line, 2 for a streamed one, 36 for a short hash among sixteen, 0.6 a byte for a long one, and 17 to value a position.

## Together

`BenchmarkVenue` takes a matcher's and a shadow's steps with no book, and lists the changes as the archive does. Its busiest accounts hold every market.
These are medians and ranges of three alternating runs against 168d8ec0, in ms for a block. Each benchmark had eight cores of a fresh machine of 32, beside the others.
The new code also had the variant below beside it, and the old did not.

| Venue | CPU before | CPU after | Time before | Time after |
|---|---|---|---|---|
| A million accounts, 400 markets, 9,000 trades | 391 (373 to 417) | 285 (277 to 288) | 129 (124 to 139) | 92 (92 to 94) |
| The same, with no trades | 2.9 (2.4 to 4.8) | **8.8** (7.2 to 9.2) | 2.4 (2.0 to 4.1) | 3.6 (2.9 to 3.9) |
| 20,000 accounts, 40 markets, 600 trades | 32 (28 to 33) | 22 (22 to 30) | 13.1 (11.6 to 13.6) | 10.8 (10.4 to 13.8) |
| 100 accounts, 10 trades | 1.5 (1.2 to 1.8) | 1.1 (1.0 to 1.3) | 0.9 (0.7 to 1.1) | 0.7 (0.7 to 0.8) |
| The same, with no trades | 0.27 (0.26 to 0.35) | 0.22 (0.21 to 0.31) | 0.22 (0.18 to 0.23) | 0.17 (0.17 to 0.25) |
| A voter's check of 2,400 trades, with signatures (`BenchmarkPeakBlock`, 20 positions each) | | | 38 (36 to 40) | 29 (27 to 29) |

In the first row, opening went from 6 to 8 ms, fetching from 22 to 10, trading from 32 to 21, and listing the changes from 43 to 26. **Sealing stayed at 27.**
Pages of 32 accounts in place of 64 (`maxPageAccounts`) took 275 ms of CPU there (261 to 297), and 10.9 with no trades, so they are no better.

**The scan loses to the alarms where positions are very many and few change.** These are medians of `BenchmarkAccounts` in the same runs, before and after:

| Positions for each of a million accounts | Bytes for each | A collection, ms | A block whose prices stand, ms | One whose prices move, ms |
|---|---|---|---|---|
| 0 | 197, 212 | 9, 9 | 0.4, 0.3 | 0.4, 0.8 |
| 3 | 652, 569 | 35, 19 | 1.2, 0.3 | 0.9, **5.3** |
| 30 | 5,172, 3,184 | 349, 257 | 1.1, 0.3 | 1.2, **130** |

`big-crash.toml` has about 650,000 open positions. For ten million or more, bring back an index for the accounts that have been quiet: a55afadd has one, in `ledger/dueindex.go`.

## Each change by itself

These are CPU times for a block, from profiles before and after on the busy machine, unless a row names a benchmark.

| Change | Gain |
|---|---|
| Tables of chunks, which keep the hashes of their branches | Sealing accounts 67 to about 40 ms, records 42 to 24, finding accounts 54 to 40 |
| A scan of exposures in place of the alarms, the watchlist and the cushions | 48 to 22 ms, and to 15 once the scan had a table of one cache line for each market and a prefetch that did not stall |
| Notes taken as each fill is stored, and not by taking the fills again | 18 to 1 ms |
| Flat sets of Traders and Tickets, and one valuation for the matcher, the shadow and all trials | Finding accounts 40 to 26 ms, trials 8 to 5 |
| Varints with no branch on their length, and a prefetched list of changes | Listing a block's changes for the archive 46 to 24 ms, in `BenchmarkVenue` |
| Changed positions wait beside the parent's list | The serial trades of `BenchmarkVenue` 32 to 24 ms. Its CPU fell by less than the noise, since the sealed Draft still copies once |
| Deposits' attestations in batches | 300 deposits 24 to 2 ms (`BenchmarkDeposits`). It was serial, and paid twice in a row: by the matcher, and by the shadow that it waits for |
| Hashing sixteen branches at once, small shelves, a voter's orders taken up by shard, a Ticket's own position, the review beside the survey | Not timed apart |

No benchmark had the deposits, since `BenchmarkBigCrash` leaves transfers out. A profile of one validator among 60 showed them: 0.9 s of 15.

## Choices

**How readers keep one height.** Three designs were counted, and only the last was built.

| Design | For each changed account | Why not |
|---|---|---|
| A mutable ledger, and a second one under locks for readers | Two writes in place | Dozens of callers hold old states: the archive, history, a trailing book, state sync, two speculative blocks. Each would need a lock or a copy |
| Versions appended to segments, with a table from slot to version | One write, and 4 MB copied for each block | Rules go by the order of addresses (the roll, delisting, the daily sweep), so it needs a sorted index besides. It also needs compaction, and reuse of closed accounts' slots |
| **Chunks that are copied on write, with a few loose accounts over shared arrays** | About 4 KB copied, most of it hashes | It keeps `State` a plain value, and the collector frees old versions |

**The root stayed.** Protocol 4 was free to commit to accounts otherwise, and these were estimated, not built, against six short hashes (0.2 µs) for a changed account:

| Commitment | Cost |
|---|---|
| A flat hash of each 16 leaves | Nine blocks of SHA-256, or 0.4 µs, and chunks would have to begin at fixed places |
| A lattice hash, with no tree | Two expansions to 2 KB, about 1.4 µs. It would spare the copying of hashes, about 1 µs |
| Each position its own leaf, or groups of eight | A maker changes about 6 of its 40 positions in a block, so the paths cost about what hashing all of them does |

None was clearly cheaper, and one root means no conversion at a decree, no second check for state sync, and no change to stored ledgers.

**Hostile addresses.** A depositor chooses any address, so nothing may assume that they are spread evenly. The search of a section starts from a guess and doubles its steps.
Addresses that crowd one section make it a longer list, which one goroutine edits and scans. The sets within a block have a random seed.

## Wrong guesses

- That the million accounts were the cost. After the first step it was the few thousand makers, whose positions were read or copied eight times a block.
- That taking the address of a field reads no memory. Go checks the pointer first, with the very load that the prefetch was to hide. That was a quarter of the scan.
- That what is fast for a million is fast for a hundred. The editor's fresh room and the scan's start in each section made a small block nearly twice as slow, until both were shared.
- That an account with a long list of positions is a maker. A closed position stays for its total of funding, so any old account has one, and the scan would have read it whole. Exposures now go by the open ones.
- That a slab which doubles is free. On a mass bankruptcy it wasted enough to fail the test of a block's allocation, so the ledger's slabs now stop at 16 KB.

## What stands in the way

- **Fresh memory.** An immutable state writes each block into memory that no cache holds: about 55 MB in a crash's block. Allocating is a quarter of sealing.
  The largest part is a chunk's hashes, 2.9 KB of which are copied to change 200 bytes. Keeping only the changed ones beside a shared array, as for accounts, would about halve that.
- **A maker still costs what it holds.** Its positions are read by the survey, valued, copied, encoded and hashed, and encoded again for the archive. Only a leaf for each position would end that, and it pays only for makers that change under a tenth of theirs in a block.
- **Every trade is made twice,** by the matcher and by [the shadow](../consensus/shadow-draft.md). Each takes about 1.2 µs against 0.3, and 0.6 on a venue small enough for the cache, spread thinly over the whole rule.
- **A fill's signatures are checked again** if they have left the memory of good ones. On a validator without AVX-512 that was 1.3 s of 15 in the falls, more than any other part of the ledger.
