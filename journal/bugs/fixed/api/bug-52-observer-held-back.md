# Bug 52: One lying upstream kept an observer out of service

**Status: fixed.**

## How it showed

It was found by our reviews of the APIs and of the project's own records.

With honest upstreams up, a liar held an observer back in three ways. It sent true blocks in bursts, a little slower than the chain. It sent 100 MiB of padding for a ledger, and then nothing.
Or it dripped a long false ledger at the least pace that was allowed.

## Cause

The pace of blocks was judged within each window of 2 s, and never between two. The time that a ledger's bytes earned could be saved up without limit.
A ledger can be checked only when it is whole, and the observer asked nobody else meanwhile.

## Fix

A window's gain is measured from the last block of the window before. An upstream that has not made the observer current for 5 s is left, however fast it gains.
At most 5 s can be saved up. While another upstream is up, a whole ledger must come within 5 s, and that time doubles after every two that ran out of it.

## Cost

An observer with several upstreams, on a link that needs over 5 s for the ledger, fetches parts of it several times. That takes up to about five times as long as one download.
While it catches up by blocks it changes its source every 5 s. Each lying upstream can still cost it one such turn.

## Tests

`TestAnUpstreamThatSendsBlocksInBurstsCannotHoldAnObserverBack`, `TestAnUpstreamThatPadsItsLedgerCannotKeepAnObserverFromStarting` and
`TestOneUpstreamThatDripsAFalseLedgerDoesNotHoldUpAnObserver` in `internal/node`.

## Attempts to break the fix

A liar had a fourth way, by being slow with the read index that the fix of bug 22 added. It is fixed, and told in that bug's file. The three ways above were only read again.
