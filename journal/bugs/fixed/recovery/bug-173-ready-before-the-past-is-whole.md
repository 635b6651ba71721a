# Bug 173: `status --wait ready` ended before a replaced disk had its old outcomes

**Status: fixed.**

## How it showed

A tester of the operator's tools raised `state_sync_after` and wiped a validator. It applied every block, fetched a book, and said `Whole past: yes` before it had begun to fetch what that book had skipped, 8 times of 8.
The guide lets the next operator replace a disk on that word, which is the guard of [bug 7](bug-07-replaced-disks.md).

## Cause

The backfill looks only as far as the book has published. A book that has just been fetched has published nothing, so there seemed to be nothing to fetch.

## Fix

The backfill says how far it has looked, and is unfinished until that is where the book began.

## Cost

On a halted chain, a validator that has just fetched a book stays unfinished until the next block.

## Tests

`TestABackfillIsUnfinishedUntilItHasLookedAtWhatTheBookSkipped` in `internal/catchup/recovery` holds the rule. The tester's script covers the wiring, and now shows it 0 times of 4.

## Attempts to break the fix

A tester undid the fix, and its test failed. The script that had lost 690 of an account's 1,213 filled orders was run twice more, with 2.4 and 2.7 million outcomes. After all four disks had been replaced, every validator listed all 1,024, and all 1,131.

**By reading, the tester found a hole.** A pass that had begun at a jump could end after the book had been fetched. The backfill then said that it had looked as far as the book, and was finished for 250 ms, before it sought the blocks in between.
It now says how far its last part has been sought. `TestTheEndOfAnEarlierPassDoesNotFinishABackfill` failed before, and passes. The hole did not show in 22 replacements of a disk on real validators.

Another tester read that repair, and saw its test fail with the repair undone.
