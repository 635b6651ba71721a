# Bug 1154: a new disk cannot get candles that all its peers have

**Status: open.** The test of the fixes to the past found it. It is what the fix of bug 908 left.

**How it showed.** Validators had different `keep_blocks`, and got new disks in turn. The last got no candle for its hole, and warned that no peer had them.

**Cause.** Its hole ends within a minute that its peers hold only as a borrowed whole. They cannot split that, and refuse the whole loan. By reading, a real network meets this with no earlier loan, where pruning peers have only hours.

**A fix to try.** None has been tried. Ask for the whole minute or hour at the edge, and put it in place of the node's own part.

**The expected failure** is `TestBorrowedCandlesAreLentToAPeerWithAnotherHole`.
