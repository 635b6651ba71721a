# Bug 26: An order that was said to be shed was placed

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

A busy validator took only the cancel of a modification, and told the trader to place the new order again. A liar carried the whole request, so the trader had the order twice.

## Cause

A cancel can be checked only with the whole signed envelope, so every validator gets the new order too. The flag that asks for the cancels alone is not signed. The answer promised more than that could keep.

## Fix

Hyperliquid's API answers `unknown_outcome`, names the new IDs, and says to send the same bytes or to cancel them. The native `placements_shed` and the documents say that the rest may yet be placed, and must not be signed again.
Making the refusal final was rejected: the cancels would have to use up the placements' IDs, which would let any liar turn a replacement into a cancel.

## Cost

The HTTP status of this case is 504 in place of 503, and Hyperliquid's API no longer has the code `placements_shed`. A bot must cancel the new order before it places another.

## Tests

`TestATraderWhoIsToldThatItsNewOrderWasShedDoesNotGetItTwice` and `TestAShedModificationIsCalledUnknownAndNamesItsNewOrder` in `internal/serve/hlapi`.

## Attempts to break the fix

A shed modification was followed to the block that has it whole, and no answer says that it cannot be placed. A failure there was called `err` although the old order had gone, which is mended under [bug 20](bug-20-modify-changed-nothing.md).
