# Bug 104: A cancel that had ended its order was called refused

**Status: fixed.**

## How it showed

The seeded liar, as a client's only endpoint, had a block's outcomes marked as lost. The client signed its cancel again, and reported that copy's `order_closed` as the cancel's refusal.
By reading, a cancel of many orders could likewise be called refused by a reset, after an old copy had acted with no outcome.

## Cause

The outcome of any one copy was taken for that of all.

## Fix

Both cases end with `no_outcome`, in both clients.

## Cost

None beyond those two answers.

## Tests

`client/ticket_test.go`, `client/typescript/test/unproved-refusal.test.ts`, and both tests of `cmd/halyard/liar_cancels_slow_test.go`.

## Attempts to break the fix

Both trackers were read against cancels with and without copies, lost blocks and IDs that others had used. No further false refusal was found.

The Go tracker was then run through 59 combinations of a kind of cancel, up to two copies, a lost block before or between them, and an end by a late copy, a reset, age or the order's expiry. Each ended with `no_outcome`.

A later test, with the real book, found a false refusal. A cancel of many orders also acts in silence if its account has gone past its rate under a higher ID, and a reset then had it called refused
(`TestAResetDoesNotRefuseAWideCancelThatActedBeyondTheRate`). In both clients such a cancel now ends with `no_outcome` at any reset, even if it had done nothing. Its orders are gone either way.
