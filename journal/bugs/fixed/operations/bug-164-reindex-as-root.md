# Bug 164: `halyard reindex` as root left a validator that could not start

**Status: fixed.**

## How it showed

A tester of the operator's tools ran it as root, as the guide does its other steps. The validator, which runs as another user, then failed with `permission denied`.

## Cause

The command made files that belonged to root.

## Fix

It refuses to run as any user but the owner of the archive, and says so.

## Cost

None.

## Tests

`TestCommandsSeeThatDataIsNotTheirs` in `internal/node`, when it is run as root. The tester's validator now starts.

## Attempts to break the fix

A tester undid the fix, and its test failed. The first script was run again, and the real validator started after `reindex` had been run as its user, and as root. Nothing more was found by reading.
