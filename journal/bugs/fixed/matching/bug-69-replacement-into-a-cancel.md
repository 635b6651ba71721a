# Bug 69: a replacement was turned into a cancel, which could end a stop

**Status: fixed.**

## How it showed

It was found by our reviews of the rules of money and of the project's own records.

A liar carried a replacement as "cancels only", a block ahead of the honest copy. The old order went and the new one was never placed. It could end a stop
in that way while the stop was on its way, or by holding the replacement until its order had expired.

## Cause

A split cancel left no trace of who had ended the old order. Only open orders with a trigger were protected, and only against a stale ID.

## Fix

- A split cancel that ends the old order leaves a mark, and the whole copy is then placed, once.
- A *guard* is an order that has a trigger, is reduce-only or is in a bracket. No split cancel ends an open one, and nor does a replacement that is stale or has expired.
- A replacement whose new order is reduce-only is never split.
- A split cancel that overtakes its order waits for it in the book, and ends it on arrival only if it is no guard (`match/overload.go`).
- The Go and TypeScript clients cancel the old order of a stale replacement only if neither order is known to be a guard.

A liar that alone was sent the replacement of a quote can still carry just its cancel. Validators must be able to do that in an overload.

## Cost

In an overload, the replacement of a reduce-only or bracketed order no longer goes ahead as a cancel, so the old order stays until it is sent again or cancelled.
The book keeps up to two marks for 30 s for each split cancel. An order that such a cancel overtakes gets its outcome when it arrives, and none if it never does.

## Tests

`TestALiarCannotTurnAReplacementIntoACancel`, `TestALiarCannotEndAStopByHoldingBackOrSplittingItsReplacement` and `TestAQuoteIsPlacedWhenItsReplacementComesWholeAfterItsCancel`.

## Attempts to break the fix

With deferred sweeps, a dead order of the same client id hid a guard, which a split cancel then ended. That is fixed, with `TestADeadOrderDoesNotStandInForItsNamesake`.
A liar that alone has a quote's replacement and carries just its cancel is not this bug's case, since the same envelope is still placed when it is sent to another validator in time.

A later attempt found three more ways to lose a stop, against P58. A split cancel ended one that was on its way (`TestAShedReplacementSparesAStopOnItsWay`), or that shared its client id with an older quote
(`TestAShedModificationSparesAStopBehindAQuoteOfItsName`). And both clients cancelled the stop themselves when its replacement went stale (`TestAReplacementThatGoesStaleDoesNotCancelAStop`).
All three are fixed, and `TestReplacementsInAnyOrderWholeOrSplit` passed 20,000 random orders of delivery (it keeps 400). A client cannot tell that an order of another program is a stop, so it still cancels that for a stale replacement that is a plain order, unless a validator had shed it.
That exception was missing at first, against P58 (`TestAShedReplacementDoesNotCancelAnOrderThatTheClientDoesNotKnow`). Since the fix of [bug 138](../clients/bug-138-client-cancels-an-unknown-stop.md), it never cancels such an order.

A third attempt restored the book from its checkpoint before every block of 100 random families of replacements, and got the same blocks (`TestCancelsThatAwaitOrdersSurviveARestart`).
By reading, a whole replacement that has expired still ends a stop that is on its way or in the same block, and so does a whole modification by client id that finds no open order. Neither places its new order, and the trader gets both outcomes. The first is now fixed, as [bug 140](bug-140-expired-replacement-ends-a-stop.md).

The Go client's tickets were held to a real book through 1,500 random races of an order, its replacements and its cancels, each carried whole, split, again or never (`TestTicketsAgreeWithTheBookWhateverOvertakesAnOrder` keeps 40).
Every ticket ended, and none was contradicted by a later block. The TypeScript client was not run through them.
But both clients still cancelled a bracket's entry for a stale replacement if the entry had been moved before, since a replacement inherits its link and is signed with none.
They now follow that inheritance (`TestAReplacementThatGoesStaleDoesNotCancelAnEntryThatWasMoved`).
