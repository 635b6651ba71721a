# Bug 2540: liars could have nearly every ledger written

**Status: fixed.** It was never released.

## How it showed

By reading, in a review of deleted tests. `TestLiarsGetFewLedgers` went with the book's ration, but donors still write ledgers for askers.
Written again, with its old limits of 120 in the first hour and 45 in the third, it had 19 liars get 630 and 613 of the hour's 675.
So each honest validator wrote its whole ledger every 16 blocks, for as long as they liked. No answer was wrong.

## Cause

An asker was due a ledger while it had one chunk of credit, and was charged at most what it had. So a chunk bought a ledger of any size.

## Fix

An asker is charged its whole share, and may be up to an hour in debt. The test then counts 78 and 42 for a ledger of 12 MB, and 60 and 42 for one of 200 MB.

## What it costs

A validator that jumps twice within an hour may wait up to 256 blocks for the second ledger, unless the chain has halted.
Liars who leave the free heights to one of their number get more than the test's: by arithmetic, about 65 an hour at 12 MB.
