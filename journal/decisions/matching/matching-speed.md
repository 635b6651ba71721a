# A second pass at the matcher's speed

Status: current.

**Problem.** `book-layout.md` and `matching-bounds.md` ended with four misses: 262 ms for a peak block against 250, 498 bytes for an order
from a large envelope against 400, 456 to 534 ms for a block of mass liquidation against 300, and no trades for some blocks after a 20% gap.
Matching is also on the path of every fill: on 60 real machines it took 105 of a fill's 772 ms, and an eighth of that went in walking all accounts.

## What was changed

| Commit | Change | Why |
|---|---|---|
| 932382c | Records, levels and evidence are mapped outside the heap, in huge pages | They counted double under the collector, and random reads missed the TLB |
| 577ea60 | Four neighbours in an envelope of eight or more share their seal and upper path | 498 bytes an order |
| c205811 | A flat directory of accounts beside the trie. The search for liquidations starts on another goroutine as soon as prices are set. Statements, depth and the ledger's hashes are made side by side | 35 ms a block in the trie; three idle cores |
| 3be7221, ee5d844 | Keys inside trie leaves; shelves of prices found by hash; a radix sort for depth changes | The next lines of the profile |
| 7bf2ef9 | After a gap, the side with the fewest orders is cleared first | See below. The only change of a rule, so the model changed with it |
| 5f1636a | Less garbage | 577ea60 had let a buffer escape to the heap, once an order |

The commits were not timed one by one on a quiet machine, so no gain below can be given to any one of them.

## Results

`go test ./internal/core/match -run none -bench Follow -cpu 1 -benchtime 20x` and `-bench Crash -cpu 4 -benchtime 1x`, on an otherwise idle 32-core
AMD EPYC VM. Old and new ran alternately, three times each, and every run is shown. The rows of one run ran at the same time, as separate
processes. The 50,000-action row is `Follow/3M` with `-cpu 4 -benchtime 30x` and `rate = 50_000` in `peak.toml`.

| | Before, 472f551 | After, 25b4562 | Target |
|---|---|---|---|
| Peak block on one core, median ms | 235, 243, 242 | 253, 239, 213 | 250: **borderline** |
| Its worst block, ms | 310, 281, 408 | 346, 367, 297 | |
| Thousand actions a second | 497, 483, 477 | 469, 478, 540 | 500: **missed** in two of three |
| The same with 380,000 resting, median ms | 216, 230, 234 | 248, 233, 256 | at least half: met |
| Bytes an order; preloaded by 100 | 344; 498 | 312; 332 | 400: met |
| 50,000 actions on four cores, median ms | 118, 114, 134 | 107, 110, 129 | |
| 5% fall at peak: worst match, ms | 479, 379, 457 | 364, 376, 351 | 300: **missed** |
| 20% fall at peak: worst match, ms | 544, 590, 490 | 577, 577, 588 | 300: **missed** |
| 20% fall: fewest trades in a block | 0 | 66 | some: met |
| Worst check of either, ms | 189, 166, 176 | 133, 146, 127 | 300: met |

**On one core there is no gain**, although the book did get its huge pages, and the small book is somewhat slower. The guess that huge pages
would give the 17% of the earlier experiment was wrong here; that one covered the whole heap, on another processor. More frequent collection
(below) explains about 8 ms a block, and the rest was not found. What is clear is the memory, the end of the pause, and a faster match and check after a 5% fall.

The same comparison before the last two commits, at f669cfc, gave 216, 247, 224 ms before and 234, 251, 246 after on one core; 125, 125, 130 and
101, 116, 96 for 50,000 actions; 461, 398, 425 and 300, 401, 393 for the 5% fall; and 539, 598, 543 and 508, 534, 610 for the 20% fall.
In a third series on that kind of machine, 472f551 took 263, 266 and 250 ms on one core, so the noise is as large as the changes.
On the busy Xeon, side by side and twice each, it took 329 and 347 ms, and 5f1636a took 273 and 289.

## Choices and mistakes

**Off the heap did not come free.** The benchmark runs with Go's default pacing, so a heap a third the size is collected three times as
often: about 65 ms of marking every seven blocks, which on one core falls inside the timed blocks and raises the worst of them. A validator
has its own pacing and spare cores. The benchmark was left as it is, except that its bytes now include the mapped ones.

**Mapped memory is released by the collector**, through a cleanup, and not by a `Close`. A book is dropped in several places, and a
checkpoint may still be reading it, so a `Close` would need a count of users, and a mistake would be a crash or a gigabyte leaked. The cost is
three calls of `runtime.KeepAlive`, and a delay until the next collection. The first 4 MiB of each pool stay on the heap, so small books map
nothing and the race detector sees them. Heap profiles no longer show the book.

**Sharing in fours**, not by whole envelope: most siblings are cancelled within seconds, and a survivor would hold the whole tree. In fours it
holds its own proof and one byte more. The book compares bytes with the last string that it stored, so sharing needs no index and cannot
change what an order's evidence is.

**The directory copies 8 bytes an account for each block.** That is 160 KB at 20,000 accounts. Like the search for liquidations, it would need
rethinking at a million.

**Reading ahead into new senders' accounts gave nothing**, and was not committed: on alternate blocks of 40,000 actions in one process, on
the busy machine, the medians were 98.9 ms without and 99.5 ms with. What is left of the profile is flat, and nearly all of it is the one serial loop.

**The pause after a gap.** A 20% fall strands about a third of the book, and a block drops 32,768 of those. With the markets taking turns,
three blocks had no trade, and all 40 markets traded again in the eleventh. Clearing them in market order still left a block with none, since
the first market is the largest. With the smallest side first, the worst block has 66 trades. The largest markets still wait, and bankrupt
accounts are still deleveraged meanwhile. These counts do not depend on the machine.

## A third pass: less garbage, and the misses remain

**Profile** (busy Xeon). On one core a peak block allocated 31 MB in 62,000 pieces, but marking was only about 13 ms of a mean 284: the
collector makes the worst blocks, not the median. After a 20% fall, over a third of the worst block went in dropping the orders of emptied
accounts and stranded ones, one cache miss after another, and about a sixth in regrowing lists by a quarter at a time.

**Changes** (87cadc5, and eca94e9, whose subject is wrong: it holds the code for `book` and `match`). Those drops now read ahead, and the
lists double. A full run of IDs is split without being copied twice, and IDs are compacted half as often. Trades keep no undo until a block
has a fill-or-kill. The deleveraging queues are sorted side by side. Reading ahead for a cancel had fetched the wrong line of some
neighbours. No block changes: old and new gave the same header and depth for all 174 blocks of the two crashes at peak, preload included.

Same commands and kind of idle machine as above, 277f304 against these changes, alternately, with every run shown. In series 1 the three
benchmarks ran at the same time. Series 2 was run because that was so noisy; in it `Follow` ran alone, and then the two crashes together.

| | Before, 1 | After, 1 | Before, 2 | After, 2 | Target |
|---|---|---|---|---|---|
| Peak block on one core, median ms | 237, 226, 259 | 275, 212, 256 | 214, 202, 226 | 210, 200, 213 | 250: **borderline** |
| Its worst block, ms | 332, 363, 354 | 454, 291, 349 | 287, 319, 316 | 307, 295, 328 | over 250 in every run |
| Thousand actions a second | 499, 501, 444 | 425, 557, 450 | 549, 554, 512 | 548, 573, 546 | 500: **borderline** |
| 5% fall at peak: worst match, ms | 416, 499, 401 | 417, 371, 456 | 305, 319, 323 | 322, 320, 389 | 300: **missed** |
| 20% fall at peak: worst match, ms | 848, 541, 565 | 591, 432, 594 | 834, 522, 523 | 432, 451, 457 | 300: **missed** |
| Bytes an order | 312 | 318 | 312 | 318 | 400: met |

**Only the 20% fall is faster by more than the noise**, by about 70 ms, and only series 2 shows that clearly. A peak block allocated 24 MB
with most of these changes in, but neither it nor the 5% fall is measurably faster. One core met its targets in every run of series 2, old
code and new alike, and the new code missed them in two of three in series 1. The series ran on different VMs, so running alone may not be
the whole reason. A first pair of runs on the busy Xeon, 272 ms and then 217, promised a gain that was not there.

An ordinary peak block already takes about 200 of a crash's 300 ms, nearly all in one serial loop. Meeting that target probably needs the
loop spread over cores, or a bound on the orders that a block trims, which would change a rule. Neither was tried.
