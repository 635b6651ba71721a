# Bug 107: a clock that stepped back during a commit halted its validator

**Status: fixed.**

## How it showed

The adversary's seed 5062, on 7d497f7. Two validators of seven were down. A third had its clock put right, by 18 minutes, in the few milliseconds in which it
committed a block. It never began the next height, and the chain halted, though every clock was right.

## Cause

CometBFT notes the wall clock at a commit, and begins the next height when that time, plus a wait that Halyard sets to zero, has come. So it asked for a timeout as long
as the step. The votes of a quorum would have drawn the validator on, but there was no quorum without it.

## Fix

The engine sets that timeout to zero, whatever CometBFT asks for (`beginHeight` in `engine/callbacks.go`). CometBFT's other timeouts are not taken from the wall clock.

## Cost

None.

## Tests

`TestAClockThatStepsBackDuringACommitDoesNotHoldUpTheNextHeight` failed before, and passes. With only this fix added, seed 5062 passes.

## Attempts to break the fix

Every commit of four engines was made to seem up to 100 minutes in the future, also while one of them fetched blocks, and then with every vote needed. The chain went on.
