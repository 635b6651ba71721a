# Bug 257: a new order overtakes those that a quickly restarted upstream has lost

**Status: fixed.**

## How it showed

A tester of the fix of [bug 255](bug-255-quick-restart-of-an-upstream.md) ran four validators and an observer with one upstream, whose connections to the others' order ports were cut.
An account sent an order, which was called `received`. The observer was paused for about a second, while the upstream was killed and restarted. The account's second order reached the observer just as it went on.
In 12 of 12 tries the second order committed two or three blocks before the first. Nothing was lost. If the second was sent 1.5 s later, they were in order in 6 of 6.

The pause only makes sure that no poll falls within the restart. Bug 255 shows that this also happens without one, but this bug was not tried that way.
[The guide to observers](../../../../internal/serve/follow/doc.go) says that an account's received orders go ahead of its new ones.

## Cause

Only the answer to a poll carries `Halyard-Run`. Until the next poll, the observer takes the upstream to have the earlier orders, and so sends the new one alone (`follow/in_order.go`).
Before the fix of bug 255 the earlier orders were lost, so this is what remains of that bug.

## What could have kept the order

A call with orders could name the run that the observer last saw, and an upstream in another run could refuse the whole call. The observer would then count it as down, and send everything in order.
That changes the link at both ends, and the bug was found too late to try it.

## Fix

That would have closed one more of many ways to lose the order. As for [bug 242](../clients/bug-242-resent-out-of-order.md#the-second-fix), the harm was removed instead: [the setting signed last stands](../../../decisions/matching/last-setting-stands.md).
A new order can still overtake a lost one, which is then placed after it, and the guide says so. The expected failure tested the transport, and has given way to the tests of that rule.

## Attempts to break the fix

The observer has no fix to undo. A reviewer who did not make the change checked only that the deleted test was of the order that is no longer promised.
