# Bug 94: A validator with an empty disk never caught up where peers prune their blocks

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

`TestAReceiptOutlivesKeepBlocksAndTheReplacementOfEveryDisk` failed once in CI. The second validator whose disk was replaced had no ledger after 90 s, while the other three went on.
On busy cores it happened in 8 runs of 36. That validator logged `could not fetch the ledger` every 30 s, each time for a height of half a minute before.

## Cause

A ledger stays on offer for a minute after it was last asked for. With `keep_blocks = 64` its block is pruned within seconds.
The validator took the first offer that it heard, which had been written for an earlier asker, and waited 30 s for a block that nobody had.
Its one want had made peers write a fresh ledger, but it asked for no more while it waited. So at each try the newest on offer was 30 s old, and its block was gone too.

A ledger whose block was only about to be pruned did like harm: the blocks after it could be gone when the validator had landed.

## Fix

- A validator asks for 0.75 s before it chooses. By then peers offer what they have written for it.
- If a ledger's block has not come in 5 s, it asks again, and turns to a newer ledger as soon as a third of the power offers one. An asker in debt needs this, since peers make it wait for a fresh ledger.

An observer gets a ledger and its block in one answer, so it did not have the bug.

## Cost

A jump begins half a second later. No format or message has changed.

## Tests

`TestALedgerThatWasWrittenLongAgoDoesNotHoldUpAJump` in `internal/catchup/recovery`, in virtual time. Without the fix two of its cases find no ledger in ten minutes. The test that first showed the bug is unchanged, and passed 24 runs of 24 on the same busy cores.

## Attempts to break the fix

The wait of 0.75 s is too short for a ledger that takes a second to write, and a liar's offer then came first every time. That is [bug 123](../recovery/bug-123-liar-offers-its-ledger-first.md), which is fixed.
With `keep_blocks = 64` everywhere, a real validator had its power cut 27 times and its disk wiped before most of those, and caught up whenever it was left to.
