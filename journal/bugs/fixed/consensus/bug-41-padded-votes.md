# Bug 41: padded votes run every validator out of memory

**Status: fixed.**

## How it showed

It was found by our reviews of catching up and of the project's own records.

One liar made a validator hold 570 MiB of early votes, where the bound is 40. Sixteen could fill a machine.

## Cause

A vote gave its signature twice, first with 1 MiB. The protobuf decoder shortens the slice and keeps its array, and the inbox counted the size of a fresh encoding.
The decoder is CometBFT's, so [the report](../../../decisions/consensus/cometbft-report.md) describes it.

## Fix

The engine sees each consensus message's bytes first (`engine/padding.go`). It drops a peer whose message is longer than its own encoding, or whose vote or proposal
is over 512 bytes. That covers every later holder of the message too.

## Cost

Each consensus message is decoded twice. That was not measured. The other bounds on a peer are as they were: [docs/internals/peer-limits.md](../../../../docs/internals/attacks.md#lies-that-cost-memory) has their sum.

## Tests

`TestALiarsEarlyVotesHoldNoMoreMemoryThanTheirBound`. On a real process, 19 liars that padded votes and filled their lanes and meshes made it hold 2.4 GiB. Before, five made it hold 4.3.

## Attempts to break the fix

The filter was read against each kind of consensus message, the relay channel, sketches and the status poll's answers, for padding that a shorter encoding elsewhere could hide, and for decoded messages that outgrow their bytes. Nothing was found.

A million random block parts, with fields repeated, empty or left out, were then put through the filter. Of the 277,000 that passed, none held over a tenth more memory than the inbox counts, beyond 5 bytes.
