# Bug 211: a disk that was full for a moment left a validator that never voted again

**Status: fixed.**

## How it showed

A tester of the operator's tools took one of four validators down, and filled another's disk for 3 s. Usually that validator exited, as the guides say.
But on one try in a few it kept running, reported that it was voting and ready, and signed nothing. The chain stayed halted until it was restarted by hand.
This broke P42 and P45.

## Cause

CometBFT writes its write-ahead log through a buffer whose first error is permanent. It flushes that log before it signs a vote, and on an error it only logs a line.
It panics when it cannot write a vote of its own, or the end of a height. But it had no vote to write, and no height could end without it.
The engine stopped only on a panic.

## Fix

The engine also stops when CometBFT logs that the disk has failed a write or a flush of that log (`comet.WALFailure`). The validator exits, and its supervisor starts it again.

## Cost

A single failed `fsync` of the log now stops the validator, though the next might have worked. The engine relies on the text of three more of CometBFT's log lines.

## Tests

`TestAValidatorThatCannotWriteItsLogStops` in `internal/consensus/engine` fails without the fix. `TestEachFailureOfTheWriteAheadLogIsReportedInTheLog`
in `internal/consensus/engine/comet` makes CometBFT log each of the three lines.
The tester's script was run again for 20 tries, and trading resumed within 5 s of each.

## Attempts to break the fix

A tester who did not write the fix found no hole. On four real validators under load:

- All four disks were full together for 3 s, eight times. Trading resumed within 3 s of each.
- With one validator down, another had no file descriptors for 3 s, six times, and could not lengthen its log, six times. It exited each time, nine times by the new rule.
  Trading resumed within 2 s of each, and no block, outcome, receipt or resting order that had been shown was lost.
- Six orderly stops all exited with 0.

The engine's test fails with the fix undone. Under the race detector, on three cores that were shared with 24 busy loops, it passed 48 times of 48, and the test of the log's lines 90 of 90.
