# Bug 09: a restart dropped every resting order, stop and TWAP

**Status: fixed.**

## How it showed

It was found by our review of recovery.

A quorum was stopped cleanly and started again, on intact disks. The book was reset, even if the other validators still had it.

## Cause

The book was only in memory.

## Fix

Each validator keeps a checkpoint and the batches since, and matches those blocks again at a start ([the design](../../../decisions/storage/saved-book.md)).

The fix had a bug of its own, which the storm found. Three of four validators were back within 4 s, so the gap did not count as a halt. They had forgotten the
gossip that had not committed, and their first block took quotes whose cancels the fourth held. A validator that has restarted now witnesses no cut within
`halt_gap_us` of the last, unless the chain has gone on without it (`witness/restart.go`). So trading resumes with cancel-only blocks.

## Cost

[Measured](../../../decisions/storage/saved-book.md#all-killed-at-the-peak) in three runs of 6e9f281, with four validators under the peak and 3.1 million orders resting: after all were killed, the first new cut committed
in 12.9 s (12.8 to 14.4), and the first fill came in 18.6 s (17.5 to 21.1). Nothing was lost. The target for stale fills, 0.1%, was **missed** in the minute after, with 2.14% (0.38 to 4.06), and the cause was not traced.
With 2.3 million orders and one core for each validator, a checkpoint takes 2 s, and the gap between cuts was 18 s, which is over the lab's 15 s.

With no fault, [all the fixes together](../../../runs/measurements/performance-before-the-rota.md#what-the-fixes-cost) (af213d3 against c18674b) raise a validator's data from 770 MiB (769 to 774) to 1,998 (1,992 to 2,012),
and its memory from 2,513 MiB (2,501 to 2,516) to 3,094 (3,058 to 3,122). This fix's share was not measured apart. The data folder's format changed.

## Tests

- `TestRestingOrdersSurviveACleanRestart`, `TestAnOrderFillsAfterEveryValidatorWasKilled` and `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll`.
- `TestASecondPowerCutDuringTheReplayLosesNothing`, `TestADamagedOrOldSavedBookIsHarmless` and `TestTradingResumesWithCancelOnlyBlocksHoweverQuickTheRestart`.
- The tests of `internal/store/savedbook`, `internal/orders/replica/disk_test.go` and `internal/store/archive/steps_test.go`.
- The simulator, the adversary, the lab's checker and the audit now refuse a reset unless a disk was harmed. The simulator finds the planted bug `cuts-are-not-synced`.
  Where they want a reset, they remove the saved books.

## Attempts to break the fix

The order of syncs was read for a crash at each step, for a second crash, and for a reset or a jump during the replay, and no loss was found there.
Two faults in reading saved cuts back were shown by tests that failed and now pass: the timer that gives up a book ran while the book's own disk was still being read, so disks that all stalled
for 20 s could have ended in a reset (`TestABookIsNotGivenUpWhileItsOwnDiskIsBeingRead`); and a cut that committed only after the replay was sought from peers but not on the own disk
(`TestACutThatCommitsOnlyAfterARestartIsReadFromTheOwnDisk`). A jump and then a restart of all, on whole validators, loses nothing (`TestTheBookOfAValidatorThatJumpedOutlivesARestartOfAll`),
unless every other book is lost too, which is [bug 38](bug-38-too-few-books.md).

## A fault of the first fix

`make faults` restarts all 60 validators at its end. With a checkpoint only every 512 blocks, each replayed all 354 blocks of the run, and the slowest took 26.5 s where the limit was 18 s.
A small book is now saved every 64 blocks, and the slowest took 7 s. The period of a book of over half a million orders is as it was.

Later, four real validators on one ext4 had their power cut 20 times. They traded again each time, and served every row that had been shown.
