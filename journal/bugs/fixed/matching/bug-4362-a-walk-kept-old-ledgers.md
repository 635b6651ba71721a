# Bug 4362: each crash left a whole old ledger in memory

**Status: fixed.** It was found in heap profiles of the rig before and after a crash in prices, during the work on speed.

## How it showed

A minute after three jumps in prices the live heap was 2.4 GB, where it had been 1.5. On 16 machines it stayed at 3.2 GB, and each collection took five times as long as before.
The profile still had the drafts of the blocks that had closed bankrupt pools, and three versions of most of the ledger's pages.

## Cause

The list of a taker's steps was kept from block to block, and each step names a trader. What lay beyond the list's end was never cleared.
An ordinary block's traders are in memory that the next block clears. But a block with more traders than ever before leaves some in memory that is dropped,
and one stale step then kept that block's draft, its shadow and the ledger before it, until a longer walk overwrote the step.

## Fix

The list belongs to one block. It is short, so keeping it gained nothing.

## Test

`TestAMatcherKeepsNoLedgerOfAnEarlierBlock` fails without the fix.
