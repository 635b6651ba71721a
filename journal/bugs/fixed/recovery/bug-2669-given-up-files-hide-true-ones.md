# Bug 2669: given-up blocks in a cold store hid the true later ones from `halyard recover`

**Status: fixed.** Found by reading, and then shown on simulated validators.

**How it showed.** A chain gave up 500 blocks that were in the store, went on, and was later restored from a backup. The command named only the store's highest block.
Its operators know that one to be given up, and would add `--give-up` for it. That reverted the true blocks after the backup, which the store had too, and of which nothing had told them.

**The fix.** If the highest was given up, the command says so. It then reads the files that were begun after the validator's newest block, as for [bug 2660](bug-2660-lower-blocks-of-a-later-timeline.md), and names their highest true block first.

**What is left.** True blocks in a file that was begun before the backup are not named. So the given-up block still stops a go-ahead, whose refusal says that it may hide some.

**Test.** `TestGivenUpBlocksInAStoreDoNotHideTrueLaterOnes`, which was seen to fail without the fix.
