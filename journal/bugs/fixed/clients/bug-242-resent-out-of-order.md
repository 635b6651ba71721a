# Bug 242: an observer sent an account's envelopes again in random order

**Status: fixed.**

## How it showed

A tester of the clients ran four validators and an observer of two of them, and cut one upstream off from its peers for 7 s. Each of 12 accounts sent one request of six envelopes, which set its leverage to 2, 3, 4, 5, 6 and 7.
All were received and done. But in each of three runs, those of 3 to 7 accounts were done in another order, which could leave the wrong leverage.
[The API](../../../../docs/api/submitting.md) says that the envelopes of one request or one stream enter the gossip in the order sent.

## Cause

The observer listed what it had to send again by ranging over a map. And an account's new orders went to its next upstream at once, ahead of those that the last one had received and not passed on.

## The first fix

Whatever is sent again is now sorted by when it came, cancels included.

An upstream is also offered an order only after all of that account's earlier ones that were called received and are in no block (`follow/in_order.go`). Here an order is any envelope that has more than cancels.
The rule is applied just before each call. So it holds whether the account has moved because its upstream is down, is shunned, or has failed to answer. An envelope with a cancel may still go ahead.

## What that left open

If the next upstream refuses an order and receives a later one, the first is offered again and comes second.
To prevent that, the observer would have to send an account's orders one call at a time, and hold them all for up to 35 s behind one that no upstream will take. That has not been tried.

## The second fix

No transport keeps an order across a failover, and the lasting harm was to settings. Now [the setting signed last stands](../../../decisions/matching/last-setting-stands.md), and the guide promises order only on a healthy connection.
So the rule about earlier orders is gone, with its three tests and the expected failure. Commit 41cdbb3d still has them. What is sent again is still sorted.
`TestAHealthyConnectionKeepsItsOrder` holds the observer to what is promised.

## Cost of the first fix

When an account moves between upstreams that are both up, its orders that are in no block yet go to both. Its new orders, and others for that upstream, wait behind those. Cancels do not.
An order that a shunned upstream has dropped can now be placed late, where it was lost. Each kept order takes about 60 bytes more. None of this was measured.

## Tests of the first fix

`TestEnvelopesAreSentAgainInTheOrderInWhichTheyCame` in `internal/serve/follow` fails without the sorting, and `TestANewOrderDoesNotOvertakeThoseThatAnotherUpstreamHas` without the rule.
`TestAnOrderThatTheNextUpstreamRefusesIsNotOvertaken` was the expected failure. The tester's script found every account in order in three runs. Just before the fix, it found 5 of 12 out of order.

In a second case, 12 accounts each sent an envelope every 150 ms while an upstream was cut off and then killed. Before the fix 3 accounts were out of order in one run, and after it none in three.

If the batches of the upstream that was cut off arrive in the end, one later envelope of some accounts was still overtaken, before this fix and after it. That happened in the validator, and is [bug 253](../ordering/bug-253-held-envelope-is-overtaken.md).
It sees that two lanes have carried the same envelope, and holds the account's next one back on trial (`admission/standby.go`). With trials turned off, every account was in order in four runs.

## Attempts to break the first fix

A tester who did not write it saw the two tests fail without the sorting and without the rule. The first script was run twice more, with the fixes of bugs 254 and 255, and every account was in order.
By reading, the earlier orders join the line of orders and not that of cancels, so a cancel waits only for the call in progress and shares the next. That was not timed under a backlog of orders.
That tester's other runs are under [bug 226](../api/bug-226-order-stranded-at-an-upstream.md#attempts-to-break-the-fix). None of those checks the order of an account's envelopes.

## Attempts to break the second fix

A reviewer who did not write it saw `TestEnvelopesAreSentAgainInTheOrderInWhichTheyCame` fail without the sorting. By reading, a cancel is the one thing at the observer whose order still matters:
see [bug 254](bug-254-order-resent-without-its-cancel.md). The rule on settings was not tried here, and no network was run.
