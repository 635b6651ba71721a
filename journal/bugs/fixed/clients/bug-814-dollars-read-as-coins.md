# Bug 814: "$500" in Size buys 500 coins

**Status: fixed.** Found by the test of the trading screen.

**How it showed.** On SOL, a market order of "$500" opened a position of $75,025.

**Cause.** The one reader of figures dropped a dollar sign anywhere, in any field.

**Fix.** The order form, Edit and Reduce read a size in coins with `sizeInCoins`, which refuses the sign. Elsewhere it may stand only at an end of the figure. Counts of orders and minutes take only digits,
where they took `1e1` and `0x10`.

**Options.** The sign could have switched the unit. But the field would say one thing and the text another, and Edit and Reduce have no such unit.

**Cost.** None.

**Test.** `web/test/meanings.spec.ts`, in all three forms.
