# Bug 29: a ticket ends while its order rests

**Status: fixed.**

## How it showed

It was found by our review of the clients.

If the block that said `resting` was lost, the ticket ended when its nonce left the window, and the order filled later. One liar could have blocks marked as lost during a halt.

## Cause

The rule of the nonce was applied to an order that might have been taken unseen. And the silence of honest validators, about a block that did not exist yet, counted as agreement with the liar.

## Fix

Such an order's `First` fails when its nonce is too old, but its ticket ends only at its expiry, a reset, an ending outcome, or a cancel that comes too late.

A block is marked as lost only if over a third of the client's endpoints say `not_kept`, and every endpoint has failed twice since the block was proved to exist.

## Cost

An order that ended in a lost block keeps its ticket until its expiry, unless it is cancelled. While two thirds of the endpoints are down, the client waits, where it passed blocks over.

## Tests

`client/ticket_test.go`, `client/start_test.go` and `client/typescript/test/lost-resting.test.ts`.

## Attempts to break the fix

Each way in which a ticket ends was read against lost blocks, and none ends an order that can still fill. The seeded liar, which has blocks marked as lost, found no such order among replacements either.
It did find a cancel that was called refused after a lost block, which is [bug 104](../ordering/bug-104-cancel-refused-by-its-own-copy.md).
