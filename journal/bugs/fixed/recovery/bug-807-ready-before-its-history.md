# Bug 807: a node said that it was whole before its history was

**Status: fixed.** The check of the promises and the review of the design found it. Just after `--wait ready`, lists had a `missed` gap.

**The cause.** Status asked only the archive. The index mended 64 old blocks for each new one, and none in a halt.

**The fix.** The index mends between blocks, on half a core (`history/mend.go`). A stream whose hole has no end yet goes back to the last block that it can read. The index is whole once every hole has been tried in vain since the archive last got anything, and status asks it.

**The cost.** `--wait ready` takes longer, by the time to index.

**The tests.** `TestAnIndexIsWholeOnceItSaysSoThoughNoBlockComes`.
