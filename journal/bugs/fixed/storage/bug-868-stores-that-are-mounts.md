# Bug 868: a node could not start with an empty `data/archive`, or with damage in a store that is a mount

**Status: fixed.** The review of the design and the test of the operator's tools found it.

**The cause.** A folder's existence was taken for data, and a store was set aside by renaming its folder. A mount refuses that. A link was itself moved, so the new store filled the wrong disk.

**The fix.** A store counts only if it has contents. `durable.Place` moves the contents of a link or a mount to a folder within it, and gives the usual name to a link to that. So all that reads `damaged-*` or `history.unfit` is unchanged. A start first settles a move that a crash has cut short. The manual's two restores move a store's contents too, and no longer bury an earlier `earlier-*` where the node does not look.

**The cost.** An operator of such a layout removes `data/*/aside-*` too. Status counts those.

**The tests.** `TestStoresOnDisksOfTheirOwnStayThere`, and `place_test.go`. They use links, since a mount needs root.
