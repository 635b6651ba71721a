# Bug 11: the only honest holder of a block's batches prunes them

**Status: fixed.**

## How it showed

It was found by our review of the protocol.

Liars and one honest witness certified block after block while the other books fetched the first. At twice the retention the witness dropped it.

## Cause

`Prune` assumed that so many later blocks meant enough books to serve a checkpoint. Only one of their witnesses need be honest.

## Fix

A witness does not sign while over 1.5 times the retention (480 MiB) is taken by blocks that f+1 peers in touch have yet to follow (`gossip/scarce.go`).
It counts those who wait, and not those who have followed, since liars can inflate the second number. If fewer than f+1 wait, f+1 honest books are past.

## Cost

If a third of the validators are in touch and over a minute of the peak behind, trading waits for them. With 19 liars claiming to wait, one such laggard is enough.
Validators that have been silent for 10 s do not count. Not measured at the peak.

## Tests

`TestTheOnlyHonestHolderKeepsABlockThatNoOtherBookHasFollowed`. The whole attack was not run.

## Attempts to break the fix

By reading only. The bound counts bytes, so liars could still outrun the other books by 2,048 small blocks, after which those are given up. The holder's own book is then copied to them, so no order is lost.
