# Bug 849: `userFillsByTime` ignores `reversed`

**Status: fixed.** The test of Hyperliquid's API found it.

**How it showed.** Fills came oldest first, with no error.

**Cause.** The query had no such field.

**Fix.** A reversed list is read back from the newest. Every served query and subscription was then compared with the schemas of `@nktkas/hyperliquid`.
Three other fields are not read: `source` of `preTransferCheck`, `ignorePortfolioMargin` of `spotState`, and `fast` of `l2Book`.
The first two could change nothing here. The last asks for 5 levels every 0.5 s, and gets 20 at that pace.

**Cost.** None.

**Test.** `TestFillsByTimeCanBeReversed` fails without the fix.
