# Bug 103: In a halt an observer sat on a stream, and lost the cancels in it

**Status: fixed.**

## How it showed

In [the check of the promises](../../../runs/reviews/earlier-checks-of-promises.md), many cancels that were sent to observers in a halt were never received. To trace that, 4 validators and 2 observers ran at a scale of 0.003, with three validators crashed for 14 s.
262 cancels got no answer and never took effect, and 11% of the fills were stale.

## Cause

A node that is behind takes a stream's cancels and then ends it, so that the client moves. It took them one message at a time, and an observer with no upstream can take seconds over each.
So the stream stayed open and silent until the halt was over, and what had come meanwhile was thrown away.

## Fix

All that waits is taken in one lot, and what came meanwhile in a second. Then the stream ends, always with `catching_up`: the error of its stopped reader could win a race before.
In the same run every cancel then had an outcome, and no fill was stale. Each version was run once, and the larger workload was not run again.

An observer that has no upstream still answers a single call's cancels with `unknown_outcome`, and keeps them. That is the right answer.

## Cost

Clients move between observers more often during a halt.

## Tests

`TestAnObserverThatIsBehindDoesNotForwardAStreamsCancelsOneAtATime` in `internal/serve/api`.

## Attempts to break the fix

Hyperliquid's socket had the same fault: an observer read no further until its upstreams had answered for a cancel, or had run out of time.
A request with a cancel is now put in line, and its verdict is awaited apart (`TestACancelDoesNotWaitForAnUpstreamsVerdictOnTheOneBefore`).

Each order still held the socket until an upstream had it, so a cancel behind forty orders waited for forty calls. So did a cancel that had no room to wait for its block.
Now none holds it (`TestACancelDoesNotWaitForAnUpstreamsVerdictsOnOrders`), and a cancel may go ahead of orders that wait, which the book allows for.
The forwarder keeps an account's other requests in order. For that it holds up the socket only when the account moves to another upstream while one of them has no verdict (`TestAnAccountsOrdersStayInOrderWhenItsUpstreamFails`).
A native stream still waits for the verdicts on one lot before it takes the next, but all that has come meanwhile goes together. The cost in speed was not measured.

The two lots of a stream that is turned away could take orders, which is [bug 121](bug-121-stream-turned-away-takes-orders.md).

A cancel or modification that goes ahead of its order was read against the book's marks and Hyperliquid's answers, and no way was found to leave the order live.
A cancel by client id that comes a block early is told that it found no order, and still ends the order when that arrives.
