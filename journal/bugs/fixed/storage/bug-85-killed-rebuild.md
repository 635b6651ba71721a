# Bug 85: a kill during a rebuild hides history, and one missing file makes the archive delete its tables

**Status: fixed.**

## How it showed

It was found by our review of power cuts.

`halyard reindex` was killed while it removed the old index. The validator then listed 5 of 28 trades, and named no gap.
An archive that lacked the marker of its manifest opened with no error, and deleted all its tables.

## Cause

Pebble takes a folder without that marker for a new store. It deletes the tables, and replays the old log, which holds each stream's progress.

## Fix

`archive.OpenPebble` opens all three of Halyard's Pebble stores. It calls a folder damaged if it has tables or the format's marker, and not the manifest's.
An index is no longer removed at all ([bug 15](bug-15-reindex-deletes-history.md)). It is rewound in one write, or replaced by renames that a start takes up again.

## Cost

None.

## Tests

`TestALostMarkerIsDamageAndNothingIsDeleted` and `TestAKillDuringARebuildLeavesNoSilentHole` failed, and pass. The second now passes because nothing is removed, so
`TestAnIndexThatHasLostItsMarkerIsKeptAndBuiltAgain` and a case of `TestDamageTakesOnlyWhatCannotBeRead` stage the bad states themselves.
On a real `reindex`, the kill that lost 23 of 28 trades finds no removal to strike, and none is lost.

## Attempts to break the fix

Real validators were killed at chosen system calls of their starts, some with a store's marker removed, and had their disks filled 24 times. No list had a hole outside a named gap, and a full disk was never taken for damage.

A real `halyard reindex` was killed at a sync, a rename or a removal eleven times, six of them with the index's marker gone. No trade was missing afterwards.
