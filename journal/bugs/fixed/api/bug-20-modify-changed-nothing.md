# Bug 20: A `modify` that "changed nothing" had cancelled the old order

**Status: fixed.**

## How it showed

It was found by our reviews of the APIs and of the promises from outside.

A block cancelled the old order and dropped the new one, for example a post-only order that would cross. The answer was `err`, which means that nothing changed, so the bot believed that its quote still rested.

## Cause

`modify` was answered as an action that fails as a whole.

## Fix

The answer is read from the block's statement. If that shows the old order cancelled, the status is `ok`, and the item has the new order's `error` and `code`, the old order's ID as `canceled`,
and a sentence that says so. The items of `batchModify` say the same. A `modify` by client ID that finds no order is answered so too, since its cancel reaches an order that is still on its way. So is one
whose new order was cancelled before it arrived, since it still cancels the old one. The storm found those two cases.
Any validator can also carry the cancel alone, in an earlier block ([bug 69](../matching/bug-69-replacement-into-a-cancel.md)). So once a block has had a `modify`, it is `err` only if it named an order by ID and the block refused that cancel.

## Cost

A client that reads only the outer status of `modify` takes this case for a success, as it already did for `batchModify`. An item with no `canceled` leaves the bot to look the old order up.

## Tests

`TestAModifyThatIsSaidToHaveChangedNothingLeavesTheOldOrder`, `TestAModifyThatIsAnsweredErrLeavesTheOldOrder`, `TestAModifyWhoseCancelWentAheadIsNotSaidToHaveChangedNothing`,
`TestAModifyByCloidThatOvertakesItsOrderIsNotSaidToHaveChangedNothing`, `TestAModifyWhoseNewOrderIsCancelledOnItsWayIsNotSaidToHaveChangedNothing` and `TestAModificationThatIsCarriedOutInPartNamesTheOrderThatItCanceled` in `internal/serve/hlapi`.

## Attempts to break the fix

The fix clashed with that of bug 69. If the cancel was carried alone, and a later block dropped the new order or found it expired, the answer was `err` again although the old order was gone. A test showed both cases, and they are fixed.
