# Bug 844: a validator that is a block behind denies a listed market for good

**Status: fixed.** The fix needs no protocol. Found by the test of the trading core.

**How it showed.** A validator that was paused as a listing began answered `unknown_market`, not to be retried. The same bytes rested through another.

**The cause.** The list of refusals that a later block can undo was older than decrees.

**The fix.** It now has `unknown_market`, `bad_deposit` and every refusal of a decree.

**The cost.** Those refusals wait for the node to confirm its height.

**The tests.** `TestARefusalThatRestsOnTheChartersIsProvisional`.
