# Bug 89: a replacement is called dropped while it can still be placed

**Status: fixed.**

## How it showed

By reading, and then in a test. Since the fix of bug 69, a replacement whose cancel was carried alone is placed when its envelope comes whole. Both clients still ended
its ticket as dropped when the old order ended, so a trader could place it again and have it twice.

## Cause

The clients inferred an outcome from a rule of the book that had changed.

## Fix

If the old order ends as `replaced`, the ticket stays open until it has an outcome or its nonce is too old.

## Cost

A replacement that was shed and is never placed takes the nonce window (30 s) to end, where it took a block.

## Tests

`TestAReplacementIsNotCalledDroppedWhileItCanStillBePlaced` in `client`, and its twin in `client/typescript/test`.

## Attempts to break the fix

Both clients' inferences were read against the book's rules for split, overtaken and stale replacements. No other case was found in which one that is called dropped can be placed, and no new test was written.
