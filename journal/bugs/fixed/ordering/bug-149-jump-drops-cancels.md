# Bug 149: an observer that jumped threw away the cancels that it had received

**Status: fixed.**

## How it showed

A tester of the clients cut off an observer together with one of its upstreams, gave it a cancel, and killed that upstream. The observer's other link came back after 75 s.
The cancel was never sent, and the order rested on. That breaks P81 and P98. After 20 s away, the order was cancelled.

## Cause

An observer that is far behind starts again from a fetched ledger, with all its parts made anew. The part that keeps cancels was among them.

## Fix

The new forwarder inherits the cancels of the old, and sends them again. That also covers an observer that sets a damaged disk aside.

## Cost

A cancel that took effect in the blocks that were jumped over is sent once more, and ends nothing.

## Tests

`TestACancelOutlastsTheObserversJump` in `internal/serve/follow`. It does not cover the wiring in `internal/node`; the tester's script does, and its order is now cancelled.

## Attempts to break the fix

A tester undid the fix, and its test failed. The first script was run again on real nodes, and the order was cancelled. The tester also read the paths of a damaged disk, a failed start and a second jump, and found nothing. The wiring still has no test in the repository.
