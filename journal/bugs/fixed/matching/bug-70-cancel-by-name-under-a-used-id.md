# Bug 70: a cancel by client id lost to a fill of its own block

**Status: fixed.**

## How it showed

It was found by our review of the rules of money.

Two cancels of one account had the same ID. The second was by client id, its order was in the same block, and that order filled.

## Cause

A cancel by client id left no mark for orders on their way if its own ID had been used.

## Fix

It leaves the mark. To keep the marks within the message rate, each used ID has room for one such name. A further one cancels every earlier order that is still to be placed,
as a cancel beyond the rate does.

## Cost

If three cancels for different client ids share one ID, other orders of that account that are on their way are cancelled too.

## Tests

`TestACancelByClientIDUnderAUsedIDBeatsTheFillsOfItsBlock`, and the model.

## Attempts to break the fix

The cancel in a modification by client id left no mark when it was carried alone, as it is in an overload. So its order filled in the same block or a later one, against P8.
That is fixed by the waiting cancels of [bug 69](bug-69-replacement-into-a-cancel.md#fix), and `TestAModificationsCancelByClientIDReachesAQuoteOnItsWay` failed before. Replays and cancels beyond the rate were read, and nothing was found.
