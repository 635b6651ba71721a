# Bug 163: `halyard check` passed a home whose data was of another network

**Status: fixed.**

## How it showed

A tester of the operator's tools gave a home another genesis than its data's. `check` said that it was in order, and the start failed with `wrong_genesis`. The guide uses `check` as the gate of an upgrade.

## Cause

The genesis's hash was only inside the archive, which `check` cannot open while the validator runs.

## Fix

Each start leaves an empty file in the archive's folder that is named for the hash, and `check` compares it.

## Cost

One more file. Data that this release has never started on has none, and passes as before.

## Tests

`TestCommandsSeeThatDataIsNotTheirs` in `internal/node`. In the tester's script, `check` now says `wrong_genesis`.

## Attempts to break the fix

A tester undid the fix, and its test failed. The first script was run again, and `check` and the start both said `wrong_genesis`. Nothing more was found by reading.
