# Bug 249: after a save that failed in part, the Exits dialog worked from the old orders

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and a tester of fixes showed it in a browser, on a devnet. While the dialog was open, another tab cancelled the position's stop.
The trader moved the stop, added a take-profit and saved. The take-profit was placed, and the stop's replacement was dropped.
A second save placed a second take-profit, and again tried to replace the stop that had ended. The position was left with no stop.

## Cause

The dialog asked for the market's open orders once, when it opened. It stays open after a failure.

## Fix

It asks again after each save, and cannot save until it has the answer (`Exits` in `web/src/account/PositionDialogs.tsx`). It keeps the typed prices and the failure's text.

## Cost

One more query after a save.

## Tests

"a save that failed in part can be finished, and doubles no exit", in `web/test/exits.spec.ts`, is the case above, and fails without the fix.

## Attempts to break the fix

A tester who did not write it ran the test, which passed, and failed with the fix undone. It then blocked the browser's `GetOpenOrders` across a save that failed in part.
The dialog could not save meanwhile, though it did not say why. Once the query was let through, a double click on the button left exactly one stop and one take-profit.

No hole was found. By reading, the dialog still does not see what another tab changes before its first save. Faults of validators were not tried.
