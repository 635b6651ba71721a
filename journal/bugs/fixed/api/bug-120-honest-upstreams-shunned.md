# Bug 120: a liar could have an observer shun all its honest upstreams

**Status: fixed.**

## How it showed

It was suspected in a review of [bug 98](bug-98-slow-upstream.md), and shown by a test. A lying upstream sees which accounts come to it. A friend uses others, and sends what honest validators do not carry,
such as cancels that end nothing. The observer shunned the honest upstreams for losing those. The liar then had every order for 30 s, and dropped them all. That breaks P81.

## Cause

An upstream is shunned for its losses only if another that is in use does better. With the others shunned, there was none to compare the liar with.

## Fix

When every upstream in use loses most of a class of envelopes, those that were shunned for losses are taken back, and are not shunned for losses again for 30 s (`tracker.takeBackShunned`).
One that has sent something false is not taken back. Nor do lost cancels bring back one that loses orders.

## Cost

In an overload, where all lose orders, a liar that was shunned gets its own share back at once, and keeps it for 30 s. Speed was not measured.

A loss is no proof, so a friend can still move the orders to a liar. It keeps them for about 3 s if it drops them all, and longer if it drops under half.
If the friend's bait is orders, the liar can hold each cancel until the observer sends it to another, after 750 ms. These cost time and placements, and no answer is wrong.

## Tests

`TestALiarCannotKeepTheOrdersByHavingHonestUpstreamsShunned` and `TestAnUpstreamThatHasLiedIsNotTakenBackWhenTheOthersLoseOrders` in `internal/serve/follow`.

## Attempts to break the fix

The first of those tests failed 9 times in 150, and showed that the fix was not whole. Once the liar's 30 s were over, its clean record of cancels could have the honest upstreams shunned again, for up to 2.2 s in that test.
An upstream that loses most orders is now no reason to shun one that does not (`TestAnUpstreamThatLosesOrdersDoesNotHaveAnotherShunnedForItsCancels`).
So while all the others lose most orders, one that carries orders and drops cancels is not shunned. Each of its cancels goes to another after 750 ms.
