# Bug 130: liars put off a needed reset one after another, each for as long as a copy takes

**Status: open.** [A review](stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

Every honest book has been lost, so only a reset can restart trading. Each liar offers a copy, and sends it just fast enough to be waited for. In virtual time, 19 liars with a book of 4 MiB kept a validator
from consenting for 6 minutes. By arithmetic it was 27 hours with the largest copy at the design peak. Trading is promised within 30 s (P40).

## Cause

Donors were tried one after another, twice each, and [a reset waits for a download](bug-38-too-few-books.md) that keeps up 1 MB/s.

## Fix

- The first try is still of one donor. Once a try has failed, all donors are tried at once (`recovery/copyseeker.go`). The 19 liars now get 30 s, about as much as two do.
- Copies go to disk as they come, and one book is rebuilt at a time. Their batches are checked against the chain's cuts and kept once (`recovery/spool.go`).
- A reset waits for a try that begins within 10 minutes of when the reset fell due or the first try failed, and for that donor's second. Otherwise liars would offer in turn.
  No timer ends a download that keeps up its pace.

**What is left.** Liars can still put a reset off by three downloads and about 22 minutes: by arithmetic two and a half hours at the design peak, with an anchor as old as an honest holder's usually is.
They can also keep the batches of 16,384 blocks, which is the most that is accepted, and make each download about 13 times as long.
One download of that cannot be removed. A liar is a validator and can keep the true book. Until its last chunk it then does just what the last honest holder on a slow link would do, and to give up on that one loses every order.
For the same reason a copy that can be checked piece by piece was not built: it would stop only liars that have not kept the book.

## Cost

No format or message has changed. None of this was measured at the design peak, or with more than four real validators.

- A copy is matched only once all of it has come, and is written to disk once more. With 19 liars that is up to 27 GB by arithmetic, or 60 GB with the oldest anchor ([peer-bounds.md](../docs/internals/peer-limits.md)).
- After a failed try, every holder serves every asker, and an asker shares its link among all donors. So some holder needs 40 MB/s, as a lone one always did, and an asker 20 MB/s. The guide asks for 1 Gbit/s.
- An honest holder that first offers after those 10 minutes is still tried, but a reset that is due does not wait for it. With no liars the reset would have come long before, unless another holder's copy was failing all that while.

## Tests

`TestManyLiarsPutOffAResetForNoLongerThanTwo`, `TestLiarsGainNothingByKeepingTheirOffersBack` and `TestASlowHonestCopyIsTakenAmongLiars` failed, and pass.
`TestALiarWithATrueCopyDoesNotPutOffAReset` is an expected failure: one liar with a book of 16 MiB gets 44 s.

## Attempts to break the fix

The fix let liars fill the disk, and an honest copy that cannot be written fails. An anchor's age was found out only after 16,384 blocks' batches had been kept, so each try could leave those of another stretch of the chain.
The age is now checked first, which reads those blocks once more if the anchor is over 16,384 heights back (`TestLiarsCannotFillTheDiskWithTheBatchesOfOldBlocks`).
The code was also read for a way to spoil the shared batches, or to have a reset not wait for an honest donor's timely tries, and none was found.

**Opened again.** A stated limit is no fix. `TestALiarWithATrueCopyDoesNotPutOffAReset` shows the bug as an expected failure, beside the test of its bound.
