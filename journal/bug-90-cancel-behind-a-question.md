# Bug 90: A cancel waited behind a question on its socket

**Status: partly fixed.**

## How it showed

It was found by reading the fixes of bugs 22 and 23. A query now waits for a quorum, and perhaps for the next block. In a halt that takes up to 2 s or more, and a cancel that was posted after it on the same socket was not read meanwhile.

## Cause

Hyperliquid's socket answered a query on the goroutine that reads.

## Fix

Up to 32 queries of a socket are answered while it is read on. A `subscribe` still holds up what follows it, because a bot that subscribes and then trades must hear of that trade.

## Cost

Answers to queries may come in any order, as those to actions already did. Each has its `id`. Not measured.

## Tests

`TestACancelDoesNotWaitBehindAQuestionOnItsSocket` in `internal/hlapi`. `TestACancelDoesNotWaitBehindManyQuestionsOnItsSocket` shows what is left, and is expected to fail.

## Attempts to break the fix

The fix holds within its bounds, and **beyond them a cancel waits as it did.** The test above was varied, with the real timeouts and no new block, so that each question waited 2.5 s.

| Ahead of the cancel | It reached the gossip after |
|---|---|
| 32 questions | 6 ms |
| 33 questions | 2.5 s |
| 100 questions | 7.5 s |
| One question of over 512 bytes | 2.5 s |

So in a halt, a bot that goes on asking over about 13 such questions a second falls ever further behind on its own socket, though it may send 100 messages a second. By reading, each `subscribe` holds the socket up too.
Only that client is harmed, and a second socket avoids it. To refuse the question that has no room, as is done with orders, would end this. That has not been tried.

Reading found no race between the reader and those who answer, and no way for an action to overtake another.
