# Bug 168: the screen signed by an old index after its tab was hidden

**Status: fixed.**

## How it showed

A tester of the clients hid the tab for 20 s while the index rose from 65,000 to 68,000, came back while the serving validator was paused, and clicked **Close**.
It was signed at 64,350, and filled against a stranger's bid at 64,500. [The screen's page](../../../../docs/trading/screen.md) says that nothing is signed by an index over 10 s old.

## Cause

The fix of bug 66 worked out the index's age only when the page was drawn. A hidden tab makes no calls, so nothing redrew it until some call settled.

## Fix

An action that an index priced carries the time at which that index came. `act`, through which every such action goes, tests the age when it is asked to send.
If the index is too old, the action is listed as "Not sent".

## Cost

A trader who clicks in the moment after coming back must click again.

## Tests

"A trader who comes back to the page cannot sign by the index from before", in `web/test/false-answers.spec.ts`, tries the form, **Close** and **Reduce**. It fails without the fix.

## Attempts to break the fix

The change was read, with each place that takes the proved index, and no hole was found. The browser's test passes on a devnet, and fails with the fix undone. Nothing else was tried on real nodes.
