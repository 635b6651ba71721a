# Bug 218: a node that started with its clock ahead dropped all its outcomes

**Status: fixed.**

## How it showed

A tester of the operator's tools restarted one of four validators with its clock 2 h ahead, and put the clock right 4 s later.
The validator then said `not_kept` of outcomes that were 30 s old, though it claimed to keep them for an hour. This broke P71.

## Cause

Outcomes were pruned by the clock alone. The fix of [bug 51](../consensus/bug-51-clock-step.md) pauses pruning after the clock leaps, but a clock that is wrong from the start shows no leap.

## Fix

Outcomes are dropped only once they are old both by the clock and by the time of the newest block, which a quorum of clocks guards.

## Cost

While the node's newest block is behind the clock, outcomes are kept longer by as much. A validator that alone is a quorum dates the blocks itself, so it has no second clock to go by.

## Tests

`TestAStartWithTheClockAheadOfTheChainDropsNoOutcomes` fails without the fix. Two older tests of pruning now date their blocks by the clock; their assertions are the same.
The tester's script was run again, and the validator served its outcomes.

## Attempts to break the fix

A tester of fixes restarted a real validator with its clock 2 h ahead, and it kept its outcomes. The test fails with the fix undone.
A clock that is behind still lost them, which is [bug 232](bug-232-clock-behind-drops-outcomes.md).
