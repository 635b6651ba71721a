# Bug 185: a cancel from a very slow clock did nothing

**Status: fixed.**

## How it showed

A tester of the fix of [bug 170](bug-170-refused-cancel-acts-later.md) found it on four validators, with no fault of a node. A cancel by `oid` was signed by a clock that was two hours slow.
It was answered `unknown_outcome`, and a taker then filled the order, in two tries of two. With a clock 50 minutes slow the order was cancelled.
A cancel is never too old, so this broke P8 and P51.

## Cause

That fix refused a cancel whose target was over an hour above its own ID. To keep the refusal true, it never let such a cancel act.
But the replay of a refused cancel and the cancel of a slow clock can be the very same bytes.

## Fix

No cancel is refused for a target that is ahead of the block, however far. It has no outcome yet, like any action that is early (`targetIsEarly` in `match/cancel.go`).
So there is no refusal for a replay to make false, and every cancel of an open order acts.

## Cost

This changes the rules of the book, so all validators must change together.

A cancel or replacement that names a mistyped ID in the future gets no answer from a block. The command waits for its timeout and exits with 3, and Hyperliquid's API says `unknown_outcome`.
The Go and TypeScript clients go on sending such a cancel until they are closed.

## Tests

`TestACancelOfAnOrderThatIsFarAheadIsNotRefusedAndIsNeverTooOld` in `internal/core/match` fails without the fix. The tester's script was run again, and every order was cancelled.

## Attempts to break the fix

On four validators, cancels from clocks that were 50 and 120 minutes slow all acted. The test fails with the fix undone.

The command and the TypeScript client each cancelled an ID that was 8 s ahead, and one that was 25 s ahead. Each order then rested, until the client signed its cancel again, which it does every 15 s.
All four ended, and were reported as cancelled, 16 to 32 s after the call. So **an order can trade for up to 15 s after such an early cancel was received.**

Over Hyperliquid's API an early cancel was `unknown_outcome`. The same bytes were `replayed` 9, 20 and 33 s later, and the order stayed open.
A block had taken those bytes, so P24 holds, and no answer said that the order was cancelled. But the advice to send the same bytes does not help here: the cancel has to be signed again.
