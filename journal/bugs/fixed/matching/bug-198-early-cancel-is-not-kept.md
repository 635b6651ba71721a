# Bug 198: a cancel that comes long before its order is received, and not kept

**Status: fixed.**

## How it showed

A tester of the fix of [bug 185](bug-185-cancel-from-a-slow-clock.md) cancelled IDs that were 8 and 25 s in the future, on four validators, and then placed those orders. Each cancel was received, and each order rested
until the shipped client signed its cancel again, which it does every 15 s. A taker in that time would pass a cancel that had come long before it, which P51 forbids. No answer said that the order was cancelled.

It takes a cancel whose target is over 5 s ahead of the block. No validator would yet have taken that order.

## Cause

A block keeps a cancel that overtakes its order until that order is too old to be placed. It does so only for IDs within the nonce window, which is what bounds that memory.

## What was tried

- **Refusing the cancel** was the first rule. A replay then made the refusal false, which was [bug 170](bug-170-refused-cancel-acts-later.md).
- **Refusing it and never letting it act**, if its target was over an hour ahead, was built. It stopped the cancels of slow clocks, which was bug 185, and was taken out.
- **Keeping it until its order's time** was not built. A trader could then have every book hold a mark for each message that it sends, for as long as it likes.

## Fix

The bound now shows in the answer. The gate refuses an envelope that names an ID over 10 s ahead, with `nonce_too_new`. Under protocol 2 the book keeps any up to 15 s ahead, as a used ID,
which leaves 5 s for a block that is dated behind the gate's clock. The refusal is not a block's, so bug 170 does not return. The message rate still bounds the memory.

## Cost

One mistyped ID refuses its whole envelope, the other cancels too. The answer says so at once, and names the action.
An account that is beyond its rate and names such an ID uses up every ID below it. That can now silence its orders for 15 s, where it was 5 s. Its cancels and revocations still work.

## Tests

`TestACancelThatComesLongBeforeItsOrderIsRefusedOrEndsIt` in `internal/core/match` fails without either half of the fix.

## Attempts to break the fix

A reviewer who did not write it read the change, and found no cancel that is received and forgotten. `TestACancelOfAnOidFarInTheFutureIsRefusedForThatOid` now has a bot whose clock is ahead too, and passes.
One such `oid` refuses the other cancels of its request too, and the answer says so.
