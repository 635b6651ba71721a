# Bug 20: A `modify` that "changed nothing" had cancelled the old order

**Status: fixed.**

## How it showed

A block cancelled the old order and dropped the new one, for example a post-only order that would cross. The answer was `err`, which means that nothing changed, so the bot believed that its quote still rested.

## Cause

`modify` was answered as an action that fails as a whole.

## Fix

The answer is read from the block's statement. If that shows the old order cancelled, the status is `ok`, and the item has the new order's `error` and `code`, the old order's ID as `canceled`,
and a sentence that says so. The items of `batchModify` say the same. A `modify` by client ID that finds no order is answered so too, since its cancel reaches an order that is still on its way. So is one
whose new order was cancelled before it arrived, since it still cancels the old one. The storm found those two cases.
A `modify` that changed nothing is still `err`.

## Cost

A client that reads only the outer status of `modify` takes this case for a success, as it already did for `batchModify`.

## Tests

`TestAModifyThatIsSaidToHaveChangedNothingLeavesTheOldOrder`, `TestAModifyThatIsAnsweredErrLeavesTheOldOrder`,
`TestAModifyByCloidThatOvertakesItsOrderIsNotSaidToHaveChangedNothing`, `TestAModifyWhoseNewOrderIsCancelledOnItsWayIsNotSaidToHaveChangedNothing` and `TestAModificationThatIsCarriedOutInPartNamesTheOrderThatItCanceled` in `internal/hlapi`.
