# Bug 92: an open socket is shown an old book while its node catches up

**Status: fixed.**

## How it showed

In [the check of the promises](../../../runs/reviews/earlier-checks-of-promises.md), the storm's schedule `observers` with seed 285785 cut two observers and their upstream off from the quorum for 4.7 s.
As they caught up, three of Hyperliquid's sockets were sent an `l2Book` that the chain had left 5.0 s before. P90 allows 4 s.
The message had its own true time, and on the socket that was traced a newer book followed 49 ms later.

## Cause

The fix of [bug 22](bug-22-stale-answers.md) confirms a subscription only as it begins. After that, `feed.show` relies on the lease and on `BookLag`.
The record does not say which of them let this message through. The test shows one way: the missed blocks arrive together, so the newest renews the lease,
and the book has only just begun to trail, though the block that it is at is old. The only other bound is 10 s on the block's age.

## Fix

A state replaces the last, so the feed leaves out that of a block whose successor is itself over 4 s old (`feed.wasLeftLongAgo`). Trades, fills and updates of orders are still all sent.

## Cost

A socket gets no book, price or account state while its node works through old blocks. It gets the present one afterwards.

## Tests

`TestASocketIsNotShownTheBookOfABlockThatTheChainLeftLongAgo` and `TestASocketIsShownTheBookOfABlockThatWasSlowToCommit` in `internal/serve/hlapi`.

## Attempts to break the fix

No way was found to have an old state shown. The test fails without the fix and passes with it. The storm's seed 285785 was not run again for this.

- By reading, a node that applies the missed blocks one at a time has no successor to judge by. But old votes do not renew its lease, so it shows nothing once they are 4 s old.
- By reading, a state is never older than the block that is judged, and a subscription's first state is still confirmed with a quorum.
- The check trusts the node's clock. A clock that is behind adds to the 4 s.

The first version of the fix allowed 2 s, and so showed no book at all while every block took 3 s from its cut to its commit. It now allows the 4 s of P90.
A network that is slower still, or a book that stays over 4 s behind, leaves a socket without states until the socket is closed at 10 s.

The rule was read again for a wait between the making of a state and its sending. The feed's events wait for nothing that it has not already awaited, and an observer's lease ends 4 s after a block's votes whatever its source does.

A snapshot for the same socket did hold its writer up for as long as the history trailed, with the prices behind it (`TestPricesDoNotWaitBehindASnapshot`).
A snapshot is now made before its acknowledgement, while only its own topic's events are held. So it is made once and not twice, counts as unread bytes, and refuses only its subscription if it fails.

The storm's seed 501984 then read a book that was 4.63 s old, after an observer's pause. A state was judged only as it was queued, so one that waited there went out at any age (`TestAStateThatGrowsOldInASocketsQueueIsNotWritten`).
The socket's writer now judges it again, and leaves it out if the node is no longer current or the next block is over 4 s old. The topic's next state is then sent even if it has not changed.
What remains is the time from that check to the system call, and what a client leaves unread in its connection. Each message carries its block's time for that.
The seed was run once more with this fix, and passed.
