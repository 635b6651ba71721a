# Bug 841: a stop of the whole position that has traded shows nothing filled

**Status: fixed.** The test of a desk's work found it.

**How it showed.** It had sold 4 ETH of 10, and `sz` and `origSz` were both 0, so ccxt said `filled: 0`.

**Cause.** Such a stop has no size of its own until it rests, and can trade before.

**Fix.** `origSz` is never less than what has filled. The native API gives `filled` itself, and was right.

**Cost.** None.

**Test.** `TestAStopOfTheWholePositionShowsWhatItHasFilled` fails without the fix.
