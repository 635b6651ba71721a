# Bug 90: A cancel waited behind a question on its socket

**Status: fixed.**

## How it showed

It was found by reading the fixes of bugs 22 and 23. A query now waits for a quorum, and perhaps for the next block. In a halt that takes up to 2 s or more, and a cancel that was posted after it on the same socket was not read meanwhile.

## Cause

Hyperliquid's socket answered a query on the goroutine that reads.

## Fix

The goroutine that reads waits for no quorum and no block. Up to 32 queries of a socket are answered at once. Others wait on goroutines of their own, charged to the budget of bytes, and one that has no room is refused.

Subscriptions are answered in their order on another goroutine (`hlapi/changes.go`). A bot that subscribes and then trades must hear of that trade, so an action first has the socket join the topics of events that it has asked for.
Their events are held until the subscription is confirmed, and follow its snapshot.

## Cost

Answers to queries may come in any order, as those to actions already did. Each has its `id`. The answer to an action or a ping may come before the acknowledgement of an earlier subscription.
The snapshot of a subscription that an action has overtaken is of the moment of that action. Speed was not measured.

## Tests

`TestACancelDoesNotWaitBehindAQuestionOnItsSocket`, and all of `internal/serve/hlapi/limits_test.go`.

## Attempts to break the fix

The first fix let only 32 queries of up to 512 bytes wait. With no new block, a cancel reached the gossip after 2.5 s behind 33 questions or one long one, and after 7.5 s behind 100. It also waited behind each subscription.
The present fix answers that attack. A client that sends over 100 messages a second, actions apart, is still read more slowly, as the limits say.

A bot that renewed `orderUpdates` and then traded could miss that order's update: to leave the topic and join it again skipped the block that the feed was at work on.
The socket now stays in the topic (`TestASubscriptionThatIsRenewedHearsOfAnOrderThatOvertookIt`). At an observer the reader also waited for upstreams, which is fixed with [bug 103](../api/bug-103-cancels-behind-a-halted-observer.md).

Forty random runs of subscriptions, trades and lost quorums, under the race detector, then lost, repeated and reordered nothing.
