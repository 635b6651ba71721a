# Bug 139: a `cancelByCloid` was told that its order had ended, and then ended it

**Status: fixed.**

## How it showed

A reviewer found it by reading, and a test then showed it. A block took the cancel before its order. The answer was an error, which said that the order "has ended, or is too old ever to arrive".
Neither was true. The order arrived in the next block, and this cancel ended it. Nothing filled, so P86 held, but the answer hid an effect.

## Cause

A cancel by client id is always `done`, and stays in force for the nonce window. Hyperliquid's API turns one that ended no order into `order_closed`, and explained that as it does for a cancel by ID.

## Fix

The item now says that the block found no open order, and that the cancel is in force for any that is still on its way. It has the field `inForce: true`.

It is still an error that starts with Hyperliquid's words, and still has the code `order_closed`. It cannot be `success`, since the order may have filled, and ccxt chooses `OrderNotFound` by those words.

The other ways in were read, and do not have this fault. The native API and both clients give `done`. The command says that any other order which the cancel reaches ends in a later block. The screen has no cancel by client id.

## Cost

The item has one more field, and other words after Hyperliquid's. A bot that reads only those stock words learns no more than before.

## Tests

`TestACancelByCloidThatOvertakesItsOrderSaysThatItStillCancels` in `internal/serve/hlapi` fails without the fix.
"never fills an order that is held back until its client id has been cancelled", in `compat/test/replay.js`, requires the new words of real validators, and that ccxt still throws `OrderNotFound`.

## Attempts to break the fix

The code was read, and no hole was found. It was not tried on real nodes. The test in `internal/serve/hlapi` fails if the item lacks `inForce`.
