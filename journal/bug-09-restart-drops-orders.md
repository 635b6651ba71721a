# Bug 09: a restart dropped every resting order, stop and TWAP

**Status: fixed.**

## How it showed

A quorum was stopped cleanly and started again, on intact disks. The book was reset, even if the other validators still had it.

## Cause

The book was only in memory.

## Fix

Each validator keeps a checkpoint and the batches since, and matches those blocks again at a start ([the design](saved-book.md)).

The fix had a bug of its own, which the storm found. Three of four validators were back within 4 s, so the gap did not count as a halt. They had forgotten the
gossip that had not committed, and their first block took quotes whose cancels the fourth held. A validator that has restarted now witnesses no cut within
`halt_gap_us` of the last, unless the chain has gone on without it (`witness/restart.go`). So trading resumes with cancel-only blocks.

## Cost

[Measured](saved-book.md#cost) with 2.3 million orders and one core for each validator: a checkpoint takes 2 s, and trading resumed 18 s after all were killed,
which is over the lab's 15 s. The peak was not run. The data folder's format changed.

## Tests

- `TestRestingOrdersSurviveACleanRestart`, `TestAnOrderFillsAfterEveryValidatorWasKilled` and `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll`.
- `TestASecondPowerCutDuringTheReplayLosesNothing`, `TestADamagedOrOldSavedBookIsHarmless` and `TestTradingResumesWithCancelOnlyBlocksHoweverQuickTheRestart`.
- The tests of `internal/savedbook`, `internal/replica/disk_test.go` and `internal/archive/steps_test.go`.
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
