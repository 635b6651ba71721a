# Bug 208: two wallet actions in one millisecond could share an ID, and one ticket never ended

**Status: fixed.**

## How it showed

A tester of the clients called the TypeScript client's `sendWithWallet` twice at once, for two equal payments, on four validators with no fault.
One payment was made. The second ticket said `done`, and the first never ended. Two different actions would meet in that way one time in 700.

## Cause

A wallet's nonce was the clock's millisecond, whatever the client had signed before. Tickets are kept by ID, so the second took the place of the first.
An action that the client's own key signed in that millisecond could have the same ID too.

## Fix

The `Signer`, which gives out every other ID, sets a whole millisecond aside for each wallet action (`reserveMillisecond`).
The Go client does not choose a wallet's nonce, and already refuses an envelope that claims the ID of another's open ticket.

## Cost

Each wallet action can put the client's IDs up to 2 ms further ahead of its clock.

## Tests

The second test in `client/typescript/test/wallet.test.ts` fails without the fix, and the third checks the reservation.
The tester's case was run again 20 times. Each pair had two IDs, and both of its tickets said `done`.

## Attempts to break the fix

Another tester sent four equal payments at once on real validators, and all four tickets said `done`. By reading, `signWithWallet`, which now takes milliseconds, has no other caller.
The test of the nonces fails with the fix undone.
