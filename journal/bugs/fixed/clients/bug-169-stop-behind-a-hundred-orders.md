# Bug 169: the screen showed no stop behind a hundred older orders

**Status: fixed.**

## How it showed

A tester of the clients found it in plain use. With 100 older open orders, a position's **TP / SL** showed "– / –" although its stop was armed.

## Cause

The table of positions looked for exits only among the account's oldest 100 orders. It also took a list that had not yet come for an empty one.

## Fix

If the account has more orders, each position asks for those of its own market. It shows "?" until it has a whole list.

## Cost

Such an account's page makes one more call a second for each position. With over 1,000 orders in one market, that position shows "?".

## Tests

"A position shows its stop behind a hundred older orders", in `web/test/exits.spec.ts`, fails without the fix.

## Attempts to break the fix

The change was read, and no hole was found. The browser's test passes on a devnet, and fails with the fix undone. Nothing else was tried on real nodes.
