# Bug 171: a shed replacement ended a stop with a higher ID that was on its way

**Status: fixed.**

## How it showed

A developer found it by reading, and a test of the book showed it. A stop is signed by a clock that is a little fast, and its replacement by another, so the replacement has the lower ID.
If a block carried the replacement's cancel alone before the stop came, it ended the stop and placed nothing. This broke P58.

## Cause

Such a cancel waits for its order, and spares it if it is a guard. But it waited only for an order with a lower ID, since a mark in the book reaches only those. It ended any other at once.

## Fix

A cancel that names its order by ID now waits for it whichever ID is higher (`cancelReplaced` in `match/overload.go`).
Its mark ends with the replacement's own ID, so for a higher ID it also leaves the mark of [bug 140](bug-140-expired-replacement-ends-a-stop.md), which lasts until the order can no longer come.

## Cost

This changes the rules of the book, so all validators must change together. Such a cancel counts twice toward the bound on an account's waiting cancels.

## Tests

`TestAShedReplacementSparesAStopWithAHigherID` in `internal/core/match` fails without the fix. `TestAShedReplacementEndsAQuoteWithAHigherIDHoweverLateItComes` passed before, and needs the second mark now.

## Attempts to break the fix

The marks and how long they last were read, and no hole was found. It was not tried on real nodes. The first test fails with the fix undone, and both fail without the second mark.
