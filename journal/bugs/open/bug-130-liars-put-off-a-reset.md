# Bug 130: liars put off a needed reset one after another, each for as long as a copy takes

**Status: open.** [The second fix](#the-second-fix) leaves 2 minutes and one download. [A review](../../decisions/operations/stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

Every honest book has been lost, so only a reset can restart trading. Each liar offers a copy, and sends it just fast enough to be waited for. In virtual time, 19 liars with a book of 4 MiB kept a validator
from consenting for 6 minutes. By arithmetic it was 27 hours with the largest copy at the design peak. Trading is promised within 30 s (P40).

## Cause

Donors were tried one after another, twice each, and [a reset waits for a download](../fixed/recovery/bug-38-too-few-books.md) that keeps up 1 MB/s.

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

- A copy is matched only once all of it has come, and is written to disk once more. With 19 liars that is up to 27 GB by arithmetic, or 60 GB with the oldest anchor ([peer-bounds.md](../../../docs/internals/attacks.md#lies-that-cost-memory)).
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

## The second fix

Two of the three downloads and 20 of the 22 minutes were choices.

| It waited for | Now |
|---|---|
| The first donor's download, before any other began | All donors are tried once the reset has been due for 2 minutes |
| Each donor's second download | Only if that begins within those 2 minutes, or the first failed by the asker's own disk or ledger. A later download outlasts one more stall of 5 s instead, and goes on from where it was if its donor restarts |
| Offers for 10 minutes, and 10 more after the first failure | Offers for 2 minutes, which is all that a holder got when there were no liars |
| 10 minutes for the blocks since an anchor | Only if the asker would fetch them. One that has pruned them does not wait |

**The proof for what is left.** Take a run in which the last honest holder needs 2 minutes to write its copy, and sends it at 1 MB/s. P92 forbids a reset before the last chunk. A liar that has kept the book sends the same bytes at the same times,
but for that chunk. So any bound on the liar is also a limit on the honest holder, beyond which every order is dropped. The same goes for an asker that is still fetching blocks.
Liars can add the time to read their false copies, and one more download at an asker whose disk they can fill.

**Cost.** An honest download that lasts over 2 minutes now shares the asker's link and disk with the other holders' copies, as it did only after a failure. A holder that first offers later is tried, and not waited for.

**Tests.** `TestLiarsPutOffAResetByOnlyTheTimeForOffersAndOneDownload` fails without it. `TestALateDownloadOutlastsAStallOrARestartOfItsDonor` holds what the second download was for. The expected failure stays.

**Closed as a limit.** The proof [was checked again](../../impossible.md), and stands. The guarantees state the bound. The expected failure is gone, and the test of the bound stays.

**Opened once more.** A review of the proofs found that this one does not cover the whole bug. Only the wait for one download is proved. The 25 s for offers and the 2 s for each block are choices. In the test, one liar with a snapshot of 24 chunks puts the reset off for 37 s. Nothing new was tried. `TestALiarWithATrueSnapshotDoesNotPutOffAReset` is the expected failure.
