# Bug 195: a TWAP was refused for good by an old index

**Status: fixed.**

## How it showed

A tester of [bug 157's fix](bug-157-stale-refusal.md) found this case that it had left. A TWAP's slices were worth just under `min_order_value`. One validator was cut off, and the index rose.
The others received the TWAP, and that one still said `below_minimum`, which is final. That breaks P25.

The reverse was found by reading, and shown only in a test. After a fall, a repeat of a Hyperliquid TWAP that had started could be told `below_minimum`, once the lookups of that second were used up. That breaks P85.

## Cause

The fixes of bugs 157 and 158 took `below_minimum` to rest on the order alone. A TWAP's slices are valued at the index.

## Fix

For an envelope with a TWAP, that refusal is provisional too, and Hyperliquid's server always looks for a first copy before it gives it.

## Cost

Such a refusal takes a round trip longer.

## Tests

`TestATWAPIsNotCalledTooSmallByAnOldIndex` in `internal/serve/api`, and `TestARepeatOfATWAPIsReplayedAfterTheIndexHasFallen` in `internal/serve/hlapi`. On real nodes the validator that is cut off now says `catching_up`.

## Attempts to break the fix

Another tester read the fix, and saw both tests fail with it undone. On real nodes the validator that was cut off said `catching_up` in 2 tries of 2.
