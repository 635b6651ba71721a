# Bug 38: trading stops for as long as too few books are in touch

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the fault tests, of the promises from outside and of the project's own records.

With one validator of four down, two others restarted. One book was left, and only empty blocks committed until the fourth came back. If it came back without
a book too, the book was reset, though an honest validator had all of it. The saved book ends that for restarts. This fix is for lost disks.

## Cause

A checkpoint needed f+1 vouchers, because the header's digest of the book can be forged. A reset needed a quorum with no book. Nothing covered the range between.

## Fix

[docs/internals/recovery.md](../../../../docs/internals/recovery.md#a-lost-book) has the rules.

- **One book is enough.** All validators sign a checkpoint at agreed heights, the *anchor*, and keep it with the batches since (`recovery/anchor.go`). A validator
  with no book takes those from one peer, and matches the blocks again against its own headers (`recovery/copy.go`).
- **If no copy can be had, the reset comes by itself** (`recovery/despair.go`). Those who have a book consent too, but only after f+1 others have, and only if they
  cannot get f+1 signatures for a checkpoint. If they can, they pass those on, and that checkpoint needs only one donor.
- Liars could witness with the last honest holder, vouch to nobody, and wait for its anchor to age. So a holder that f+1 have asked for 35 s, and that cannot get
  f+1 signatures, stops witnessing until they have its copy.
- A holder is content with f+1 signatures only if fewer than f+1 askers find that checkpoint too old. A checkpoint is asked of all its signers. After such a download has failed, the
  offers of all whose offers have ever failed are put off for a minute, in which the asker goes on asking and consents to no reset (`recovery/certified.go`).
- **A fetched book has an anchor before it is used** (`recovery/inherit.go`). Donors sign the checkpoints that they offer, and the asker keeps the checkpoint with f+1 signatures.
  One that takes a copy keeps its anchor and its batches.
- **Liars cannot put a reset off for ever.** While trading has stopped, a holder serves a checkpoint that it has discarded from its newest, which has the same bytes. So old signatures now give the asker the book.
  A download of a copy earns time only for as many bytes as a true one would have. An offer takes back no consent, so liars cannot spend their tries on one validator after another.

A hash in the header that resists forgery would need no anchor. It was set aside: it costs work for every order, and changes the header for every client.

## Cost

- Five new kinds of message, and the folder `data/book/anchor`.
- Every validator writes one more checkpoint every 256 blocks, or every 1,024 with 3 million orders, **all at the same height**. By earlier figures that is 1 to 9 s of
  a core every four minutes at the peak. Its effect on latency there was not measured.
- By arithmetic, about 3 GB more disk at the peak. A copy is then up to 2.6 GB, so one donor with 1 Gbit/s would need a quarter of an hour for 40 askers.
  Trading is stopped meanwhile. That size was not run. With 250,000 orders and 9,600 messages a second, on four real validators that shared four cores, the longest gap between cuts
  was 11 s (`workloads/audit/one-book-left.toml` at a scale of 0.08). With a few orders, trading resumed in 4 to 7 s from a copy, and in 14 s by a reset after a false one.
- A fetched book is written to disk twice, and each offer comes with signatures. The time that this adds was not measured.
- Outside a devnet, a validator's `keep_blocks` is at least 16,384, since a copy is checked against the blocks since its anchor. [Bug 111](../storage/bug-111-history-outlasts-blocks.md) has since raised that.
- Liars can still delay a reset: by 2 or 10 minutes in all, and by two tries each. A try lasts 5 s, and as long as a true copy would take at 1 MB/s. By arithmetic, 19 liars get about 4 minutes
  with a small book, and at the design peak over a day, if they spend 100 GB of true data on each validator. Some delay cannot be avoided: until its last byte, a liar's copy is the same as that of an honest holder
  on a slow link, and to give up on that one loses every order. Fetching from all at once has since shortened it ([bug 130](../../open/bug-130-liars-put-off-a-reset.md)). All of this needs every honest book to be lost, or all but f.
- An anchor is dropped once three in a row have not been signed, to bound the disk. That takes more than f faults for 768 blocks, while trading goes on and fewer than f+1 ask for a book.

## Tests

`TestOneHonestBookIsEnough` (the holder stays up or restarts; the others jump; the anchor is false), `TestALiarCannotKeepOthersFromTheLastHonestBook`, `TestACopyIsTakenOnlyIfItProvesItself` and `TestWhenAValidatorDespairsOfABook`.
`TestTheBookOfAValidatorThatJumpedIsEnoughByItself` and `TestABookThatCameAsACopyIsEnoughByItself` for fetched books, and `recovery/put_off_test.go` for the liars' delays.
With the saved books kept and removed: `TestCrashesOfOneValidatorAtATimeDoNotEndTrading`, `TestTradingResumesWithOneBookLeftAndOneValidatorDown`,
`TestTradingResumesWithOneValidatorDownAfterOthersRestart`, and the case that first showed it on real processes. The simulator no longer stops liars to end this stall,
and the adversary draws it, and finds it when the fix is undone.

## Attempts to break the fix

One liar of four kept two validators without a book for the 90 s that were watched, by passing on true signatures for checkpoints that only it would then be asked for; they now have it in 15 s
(a third case of `TestALiarCannotKeepOthersFromTheLastHonestBook`, and `TestLiarsCannotKeepASeekerBusyWithOldSignatures`). Liars could also content the last holder with signatures for a checkpoint
too old for the askers, so that it neither wrote a copy nor abstained (`TestAHolderIsNotSatisfiedWithSignaturesThatTheAskersCannotUse`); the reset that could follow was not run. Both are fixed.
Reading found no way to pass off a false book, or to get a holder's consent without an honest validator's.

A validator jumped and fetched a book, and the other three then lost theirs before the next anchor was signed. The book was reset, though an honest validator had all of it on disk.
That is fixed, as above.

A second reading found four more faults, which are fixed. A holder whose anchor was replaced while it wrote its copy never tried again, and liars could time that with their signatures
(`TestACopyIsWrittenAgainIfItsAnchorWasReplacedMeanwhile`). Nor did one that had yet to fetch the empty blocks that it had jumped over (`TestAHolderWaitsForTheBlocksThatItJumpedOver`).
A `keep_blocks` below the anchor's age left nothing to check a copy against (`TestAValidatorKeepsTheBlocksThatTheLastBookIsCheckedAgainst`).
And an anchor was synced in one piece, by all validators at once, so that every vote's sync could wait behind hundreds of megabytes (`TestAnAnchorIsSyncedAsItIsWritten`).
In a trial of the disk alone, beside two files of 400 MB, the slowest small sync fell from 320 to 400 ms to under 20 ms. That disk took 900 MB/s, and a slower one would have held up votes for longer.
No vote or match waits for an anchor otherwise, but writing it still takes a core of every validator for some seconds. Whether the sync or the core halved the pace on a busy machine was not measured.

A holder's wait for blocks that it had jumped over also applied to blocks that it had pruned, and put off a needed reset by a minute. The adversary found that in one disaster of about thirty,
with `keep_blocks` at 64. `TestAHolderDoesNotWaitForBlocksThatItHasPruned` failed, and passes.

The inheriting of an anchor was read for a late signature or a liar's copy that puts a useless anchor in its place. None was found, and no new test was run.

Liars' hold on a needed reset was measured in virtual time. With a true anchor's certificate and junk for its book, one liar put the reset off by 1 minute for a book of 32 MiB, and by 4 for one of 128.
By arithmetic, 19 can do so for 27 hours with the largest copy at the design peak. That is [bug 130](../../open/bug-130-liars-put-off-a-reset.md).
