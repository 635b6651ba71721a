# Bug 78: cheap work raises the budget beyond what blocks carry

**Status: fixed.**

## How it showed

It was found by our review of catching up.

Two liars of seven filled their lanes with empty cancels under one signature. The budget rose from 420,000 to over 3 million a second, where blocks carry 2.1 million, and honest
batches waited two to four blocks.

## Cause

Validators measured that work as capacity, and nothing tied the capacity to the size of blocks.

## Fix

No stage's meter reads more than the largest blocks carry at the genesis's interval (`budget/capacity.go`). The ledger draws the budget from an honest
validator's figure, so it is at most 70% of that.

## Cost

The budget is at most 1,468,006 a second with 250 ms blocks, however fast the machines. Cheap work can still raise it that far, so a real burst is then
admitted more freely until the meters have fallen, which takes some seconds. No format changed.

## Tests

`TestLiarsCheapWorkDoesNotRaiseTheBudgetBeyondWhatBlocksCarry` failed before. The budget now stops at 1,468,006, and an honest batch waited 170 ms.
Also `TestCheapWorkDoesNotRaiseTheCapacityBeyondWhatBlocksCarry`. `TestNoConstantCapsAFastMachine` now has blocks that can carry its load.

## Attempts to break the fix

With the ceiling undone, its test fails. By reading, the ceiling is still a little too high when blocks come at under 70% of the genesis's pace. That was not shown to delay anybody.
