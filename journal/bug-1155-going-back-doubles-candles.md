# Bug 1155: going back to 0.2.0 counts borrowed candles twice

**Status: open.** The test of the fixes to the past found it. The fix of bug 908 caused it. That fix stays, since it ended a loss of data.

**How it showed.** A validator borrowed candles, went back to 4c3007b0, and then fetched their blocks. A day of 124 trades had 179, also after it upgraded again.

**Cause.** A loan adds to the stored candles and leaves the hole. Only the key `borrowed` keeps the blocks from being added too, and 4c3007b0 does not read it.

**A fix to try.** None has been tried. Keep borrowed candles under kinds of their own, and merge them at a read.

**The expected failure** is `TestBorrowedCandlesAreNotCountedTwiceByTheLastRelease`.
