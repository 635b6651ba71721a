# Bug 117: f liars and two lost disks reset the book

**Status: open.**

## How it showed

Liars commit a block whose batches only they and two honest validators have saved. Both of those lose their disks before they have passed the batches on, and the liars withhold them.
After 20 s the other 39 of 60 give up their books, and every resting order is dropped. No fill is lost. P30 allows a reset only if over two thirds have lost the book.

## Cause

It is what the fix of [bug 14](bug-14-liars-and-a-lost-disk.md) leaves. A commit proves two honest copies of a block's batches, and no book can go on without them.

## What was tried

That fix raised the copies from one to two, and made books wait for as long as a holder is silent. [Its entry shows](bug-14-liars-and-a-lost-disk.md#what-is-impossible) that no rule gives three
among 60, if blocks must commit without delay while 19 are down and 20 lag. It also shows that no part of the book can be kept once the batches are gone.

So a third copy would make [bug 118](bug-118-laggards-are-waited-for.md) reach 60 validators. And books that never gave up would stop trading for good. Neither was built.

## Cost

None, since nothing has changed.

## Tests

`TestBooksAreNotGivenUpForLiarsAndTwoLostDisks` in `internal/gossip` is an expected failure. It runs only the decision to give up a book, on the adverts of that case, and commits no reset.
In its control one holder has lost its disk and the other is down, and the books wait.
