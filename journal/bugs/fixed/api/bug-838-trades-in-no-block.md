# Bug 838: a validator listed trades that are in no block

**Status: fixed.** The review of the design found it. Blocks were given up, and one validator came back by a jump with its old history.

**The cause.** The index took a block that the archive lacked for agreement. Stored outcomes were checked only against blocks that were applied.

**The fix.** After a jump or a restore, the index answers nothing until the archive has the last block that it has read. If that differs or cannot be had, it is set aside. The verdict is stored, so later pruning raises no new doubt. A jump drops the outcomes above the old height. Cutting the index back was weighed, but valuations cannot be taken back. A wrong guess: a mere crash was thought harmless, since the engine replays those blocks before any jump. An observer has no engine, which was [bug 1151](../storage/bug-1151-killed-observer-drops-its-history.md).

**The cost.** A node that has lost its archive and kept its history loses the use of that history if it cannot fetch its last block, and under a third of the power has that. It stays in `history-aside-N`.

**The tests.** `TestAJumpConfirmsNoIndex`, `TestAJumpKeepsNoOutcomesThatNoBlockHasConfirmed`, and for the other side `TestAnIndexThatIsAheadOutlastsAJumpOverTheSameBlocks`.
