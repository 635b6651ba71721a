# Bug 1631: a search that failed was told to nobody

**Status: fixed.** Found by the fourth test of the fixes to signing.

Four validators went back. One had a store with later blocks, and one wrong bit in its last file. Every status asked for a go-ahead, three were given, and 16 fills were reverted. Only the fourth operator's go-ahead would have told of the blocks.

**Cause.** Only a block that was read and checked reached the status and the peers. Any other finding was dropped. And the search read only the last file: see [bug 1632](bug-1632-a-bad-file-hides-the-sound-ones.md).

**Fix.** A validator that lacks witnesses searches from its first second, and again until it passes. Until then its status says why, in `search_fails`, and it answers `Outdated`, so that its peers in doubt wait for it and name it.

Two places also passed a search unread, as the same test had suspected:

- A copy counted as searched if either its engine or its archive showed a block. Now each part that is there must show one, or be empty.
- Settings with no store passed, though the archive had moved blocks to one. That now takes `--give-up-store`.

**Cost.** While witnesses are too few, one store that is down holds up the validators in doubt, until it is put right or given up, or they take go-aheads of their own.
A copy with one damaged part stops a go-ahead until that part is moved away.

**Tests.** `TestAFailedSearchIsToldToTheOperatorAndThePeers`, `TestAFailedSearchHoldsUpPeersOnlyIfItIsOwed`, `TestACopyThatIsHalfReadStopsAGoAhead` and `TestAStoreThatIsLeftOutOfTheSettingsStopsAGoAhead`.
