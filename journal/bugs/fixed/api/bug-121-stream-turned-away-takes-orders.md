# Bug 121: a stream that was turned away could still take its orders

**Status: fixed.**

## How it showed

It was found by reading the fix of [bug 103](bug-103-cancels-behind-a-halted-observer.md), and shown by a test. An observer ended a stream with `catching_up`, which says that it took nothing, and had forwarded an order from it.
A gateway that signed the order again would trade twice. The shipped clients send the same bytes again, so they were safe.

## Cause

A node that turns a stream away first passes what waits in it through the gate, for the sake of the cancels, and throws the verdicts away.
That can take seconds. If the node caught up meanwhile, the gate took the orders too.

## Fix

Those envelopes are judged as if the node were still behind (`Gate.AdmitCancels`).

A session can also end for a reason of its outcomes while a request is under way, as any connection can fail. [Submitting](../../../../docs/api/submitting.md) now says that only a receipt is a verdict.

## Cost

None.

## Tests

`TestAStreamThatIsTurnedAwayTakesNoOrder` in `internal/serve/api`.

## Attempts to break the fix

With the fix undone, its test fails.
In a variant that was not kept, the waiting order shared its envelope with a cancel, and the observer forwarded it for its cancel only. By reading, the gate also refuses every envelope without a cancel there. Nothing was found.
