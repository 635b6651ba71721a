# Bug 1431: a go-ahead was taken beside a copy or a store that had told nothing

**Status: fixed.** Found by reading for more mistakes like [bug 1430](bug-1430-go-ahead-beside-an-unreadable-file.md). Each takes a rollback of all.

**Cause.** In three more places, "I cannot tell" counted as "there is no later block".

| Case | Fix |
|---|---|
| The store's highest block had been given up, so the engine passed it over. True blocks below it, and above the validator's own, were never looked at | Unless the engine heeds that block, a go-ahead below it needs `--give-up` |
| A copy in `data/` showed no block that could be checked. That was only logged | It stops a go-ahead until it is moved away |
| A validator that came into doubt only after its start counted its copies as searched, and had opened none | It asks for a restart |

**Cost.** A second halt, before the chain has passed the stored blocks that it gave up, needs `--give-up` again. An empty or ruined copy must be moved, in a devnet too.

**What is left.** A copy counts as searched if its engine or its archive shows a block, though the other may be damaged and have had later ones.

**Tests.** `TestTheColdStoreStopsAGoAhead` and `TestACopyThatCannotBeReadStopsAGoAheadUntilItIsMovedAway` failed first, for the first two rows. The third has no test of its own.
