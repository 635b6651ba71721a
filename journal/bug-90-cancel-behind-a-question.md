# Bug 90: A cancel waited behind a question on its socket

**Status: fixed.**

## How it showed

It was found by reading the fixes of bugs 22 and 23. A query now waits for a quorum, and perhaps for the next block. In a halt that takes up to 2 s or more, and a cancel that was posted after it on the same socket was not read meanwhile.

## Cause

Hyperliquid's socket answered a query on the goroutine that reads.

## Fix

Up to 32 queries of a socket are answered while it is read on. A `subscribe` still holds up what follows it, because a bot that subscribes and then trades must hear of that trade.

## Cost

Answers to queries may come in any order, as those to actions already did. Each has its `id`. Not measured.

## Tests

`TestACancelDoesNotWaitBehindAQuestionOnItsSocket` in `internal/hlapi`.
