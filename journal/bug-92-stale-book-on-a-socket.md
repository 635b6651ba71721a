# Bug 92: an open socket is shown an old book while its node catches up

**Status: fixed.**

## How it showed

In [the check of the promises](../audit/results.md), the storm's schedule `observers` with seed 285785 cut two observers and their upstream off from the quorum for 4.7 s.
As they caught up, three of Hyperliquid's sockets were sent an `l2Book` that the chain had left 5.0 s before. P90 allows 4 s.
The message had its own true time, and on the socket that was traced a newer book followed 49 ms later.

## Cause

The fix of [bug 22](bug-22-stale-answers.md) confirms a subscription only as it begins. After that, `feed.show` relies on the lease and on `BookLag`.
The record does not say which of them let this message through. The test shows one way: the missed blocks arrive together, so the newest renews the lease,
and the book has only just begun to trail, though the block that it is at is old. The only other bound is 10 s on the block's age.

## Fix

A state replaces the last, so the feed leaves out that of a block whose successor is itself over 2 s old (`feed.wasLeftLongAgo`). Trades, fills and updates of orders are still all sent.

## Cost

A socket gets no book, price or account state while its node works through old blocks. It gets the present one afterwards.

## Tests

`TestASocketIsNotShownTheBookOfABlockThatTheChainLeftLongAgo` in `internal/hlapi`.

## Attempts to break the fix

No way was found to have an old state shown. The test fails without the fix and passes with it. The storm's seed 285785 was not run again for this.

- By reading, a node that applies the missed blocks one at a time has no successor to judge by. But old votes do not renew its lease, so it shows nothing once they are 4 s old.
- By reading, a state is never older than the block that is judged, and a subscription's first state is still confirmed with a quorum.
- The check trusts the node's clock, and comes before the socket's queue. A clock that is behind, or a slow reader, adds to the 2 s.

**The fix can leave an open socket with no states at all, and does not say so.** It goes by the time of the successor's cut, and not by when that committed.
In a trial, every block was 3 s old when it arrived, and the book stayed one block behind. For all 12 s the socket stayed open and got no `l2Book`, though the chain had only just left each of those books.
Without the fix it was sent one, as it was with fresh blocks. A network that takes over 2 s from a cut to its commit could bring that about, and the client would keep its last book meanwhile.
To close a socket whose states have been left out for some seconds would tell the client. That has not been tried.
