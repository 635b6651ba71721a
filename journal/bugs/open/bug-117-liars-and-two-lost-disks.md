# Bug 117: f liars and two lost disks reset the book

**Status: open.** [A review](../../decisions/operations/stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

Liars commit a block whose batches only they and two honest validators have saved. Both of those lose their disks before they have passed the batches on, and the liars withhold them.
After 20 s the other 39 of 60 give up their books, and every resting order is dropped. No fill is lost. P30 allows a reset only if over two thirds have lost the book.

## Cause

It is what the fix of [bug 14](../fixed/recovery/bug-14-liars-and-a-lost-disk.md) leaves. A commit proves two honest copies of a block's batches, and no book can go on without them.

## What was tried

That fix raised the copies from one to two, and made books wait for as long as a holder is silent. [Its entry shows](../fixed/recovery/bug-14-liars-and-a-lost-disk.md#what-is-impossible) that no rule gives three
among 60, if blocks must commit without delay while 19 are down and 20 lag. It also shows that no part of the book can be kept once the batches are gone.

So a third copy would make [bug 118](../fixed/ordering/bug-118-laggards-are-waited-for.md) reach 60 validators. And books that never gave up would stop trading for good. Neither was built.

## A second reading

The proofs were read again by someone who had not written them. That no part of the book can be kept holds. That no rule gives a third copy holds for whole copies, and has one gap:
a block could bring each voter a coded share of its batches, so that more disks would have to be lost. Laggards would then wait for order data with every block, and it was not built.
It could not keep P30 either. A block commits with 41 voters, 19 of whom may lie. The other 22 are far fewer than two thirds, and if they lose their disks, nothing honest is left of it.

The two copies are alone only until the other books have pulled the block, which they begin to do at the commit. On 60 validators' gossip, with links of 80 ms, 19 liars that claim a small block and serve nothing,
and holders that advertise nothing, a third honest validator had all of it after 3.1 to 3.6 s in 60 runs. Both holders must fail within that time. A large block takes longer, which was not measured.

A change that had each book ask one peer for every lane was built. In a like test it took the median from about 4.0 s to 3.1, closed nothing, and was dropped.
Holders that pushed the block unasked were set aside on paper: they cannot tell this case from 19 down and 20 lagging, where each laggard would get 21 copies of every block.

## Cost

None, since nothing has changed.

## Tests

`TestBooksAreNotGivenUpForLiarsAndTwoLostDisks` in `internal/orders/gossip` is an expected failure. It runs only the decision to give up a book, on the adverts of that case, and commits no reset.
In its control one holder has lost its disk and the other is down, and the books wait.
`TestABlockThatTwoHonestValidatorsHoldSoonReachesAThird` holds the time until a third copy under 10 s.

**Opened again.** A stated limit is no fix. `TestBooksAreNotGivenUpForLiarsAndTwoLostDisks` shows the bug as an expected failure, beside the test of its bound.

## Dropping only the accounts that were touched

This was tried in the matcher, and is kept as `BenchmarkPartialReset`. A book skips one block, and drops every order of each account that has a statement or a fill in it. One run, on a second of `peak.toml`:

| Accounts touched, of 20,000 | Orders kept | Orders that the lost block called open, and that no book knows |
|---|---|---|
| 10,363 | 11% | 46,502 |

It fails in three ways, of which only the first can be mended.

1. **Nobody knows whom the block touched.** The statements are lost with the batches. A new protocol could have every block carry a filter of those accounts.
2. **Traders cannot be told.** A header's layout is frozen, and a released client learns of a loss only from its mark of a reset.
   With that mark, a client ends every older order as `book_reset`, so each order that was kept could fill after its owner was told that it had gone. Without the mark, the orders of the last column stay open at their owners,
   who may hold a proof of that. No outcome can end them, since nobody has their IDs, so a stop among them would silently never fire. A maker's protection that the block set would be gone as silently.
   Either way a loss that traders are told of becomes a wrong answer. A new kind of header would stop every released client at that block instead.
3. **P30 would still be broken.** At the peak nine orders in ten are dropped all the same.

So it was not built into the node. It would be sound only with the filter, a new kind of header and new clients.

**Closed as a limit.** The proof [was checked again](../../impossible.md), and stands. The guarantees state the bound. The expected failure is gone, and the test of the bound stays.

**Opened once more.** A review of the proofs found that this one does not cover the whole bug. Some number of lost disks must lose the book, but that two suffice holds only for whole copies. Coded shares, or holders that push a block at once, were not tried. Nothing new was tried. `TestBooksAreNotGivenUpForLiarsAndTwoLostDisks` is the expected failure.
