# Bug 167: the command called a stop armed that its block had dropped

**Status: fixed.**

## How it showed

A tester of the clients found it in plain use. `halyard order buy 0.01 BTC --with-stop P` printed "Order N is its stop-loss" and exited with 0,
although that same block had fired the stop and dropped it with `no_liquidity`, or had dropped it with `nothing_to_reduce`. The position had no stop.
A stop of its own was likewise called armed when its block had dropped or filled it. `Do` in both clients gave the same answers. This broke P32 and P99.

## Cause

One block can give an order several outcomes, such as `waiting`, `armed` and `dropped`. A ticket's first result was the first of them.

## Fix

In both clients a ticket's first result is now the action's last outcome in the block that takes it. `Do`, the command and the screen all rest on that.

The command exits with 1 for a stop that was dropped with nothing filled, and with 4 for a dropped exit whose entry stands, or that has traded.
It prints the fills of an exit that fired at once. An exit that ended because its sibling filled, or its position closed, is no failure.

## Cost

If an order has several outcomes in its first block, its first result has no fingerprint, as only the first outcome carries one. The client has checked it by then.
An order that rests, and is met in part later in that block, has no outcome for that fill. Its `filled` is still what it had traded when it came to rest.

## Tests

`TestFirstIsHowItsBlockLeftTheOrder` in `client`, `TestAStopIsNotCalledArmedIfItsBlockHasEndedIt` in `cmd/halyard`, and two scripts in the TypeScript client's `ticket.test.ts` fail without the fix.

## Attempts to break the fix

The first tester's script ran on four validators, and found the promises kept. A stop and an exit that each replaced a stop, and were dropped at once, gave status 4.
An exit that met the trader's own bid gave 1: that is [bug 188](../clients/bug-188-status-one-after-an-exits-self-trade.md). The tests of both clients and of the command fail with the fix undone.
