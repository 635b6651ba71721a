# Bug 4122: A node that was stopped cut off its held answers

**Status: fixed.**

## How it showed

The second test of the clients found it. Of 20 orders that waited over HTTP at a SIGTERM, about 17 lost their connections, and all then rested.

## Cause

The port was closed at the moment at which the waiting requests were woken.

## Fix

The server counts the answers that it owes, and is closed once they have been written, or after 2 s.

## Cost

A node that has served Hyperliquid's actions or sockets stops at least 50 ms later.

## Tests

`TestAServerIsClosedOnlyOnceItsHeldActionsAreAnswered` in `internal/serve/hlapi`.
