# Cheaper fills

Status: current.

## The problem

A crash day needs about 20,000 fills a second. We profiled four real validators of 4 cores at the peak's 120,000 messages a second, with
the falls' mix from `crash-day.toml`, which gave 18,100 fills a second. They used 2.9 cores each, and the block's path from cut to
commit took 553 ms. The machine was shared, so these profiles show proportions better than they show times.

| Where a fill's time went | µs, before |
|---|---|
| The second execution, by a witness that had just matched the block | 12 |
| The first execution: trades, and sealing the block | 11 |
| Compaction in Pebble and LevelDB | 9 |
| Collecting garbage. Three in four objects were nodes of 64 old ledgers | about 12 |
| The signatures of the block's orders | 5 |
| Saving the ledger, on the consensus goroutine | 4 |
| History and its notes | 4 |
| Decoding and storing the block | 3 |
| In all | about 60 |

Most of that was work done twice, or done sooner than it was needed. So we removed work before we tuned any.

## A witness does not execute its own block again

The matcher makes a block through `ledger.Draft`, and a voter checks one by taking the same steps through another. A witness did both.
The second pass could catch only a matcher that misuses the Draft, for the rules are the same code.

Now a validator that has matched exactly the proposed header and body checks the cut and the signatures, and takes its own result. It does not
even decode the block. Any other validator executes every fill from the block, as before. The signatures are still checked, because a book may hold
orders that it took on the word of witnesses, and more than f liars must not get a forged order past an honest voter.

**What that gives up.** Suppose that a bug made the matcher produce a block which a replay refuses. Before, every validator refused it, and the
chain went on with empty blocks. Now those that matched it would commit it, and one that replays it would stop. The ledger's model, the simulator,
and the search for thefts all replay the blocks that they make, and in a real network every validator whose book trails does.

**Built both ways.** 8383e7c, which executes twice, and 665d0ad, which does not, ran alternately on an otherwise idle 32-core AMD EPYC VM. Each run had four validators
with `GOMAXPROCS=4`, and 15 measured seconds of the falls' mix, with 19,070 fills a second. To shorten the preload, 300,000 orders rested and not 3 million.
Every run was sustained and broke no promise, and every run is shown.

| | Executed twice | Once |
|---|---|---|
| Cores for each validator | 3.31, 2.99, 2.98 | **2.83, 2.77, 2.70** |
| Fill p50, ms | 935, 769, 744 | 797, 746, 745 |
| Fill p99, ms | 1,470, 1,102, 1,021 | 1,198, 1,030, 1,044 |
| Cut to commit, ms | 560, 459, 440 | 482, 445, 446 |

Dropping it saves 0.22 of a core at the median, or about 12 µs a fill, which is what the profile said. **It did not clearly shorten a fill.** The ranges overlap, the last pair was
slightly worse, and the machine grew faster as the series went on. The second execution had run while the proposal was on its way, so a vote seldom waited for it. We kept the change for the CPU.

## The ledger is saved every 16 blocks, in the background

CometBFT syncs each block to its own store before it is applied, so the ledger's write never guarded a fill. It only shortened a restart.
It now runs beside consensus (`archive/saver.go`), and an account that trades in 16 blocks is written once. Validators write at different heights.

A restart replays up to 16 blocks, or 32 if the disk is slow, where it replayed one. A block can be pruned only after 64, so they are always there.
The first block is saved at once, because an archive with no block is taken for a disk that has never held one.

## Old ledgers are let go

A validator kept its last 64 ledgers, in case it had to adopt a book of one of those heights. Each pinned all that its block had changed: about
400 MB on a crash day. A book never goes backwards, so the ledgers before its height are now dropped.

## Records of orders are kept in pages

The ledger remembers what each order has filled. Each record was a leaf of the trie, with a branch above it: two objects, and a walk
of about twenty cold nodes to find or to set it. A leaf now holds up to 32 records of one account (`ledger/pages.go`).

**A wrong guess.** We expected pages to make a lookup three times cheaper. In the matcher's benchmark they did not clearly help at all, since most of
the cold nodes are those that lead to the account. What pages save is hashing, saving and collecting. The lookups were cut another way: an account now
holds a bound above all its recorded IDs, and most orders that fill are newer than that, and need no search.

**These three changes were not timed.** The saving in the background (07a6d20), the letting go of old ledgers and the records (2caf0ae and 839953e) rest on the profile above.
No quiet machine ran them against their parents, so we claim no figure for any of them.

## Parts go only to those who need them

Every validator was sent every block through relays, though nearly all had built it already and voted on its sketch. In the falls, on 60
machines, a validator received 24 MB/s, against 7 when it was calm.

| Option | Why not |
|---|---|
| Everyone asks for the parts after failing with the sketch | A validator whose gossip lags pays a round trip in every block. With 19 down, its vote is needed |
| Send parts to those whose books are over 1 s behind, which peers know already | It misses those that are 100 ms to 1 s behind, and the news comes late |
| **A standing wish, which a validator changes when it begins or ceases to complete sketches in time** | Chosen. A laggard pays one round trip, once |

The wish (db553bf) was not run against its parent either, so the bytes that it saves were not measured.

## Smaller things

- LevelDB compressed CometBFT's blocks, which are signatures and hashes. It no longer does, and its write buffer is 16 MiB.
- Pebble merged nearly every flush of the history into the level below. It now waits for six. In 80 s at the peak, with one run each way, it
  wrote 250 MB for the history where it had written 354, and 57 MB for the ledger where it had written 76.
- The tree of a block's fills was built again to serve proofs. The body was encoded three times. Both are now kept from the block's sealing.
- After a gap in a price, every position is scored before any is deleveraged. That took 250 ms of one core, and now uses four. We did not time the change.

## What was left

- **A block's size,** about 220 bytes a fill. Most is a signature, a key and a Merkle path for each order. Naming each key once would save about a tenth.
- **The signatures.** A witness could skip those of orders that it had verified itself. The book would have to remember which those are.
- **Hashing accounts in a flat table** and not in a trie. The profile promised about 2 µs a fill.
