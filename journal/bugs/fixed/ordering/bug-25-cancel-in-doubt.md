# Bug 25: An observer said "received" of a cancel that nobody had

**Status: fixed.**

## How it showed

It was found by our reviews of the APIs and of the project's own records.

One upstream hung up with a cancel in its hands, and the next had no room. The trader was told `received`, and the cancel was never sent again.

## Cause

The trader's answer and the tracker's entry were decided in two places, from different verdicts. The tracker also forgot a cancel after 10 s of a halt,
when the book skipped blocks, and when its only upstream restarted.

## Fix

The trader is told `unknown_outcome`. Every cancel is tracked, with the list of upstreams that say that they have it. An upstream that goes down leaves that list.
A cancel that nobody has is sent again until somebody does. Its life is counted in cuts, so a halt of any length does not end it.

## Cost

In a long halt an observer holds up to 65,536 envelopes, or 32 MiB, as was its bound before. It offers each that nobody has once every 3 s.

## Tests

`TestACancelInDoubtIsSentAgainHoweverTheSecondUpstreamFailed` and `TestACancelOutlastsALongHaltAndTheRestartOfItsOnlyUpstream` in `internal/serve/follow`.

## Attempts to break the fix

An observer that had been cut off for over 32 s counted the blocks that it caught up on against a cancel's life, and gave it up unsent.
Only cuts that are later than its last sending count now (`TestACancelOutlastsTheBlocksThatACutOffObserverCatchesUpOn`).
