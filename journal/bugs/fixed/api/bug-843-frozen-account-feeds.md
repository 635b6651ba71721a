# Bug 843: past 16,384 orders, an account's feeds freeze on a stale position

**Status: fixed.** The test of a desk's work found it.

**How it showed.** `openOrders` and `webData2` sent nothing more, and the socket stayed open.

**Cause.** `feed.show` took every error for one that passes.

**Fix.** An error that is not retryable closes the socket, with that error as the reason. A new subscription is then refused with `too_large`. An error message alone would leave ccxt believing that it is subscribed.

**Cost.** Such an account loses the socket once.

**Test.** `TestAStateThatCanNoLongerBeShownEndsTheSocket` fails without the fix.
