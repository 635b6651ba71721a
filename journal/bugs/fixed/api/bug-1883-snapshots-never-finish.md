# Bug 1883: subscribers of l4Book that came together never got a snapshot

**Status: fixed.** Found by a test in which 250 sockets subscribed at once to a book of 75,000 orders. None was served in 60 s, and each was told that it read too slowly.

**Cause.** Each socket's snapshot was taken at once, and all were encoded side by side. So all finished late, behind 8 MiB of updates, and were closed.

**Fix.** As many snapshots are written at once as there are cores, and each is taken only when its turn comes. A turn ends after 2 s, so slow readers cannot keep others waiting for good.

**Test.** `TestSnapshotsOfABookTakeTurns`.
