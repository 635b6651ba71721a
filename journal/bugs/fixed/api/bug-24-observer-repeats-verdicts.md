# Bug 24: An observer repeated a liar's verdict as its own

**Status: fixed.**

## How it showed

It was found by our review of the APIs.

One lying upstream answered `replayed` to a cancel, and dropped it. The observer then answered every resend with `replayed` itself, and the order stayed open.
The same liar could refuse an order and carry it, so that a trader who signed it again had it twice.

## Cause

The forwarder handed an upstream's verdict to the gate, which gave it to the trader. The tracker followed only the cancels that an upstream had called received.

## Fix

Once an envelope may have left, the trader is told either `received` or the new code `unknown_outcome`, which quotes the upstream (`parcel.settle`).
Hyperliquid's API keeps such a request's ticket, and gives the block's answer if one comes. The tracker follows every cancel, whatever its verdict, and offers it
to one upstream after another until a block takes it.

## Cost

The protocol has a new code, 52. An honest upstream's `overloaded` is no longer final through an observer: the shipped clients back off as before, but must wait for the
envelope's window to pass, and a request to Hyperliquid's API waits its whole time before it is told that the outcome is unknown.
A cancel that ends nothing is in no block, so it now goes to every upstream once, where it went to two. Neither cost was measured.

## Tests

`TestOneLyingUpstreamCannotKeepACancelFromTheOthers` and `TestAnObserverDoesNotCallAnOrderRefusedOnALiarsWord` in `internal/node`.
`TestAnUpstreamsRefusalIsOnlyQuoted` and `TestACancelThatNoBlockTakesReachesEveryUpstreamWhateverTheySay` in `internal/serve/follow`.

## Attempts to break the fix

Four ways were found in which a cancel never reached an honest upstream, and each has its test in `internal/serve/follow/tracker_test.go`.
Orders filled the tracker, a crowded tracker dropped a cancel that only the liar held, a full one still called a cancel `received`, and each copy that anyone sent put its resend off.
Cancels now have room of their own, which costs up to 32 MiB more, and one that does not fit is answered `unknown_outcome`. A cancel is dropped for room only once two upstreams have it or none is left to try, and a copy keeps its turn.
