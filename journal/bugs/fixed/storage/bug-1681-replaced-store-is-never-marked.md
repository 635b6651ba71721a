# Bug 1681: a store that was replaced while still empty got no mark

**Status: fixed.** Found by the third test of the bridge's fixes. It came from the fix of [bug 1503](../recovery/bug-1503-a-store-that-no-disk-remembers.md), and is in no release.

**How it showed.** A store was replaced by an empty one at the same location, before any file had moved. The validator restarted and moved its files there. After a reboot of all, its go-ahead was refused for want of the mark, though the store was whole.

**Cause.** A location is marked again only if it gives the files that have moved. The validator asked that once, at its start, when there were none.

**Fix.** It waits until there are some, and then marks the store.

**Cost.** Until the first file moves, such a store still looks like a bare mount point, and a go-ahead needs `--give-up-store`.
A bare mount point that the validator has moved all its files to is now marked at once, where it was at the next restart.

**Test.** `TestAStoreThatIsReplacedWhileEmptyIsMarkedOnceFilesHaveMovedThere`.
