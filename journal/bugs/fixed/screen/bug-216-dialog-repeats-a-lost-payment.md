# Bug 216: the screen's dialog could send a payment again while its outcome was unknown

**Status: fixed.**

## How it showed

A tester of the clients cut a browser off just after a transfer of $100 had left, for longer than `keep_outcomes`. The transfer was done.
Back on line, the dialog said "Unknown" and "do not repeat it", but its button worked again, and Enter paid a second $100, in two tries of two.
[The trading screen](../../../../docs/trading/screen.md) says that such a dialog cannot send again.

## Cause

The button was disabled only while the dialog waited for a ticket. That wait also ends when the client finds that it can never learn the outcome.
A warning about the fields, such as that the amount is now more than is left, then hid even the words.

## Fix

If any of its actions ends as unknown, the dialog keeps saying so, and its button stays disabled (`SendForm` in `web/src/parts/Dialog.tsx`).

## Cost

To send anything more, the trader must close the dialog and open it again.

## Tests

`web/test/lost-outcome.spec.ts`, since joined to `payments.spec.ts`, fails without the fix. The tester's script was run again, and the button stayed disabled.

## Attempts to break the fix

A tester who did not write the fix ran the first script again in a real browser, on four real validators. The transfer was paid once, and the button stayed disabled.
The test fails with the fix undone. It passed three times of three, twice on three cores that were shared with 24 busy loops, in at most 44 s.

The rest was by reading, and showed no hole. The other dialogs that sign an action use the same form, with a wallet too. Enter is held back by the same condition as the button.
A failed poll keeps its last data, and so does not reset a position's dialog.
