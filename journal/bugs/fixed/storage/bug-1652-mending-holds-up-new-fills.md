# Bug 1652: mending the history from a cold store held up new fills, and a stop

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it showed.** With a gap among the stored blocks and a bucket at 150 ms a request, the newest trades could not be listed for 47 s of 50. At 800 ms, SIGTERM took 40 s.

**Cause.** Each new block was followed by a step of 64 old ones, with two reads of the store for each. The rest after a slow step applied only to one that had mended nothing.

**Fix.** A step takes no further block after 250 ms. After one that took longer, the next comes only when no new block is waiting, and after as long a rest, in which new blocks are taken.

**Cost.** Mending gets at most half of the time, in smaller segments. A new block, and a stop, can still wait for the step under way: 250 ms and the reads of one old block. To end that the reads need a goroutine of their own, which was not tried.

**Test.** `TestNewBlocksPassAGapThatIsMendedFromASlowStore` in internal/store/history.
