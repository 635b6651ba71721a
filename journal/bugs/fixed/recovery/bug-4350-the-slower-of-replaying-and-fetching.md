# Bug 4350: a trailing book could take the slower of replaying and fetching

**Status: fixed.** The work on coming back found it, in the logs of `comebacks-at-peak.toml` on 13 machines.

**How it showed.** A validator gave up its book at height 220 for the snapshot of 256, after a download of 12.8 s, and then had none for 7.7 s. It could have replayed those 36 blocks in about that time, with no download.
By the same rule, a book that could not move at all passed over a snapshot that was under half a period ahead for 40 s.

**Cause.** The choice went by two timers of 20 s and by half a period, whatever the host's speed. It was not made again once the snapshot had come.

**Fix.** A snapshot is taken if the book would not reach it, at its measured pace, in the time that fetching and reading take. That is asked again before the book is given up (`booksync/leap.go`). [The decision](../../../decisions/recovery/replaying-or-fetching.md) has the limits of both ways.

**Tests.** `TestABookIsGivenUpOnlyForASnapshotThatItWouldNotSoonReach` fails with the old rule, and without the second asking. `TestTheChoiceOfASnapshotGoesByThePacesThatWereMeasured` replaces the test of the timers.
