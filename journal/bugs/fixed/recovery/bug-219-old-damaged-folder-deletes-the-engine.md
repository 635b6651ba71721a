# Bug 219: an old `data/damaged-*` folder made a start delete `data/engine`

**Status: fixed.**

## How it showed

A tester of the operator's tools followed the guide's steps for restoring an archive, with a wrong name for the copy, on a validator that had recovered from damage earlier.
The steps moved the archive away and unpacked nothing. The next start deleted `data/engine`, which alone has the transactions of the validator's blocks, and put the damaged data in its place.

## Cause

A start puts back what was set aside if the validator has got no block since. It asked only the archive about that, and then replaced both stores.

## Fix

It now asks the engine's store too, and puts nothing back if that has a block or cannot be opened.
The guide's steps now unpack the copy first, and move the archive away only if that worked.

## Cost

A start with such a folder opens the engine's store once more.

## Tests

`TestWhatIsSetAsideDoesNotDisplaceAnEngineThatHoldsBlocks` fails without the fix. `TestTheOperatingGuide` runs the new steps.
The tester's script, which has the old steps, was run again, and `data/engine` stayed.

## Attempts to break the fix

A tester of fixes ran the first script again on real validators, and `data/engine` stayed. The test fails with the fix undone. Reading found no hole in the check of the stores.
But the guide's new steps restored nothing on a disk that had no archive, which is [bug 231](bug-231-restore-on-a-new-disk.md).
