# Bug 98: An upstream that answered about orders just in time was never shunned

**Status: fixed.**

## How it showed

It was found by reading. An upstream that took 999 ms over each call delayed its accounts' cancels by up to 2 s, for ever. One that never answered was tried again after each good status.

## Cause

Only lost envelopes counted against an upstream, and their wait began at its answer.

## Fix

An upstream's lateness beyond 250 ms and a round trip is added up, and is forgiven at a tenth of the time that passes. At 2 s it is shunned for 30 s, but only while another is prompt, since all are late in an overload.

## Cost

An honest upstream that alone is slow loses its share of the observer's orders for 30 s. A liar can still take 250 ms over every call. Speed was not measured.

## Tests

`TestAnUpstreamThatIsSlowWithOrdersIsShunnedIfAnotherIsNot` in `internal/serve/follow`.

## Attempts to break the fix

In an overload a liar that does no work is the one prompt upstream, so it had every honest one shunned. For 30 s it could then drop all orders, and delay blocks, with no other left to compare it with.
A slow upstream now has a standing of its own, above that of one that has lied or lost orders, and so takes the orders back within 5 s (`TestALiarThatAloneIsPromptCannotKeepTheOrdersOrTheBlocks`).

The rule for lost orders could be turned against honest upstreams in the same way, which is [bug 120](bug-120-honest-upstreams-shunned.md).
