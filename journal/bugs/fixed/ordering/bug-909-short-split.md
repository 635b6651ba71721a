# Bug 909: after a short split, a taker passes a cancel that a cut-off validator received

**Status: fixed.**

**How it showed.** It was a stated limit. The check of the promises cut one validator off for 2 s, and a taker passed its received cancel by 1.9 s in 16 races of 16.

**The cause.** A validator noticed that it was cut off only after seconds of silence, and said `received` until then.

**The fix.** [A cancel is received only once f+1 validators hold it](../../../decisions/ordering/assured-cancels.md), which also has the cost. No limit on silence can do that, however short.
If over f are cut off together, they can still assure a cancel among themselves. The rest then have no quorum, unless only the links for orders are cut: that is bug 1164.

**Tests.** `TestACancelIsAssuredOnceMoreHoldItThanCanFail`, `TestALaneIsLateWhileACancelHasWaitedInVain`, and the storm's schedule `races`.
