# Bug 852: the screen shows a shrunk order as filled at its old size, and gives false reasons and estimates

**Status: fixed.** Found by the test of the trading screen.

| How it showed | Cause | Fix |
|---|---|---|
| A buy of 0.5, shrunk to 0.02, was "Filled ✓" | The outcome's size was shown only for other endings | It says "Shrunk, then filled", with the proved size. Renaming the entry at the edit would miss a shrink from another client |
| Exits said that an entry "did not fill" when 4 of 10 had | `entry_unfilled` also follows a cancel part way | The words fit both cases. If the entry's own ticket has fills, the exit says how much it leaves unguarded |
| A price of 64.5 for BTC was blamed on Size | The least value was always put down to the size | Price is named if it is far below the index, and the size would do at the index |
| A scale that partly crossed had a wrong price and fee | It was estimated as one order at its middle | Each of its orders meets what the earlier ones left. What rests pays the maker's fee, for a single order too |
| A TWAP with tiny slices was "Unknown" for 30 s | Only validators checked slices, and their refusal is no proof | The form checks them |
| An order in a settled market ended as "Unknown market" | The code had no words | It says that the market was settled |

**Cost.** None.

**Tests.** `web/test/meanings.spec.ts`, and the first of `web/test/decrees.spec.ts`.
