# Bug 231: the guide's steps restored no archive on a disk that had none

**Status: fixed.**

## How it showed

A tester of the fix of [bug 219](bug-219-old-damaged-folder-deletes-the-engine.md) ran the guide's steps for restoring an archive in a home folder with no `data/`, as on a new disk, and in one with no `data/archive`.
They printed an error and put no archive in place. The steps from before that fix restored it in both. No validator was running.

## Cause

That fix caused it. It unpacks into a folder under `data/`, and moves the copy in only if the old archive could be moved out.

## Fix

The steps first make `data/`, if there is none. They make `data/archive` too, but only once the copy has been unpacked.

## Cost

None.

## Tests

`TestTheGuideRestoresAnArchiveWhateverTheDiskHas` in `cmd/halyard` runs the steps on three disks, with a wrong name for the copy and then the right one. It fails without the fix.

## Attempts to break the fix

A tester of fixes ran the steps on four real validators, and found a hole. The first fix made `data/archive` before it unpacked the copy. With a wrong name for the copy, a new disk was left with an empty archive.
The validator took that for data of the first format, and exited with `other_format`. Nothing was lost.

That tester moved the line, and the test now fails if an empty archive is left.
The validator then started after a wrong name, and fetched the past. Next all four were killed and given one's archive: two on new disks, one with no archive, and one with all its data. All listed the ten old fills and a new one.
`systemctl` and `chown` were left out, and no observer's copy was tried.

A second tester ran the mended steps on four real validators, with a copy that was missing, cut short, empty, or had no archive. A new disk was left with no archive, and its validator started and fetched the past.
An old disk started after two such copies. So did a new disk behind a symbolic link, given a cut copy and then a good one twice. Each listed the one old fill. The test fails if the line is moved back.
No hole was found. `systemctl` and `chown` were again left out, and a full disk was not tried.
