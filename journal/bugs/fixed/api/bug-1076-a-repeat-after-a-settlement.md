# Bug 1076: after a settlement, repeats of orders that filled are refused with `unknown_market`

**Status: fixed.** The check of the record against the promises found it. Of 120 repeats through Hyperliquid's API, 67 were plainly refused.

**Cause.** Only the refusals that a repeat can meet are always looked up in the history, and the others at 50 a second. `unknown_market` was among the others, though a settlement brings it about.

**Fix.** A refused request with an order in a settled market is always looked up. To do so for every `unknown_market` would have made a change of leverage in a mistyped market an unknown outcome.

**Cost.** One search for each such request.

**Shown by** `TestARepeatIsReplayedAfterItsMarketHasBeenSettled`.
