# Bug 4273: Behind a proxy, two slow readers stopped everybody's ordinary answers

**Status: fixed.**

## How it showed

The second test of the API found it. Two exempt callers each read a block of 35,000 fills at 1 MB/s, 80 MB in all. A maker with 200 orders then got `overloaded` for its open orders, after 5 s.
The fixes of bugs 3070 and 3072 caused it.

## Cause

Each answer was counted at half of the budget until its last byte had been read. The last quarter of the budget was kept back only from callers that were not exempt.

## Fix

No piece of over an eighth may reach into the last quarter, whoever takes it. Once a query's answer is encoded, it is counted at the size of that buffer.
In the same script the maker's three queries were then answered in 2 to 6 ms.

## Cost

Exempt callers' large answers have 192 MiB, and not 256. They still have no share each, so some dozens of slow readers of smaller answers can fill the budget. The proxy must limit those.

## Tests

`TestAnAddressGetsAnEighthOfABound` and `TestAnAnswerThatIsBeingWrittenHoldsOnlyItsEncoding` in `internal/serve/api`. Both fail without the fix.

The first had asserted that one exempt piece may take the last quarter. It now asserts the opposite, and that small pieces still may.
`TestNothingIsBuiltUntilThereIsRoomForIt` and `TestASlowReaderLosesOnlyItsOwnSocket` took a whole budget in one such piece, and now take eight.
`TestASpentBudgetLeavesRoomForThoseWhoKeepPace` has the same room as before, as the rest of a larger budget.
