# Bug 59: A panic in serving clients ended the validator, and a replay that hung did so at every start

**Status: fixed.**

## How it showed

It was found by our review of the project's own records.

Both were found by reading. No such panic or hang is known, so the tests plant them.

## Cause

The loops that follow blocks for clients, and the goroutines of submit streams and sessions, had no guard. A replay of the write-ahead log was set aside only if it panicked on the engine's own goroutine.

## Fix

Package `contain` turns such a panic into an error. The feed then closes the sockets that were owed the block, waiting requests are told that their outcome is unknown, and a stream ends with `internal`. All go on with the next block.
The history index would meet its bug again, so it closes and refuses every query until the next start.

The log counts on disk the replays of one height that were begun and not finished. After three it is set aside as usual, with its votes and its lock saved. A start that hangs must still be ended by the operator or a supervisor.

## Cost

One synced write at a start. A validator that is killed in the middle of three replays in a row sets aside a good log, which is safe. A bug in serving clients is now a line in the log, and easier to overlook.

## Tests

`TestABugEndsTheStreamAndNotTheValidator` in `internal/serve/api`. `TestABugInTheFeedEndsItsSocketsAndNotTheValidator` and `TestABugInReadingABlockCostsItsAnswersAndTheHistoryButNotTheValidator` in `internal/serve/hlapi`.
`TestALogWhoseReplayNeverFinishesIsSetAside` and `TestAReplayThatFinishesStartsTheCountAgain` in `internal/consensus/engine/wal`. No test hangs a real engine.

## Attempts to break the fix

Every goroutine that the APIs, the gate and the history start was looked at. The gate checked strangers' signatures on one with no guard, and a planted panic there now costs only its pool of envelopes
(`TestABugInCheckingASignatureCostsItsPoolAndNotTheValidator`). The count of replays was not attacked.
