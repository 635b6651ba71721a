# Bug 235: the TypeScript client called a cancel refused that had worked

**Status: fixed.**

## How it showed

A tester of the clients found it in plain use, from plain JavaScript. It cancelled an order by the ID that `getOpenOrders` had given. The next block cancelled the order,
but `do` waited 16 s and then said `refused`, with `order_closed`. That breaks P32. TypeScript's compiler would have rejected the call.

## Cause

Queries give IDs as bigints. The encoder signs a bigint as it does a number, but the tracker looked for the order's outcome under the number, which equals no bigint.
So it missed the outcome, signed the cancel again, and reported that copy's refusal.

## Fix

A signed envelope lists its actions with their orders' IDs and their markets as numbers (`withPlainNumbers` in `signer.ts`). That covers replacements too.

## Cost

None.

## Tests

"a cancel or replacement finds its order by the bigint that a query gave", in the client's `ticket.test.ts`, fails without the fix. The tester's script was run again, and the cancel was called `cancelled` after 239 ms.

## Attempts to break the fix

A tester of fixes ran the first script again on four validators, and it passed. The test fails with the fix undone.
It also gave bigints as the market of an order and of a `cancel_market`, and as the target of a replacement and of a cancel, with that order open and ended. Each got the right outcome within a second.
An ID as a string is refused before signing, and one above 2^53 by the validator. No hole was found. No faults were tried.
