# Bug 805: a hole in a cold store kept a node from every older block

**Status: fixed.** The test of restores found it. A shared store lost the files of some seconds, and a new disk got nothing below them, from its peers or from a copy.

**The cause.** A lost file and a store that is down were one error. A page ended empty at it, so the asker neither gave the item up nor went on below.

**The fix.** A volume is *lost* if the store does not give it while it gives another (`volume/lost.go`). Its items are then lacking like any others, and are passed over when a peer asks where the rest resume. `status` counts such files. The error itself could not decide: an unmounted folder has no files, and S3 says "access denied" of a missing one to a key that may not list. A mark for "not now" inside a page was dropped, since the last release would take it for a lie.

**The cost.** A failed read makes up to four more. A peer passes over lost items for 2 s at most. At first a larger hole hid what lay below it for good. Now the peer remembers for ten minutes how far it came, and goes on from there when the next round asks (`archive/lost.go`). The asker warns of missing blocks meanwhile.

**The tests.** `TestAFileThatAPeersStoreHasLostHidesNoOlderBlock`, `TestWhatIsInAStoreThatIsDownIsNotCalledGone`, `TestAHoleTooLargeForOneAnswerIsPassedOverInSeveral`.
