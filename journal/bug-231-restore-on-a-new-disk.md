# Bug 231: the guide's steps restored no archive on a disk that had none

**Status: fixed.**

## How it showed

A tester of the fix of [bug 219](bug-219-old-damaged-folder-deletes-the-engine.md) ran the guide's steps for restoring an archive in a home folder with no `data/`, as on a new disk, and in one with no `data/archive`.
They printed an error and put no archive in place. The steps from before that fix restored it in both. No validator was running.

## Cause

That fix caused it. It unpacks into a folder under `data/`, and moves the copy in only if the old archive could be moved out.

## Fix

The steps first make `data/archive`, if there is none.

## Cost

None.

## Tests

`TestTheGuideRestoresAnArchiveWhateverTheDiskHas` in `cmd/halyard` runs the steps on three disks, with a wrong name for the copy and then the right one. It fails without the fix.
