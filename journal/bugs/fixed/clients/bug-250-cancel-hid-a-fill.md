# Bug 250: cancelling on the screen hid a partial fill in Activity

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and a tester of fixes showed it in a browser, on a devnet. An order to buy 0.02 BTC filled 0.005, and the trader cancelled it.
Activity then had one entry, "Cancel buy 0.02000 BTC at 65,000.0: Cancelled", and no word of the fill.

## Cause

A cancel that succeeds removed its order's entry, as saying nothing more. But only the order's entry gives the size that filled.

## Fix

The order's entry stays if anything filled. The cancel's entry says that part of the order had filled, since the order may have come from elsewhere and have no entry (`track` in `web/src/data/activity.ts`).

## Cost

None.

## Tests

The test in `web/test/cancel.spec.ts` is the case above, and fails without the fix.

## Attempts to break the fix

A tester who did not write it ran the test, which passed, and failed with the fix undone. In a browser on a devnet, it also cancelled a partly filled order from another tab, and one that had filled in part as a taker.
Each tab told of the fill. An order with no fill still left only its cancel's entry. No hole was found. Cancelling a whole market, and faults, were not tried.
