# Bug 194: a cancel waited while the refusal in a large request was confirmed

**Status: fixed.**

## How it showed

A tester of [bug 157's fix](../clients/bug-157-stale-refusal.md) found it, and that fix caused it. A stream sent 3.5 MB with one order that lacked margin, and then 2 MB with a cancel.
With links of 300 ms the cancel was admitted after 0.6 s. Without the refusal it took 40 ms. A confirmation can take 2 s, or 3 s at an observer.

## Cause

A request holds its part of the stream's read-ahead until its receipt is sent. The stream gave a confirmation up only for what had come since it began,
and did not count the requests that it covered. Those alone can leave no room for the next, as can a backlog after a pause.

## Fix

The reader says when it lacks room. If nothing but a confirmation holds that room, the stream gives the confirmation up.

## Cost

The refusals that waited are then `catching_up`.

## Tests

`TestAStreamTakesACancelBehindALargeRequestWithARefusal` in `internal/serve/api`. On real nodes the cancel is now admitted in about 30 ms.

## Attempts to break the fix

Another tester read the fix for a reader that blocks on its own signal, and found none. Its test fails with it undone.
On real nodes the cancel was taken within 40 ms, and a validator and an observer each answered 2,500 requests of a stream in order.
