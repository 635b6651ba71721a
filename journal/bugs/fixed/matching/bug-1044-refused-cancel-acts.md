# Bug 1044: a cancel that was refused acts once its market is listed

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by reading, in the test of the trading core.

**How it showed.** A cancel of a market was `refused (unknown_market)` just before its listing began. The same bytes then cancelled an order there.

**The cause.** A cancel runs again at each replay, and nothing remembers that it was refused.

**The fix.** It is `done`, and leaves its mark, if the market's listing has committed. One that comes before the decree is still refused: a minute passes before the market begins,
and by then no order with a lower ID can be placed. On a network whose notice is shorter than its window of nonces that does not hold, so there no cancel of a possible market is refused.
To remember each refusal for as long as an order can live would have had no bound.

**The cost.** On such a network, a cancel of a mistyped market is `done`.

**The tests.** `TestACancelThatCanActAfterAListingIsNotRefused`.
