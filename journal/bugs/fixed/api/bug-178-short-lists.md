# Bug 178: `historicalOrders` was short, or empty, and left out orders that filled

**Status: fixed.**

## How it showed

A tester of the promises found it in a storm, and then with no fault. After five orders had filled and 2,100 cancels had overtaken their orders, the list was empty.
A list of under 2,000 says that there are no more, so that breaks P89 and P65.

## Cause

The API took the latest 2,000 records, and only then left out those with no terms, and the TWAPs. The snapshot of `userHistoricalOrders` did the same with 100, and that of `userTwapHistory` with the TWAPs that ended too late for it.
Lists of aggregated fills were short in the same way: see [bug 180](bug-180-cut-aggregated-fill.md). The other lists leave nothing out, except that of slice fills, which is refused if it has to.

## Fix

A limit now counts entries. `entriesOf` in `hlapi/coverage.go` reads on until it has enough or the history ends, and gathers the gaps of all that it has used.

## Cost

One page of a list may read about 100,000 records, and is refused with `not_kept` if that is too few. The time that takes was not measured.

## Tests

`TestOrdersThatAreNotListedDoNotCountTowardTheLimit` in `internal/serve/hlapi` fails without the fix. `TestAFilteredListIsWholeOrRefused` covers gaps and the bound. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

A second tester read `entriesOf` for its cursors and gaps, saw the test fail with the query's filter undone, and ran the first script on four real validators. Nothing was found. The bound of 100,000 records was not tried on real nodes.
