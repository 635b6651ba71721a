# Bug 180: an aggregated fill was shown with part of its size

**Status: fixed.**

## How it showed

A tester of the clients had one order fill 150 times in a block, for 0.15 BTC. The snapshot of `userFills` with `aggregateByTime` showed one fill of 0.1, which never happened. That breaks P89.

## Cause

The snapshot took 100 fills and then joined them, and the query did the same with 2,000. The list, and that of `userFillsByTime`, could also be short although there were more.

## Fix

Fills are joined as they are read, and the limit counts the joined entries, as in [bug 178](bug-178-short-lists.md). A list is cut only where the next entry begins.

## Cost

That of bug 178. An account whose latest 2,000 entries are made of over 100,000 fills cannot have them aggregated, except by shorter spans of time.

## Tests

`TestAnAggregatedFillIsNotCutByTheLimit` in `internal/serve/hlapi` fails without the fix. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

A second tester read the fix, saw its test fail with the queries' part undone, and ran the first script on four real validators. Nothing was found.
