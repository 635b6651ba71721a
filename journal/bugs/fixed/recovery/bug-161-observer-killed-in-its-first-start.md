# Bug 161: an observer that was killed in its first start never started again

**Status: fixed.**

## How it showed

A tester of the operator's tools killed `halyard node --genesis` while it made its home. The same command then failed with `node.key: file exists`. That breaks P82.

## Cause

The config is written last, and its absence was taken to mean an empty folder.

## Fix

The command goes on with the key that is there, or replaces an empty one. It still refuses a validator's folder, and one with another genesis.

## Cost

None.

## Tests

`TestAnObserverThatWasKilledWhileItMadeItsHomeStartsAgain` in `internal/node/config`. The tester's observer now starts.

## Attempts to break the fix

A tester undid the fix, and its test failed. The first script was run again, and the real observer started after it had been killed at its first rename. Nothing more was found by reading.
