# Bug 4390: the patch that undoes the rule of one encoding undid only part of it

**Status: fixed.** It was found in checking the adversary's undone fixes after the work on large blocks. It is the lab's, and no validator had it.

## How it showed

With `1-two-encodings.patch` applied, `TestOtherBytesForTheSameHeaderAreRefused` failed three cases on 5b20359d and only two on d87918b4. A padded tag was still refused.
The patch applied, so no test complained, but fewer of the adversary's re-encodings could reach the defect.

## Cause

Since 776d4ed9 the rule has two halves. `takeOutTxs` accepts only the canonical form of the fields that it reads, and `checkCanonical` checks the rest. The patch removed only the second.

## Fix

The patch also has CometBFT decode and encode again whatever `takeOutTxs` refuses as not canonical.

## Test

With the mended patch, that test fails the same three cases as on 5b20359d. This was run by hand: only `make adversary-undone` would notice another such gap.
