# Bug 901: finished orders were lost when one disk survived

**Status: fixed.** The storm found it (seed 718544), and the check of the promises repeated it. The survivor spent its seconds on old blocks, and the other three were then wiped.

**The cause.** Outcomes, their terms and finished orders were each sought only once the part before had been sought down to the first block.

**The fix.** Each part now follows close behind the one that it builds on, so the newest heights become whole first. No copy, store or stopped node has those. After the newest 1,024 blocks come any old ones that at most a third of the power says it has. That word only changes the order. Asking each peer for every range of every part was not built: peers differ mostly by how much they prune. The validator also [votes only afterwards](bug-902-vote-before-the-past.md).

The window is now about a second, and cannot be closed: what only the lost disks had is gone.

**The cost.** Old blocks come more slowly while the other parts share the pages. The whole takes as long as before.

**The tests.** `TestEveryPartOfTheNewestHeightsComesBeforeOlderBlocks`, `TestOldBlocksThatFewHoldDoNotWaitForThoseThatAllHold`.
Seed 718544 lost nothing of the past in three whole runs. The first two broke P39, which is [bug 1020](bug-1020-a-slow-return-from-one-survivor.md).
