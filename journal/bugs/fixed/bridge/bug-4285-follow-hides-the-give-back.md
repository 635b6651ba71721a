# Bug 4285: `bridge follow` spoke of the give-back in the wrong message

**Status: fixed.** The second test of the bridge found it.

## How it showed

Of a displaced withdrawal it said only to tell the custodians. Of a deposit whose number was taken it said, falsely, that it goes back to its account.

## Cause

The sentence was added to the wrong one of two like messages.

## Fix

It was moved.

## Tests

`TestAfterARollbackWhatWasPaidIsListedAndEveryNumberEndsOnce` now follows the displaced withdrawal.
