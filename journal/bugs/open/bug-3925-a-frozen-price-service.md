# Bug 3925: a frozen source of prices can hold the index

**Status: open.** A review of the project's own record found it.

**How it shows.** A source that gave a single price, and repeated it under new dates, counted for ever. A frozen book counts for a minute, and that of USDT for an hour, unless two other sources move away from it.

**The cause.** The limit of [bug 1902](../fixed/operations/bug-1902-quiet-and-frozen-books.md) applied only to a source with both a bid and an ask.

**What was tried.** The limit now holds for every venue, whether it gives one price or two. So a venue's single price that truly stands still for a minute stops counting, as a book's does. The operator's own service, with the preset `halyard`, is still exempt. Its documents let it repeat a price, and test networks with fixed prices rely on that, so the limit would stop their trading after a minute.

**The test.** `TestAVenuesSinglePriceMayStandStillOnlyForAMinute` has the fix. `TestAFrozenServiceOfTheOperatorsStopsCounting` is the expected failure.
