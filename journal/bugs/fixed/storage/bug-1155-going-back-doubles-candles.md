# Bug 1155: going back to 0.2.0 counted borrowed candles twice

**Status: fixed.** The test of the fixes to the past found it. The fix of bug 908 caused it.

**How it showed.** A validator borrowed candles, went back to 4c3007b0, and then fetched their blocks. A day of 124 trades had 179, also after it upgraded again.

**The cause.** A loan adds to the stored candles and leaves the hole. Only the key `borrowed` kept the blocks from being added too, and 4c3007b0 does not read it.

**The fix.** The stored progress says that no block can mend a hole with borrowed candles. Its true heights lie under `borrowed`, from which this release puts them back (`history/loans.go`).

Keeping borrowed candles under kinds of their own was weighed. But a hole that is mended in part cuts through a candle, and a read could not then tell what to add. Raising the index's version would have ruled out going back.

**The cost.** While a node runs 0.2.0, the trades of such a hole stay a named gap though it has their blocks. It indexes them when it is upgraded again.

**The test.** `TestBorrowedCandlesAreNotCountedTwiceByTheLastRelease`.
