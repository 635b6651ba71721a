# Bug 153: a backup that failed destroyed the last one

**Status: fixed.**

## How it showed

A tester of the operator's tools ran the guide's step again with a wrong `$DIR`. The only backup of the keys was left empty. With `$DIR` unset, the step succeeded, and the backup held the current folder.

## Cause

The step wrote straight over `$BACKUP`, checked nothing and synced nothing.

## Fix

It checks the home, writes a new file, syncs it, and only then gives it the backup's name. The guide also says that a remote signer's key needs a copy.

## Cost

None.

## Tests

`TestTheOperatingGuide` runs the step with both wrong folders. The tester's script now keeps both keys.

## Attempts to break the fix

A tester put the old step back, and the guide's test failed. The rest was by reading, and no failure destroys the last backup. With `$BACKUP` unset the step fails, and leaves a copy in a file `.new` that only its owner can read.
