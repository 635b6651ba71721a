# Bug 150: damage that showed during a replay kept a validator from ever starting

**Status: fixed.**

## How it showed

A tester of the promises flipped bits on the disks of killed validators. One had been killed during a commit, and so had a block to replay. It then failed at every start with
`error on replay: committing: the archive is damaged`, and set nothing aside. That breaks P43 and P45.

## Cause

CometBFT keeps only the text of an error that it gets while it replays blocks. So the node could not tell that this one was damage.

## Fix

The engine already records the first error of every callback. A start that fails now returns that.

## Cost

None.

## Tests

`TestAnErrorOfTheAppDuringAReplayKeepsItsIdentity` in `internal/consensus/engine`. The tester's script met the bug at its third flip, and now passes all 41.

## Attempts to break the fix

A tester undid the fix, and its test failed. The rest was by reading: the engine records only its first error, and names damage in it as it does in any other. No disk was damaged anew. Nothing was found.
