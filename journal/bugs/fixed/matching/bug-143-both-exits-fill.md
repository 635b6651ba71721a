# Bug 143: both exits of a bracket filled, if one taker met both

**Status: fixed.**

## How it showed

A tester of the core found it on real validators, with no fault. An account held 2,000 lots, and added 1,000 with a take-profit limit and a stop-limit. The index passed one trigger and then the other, so both rested.
One order then filled both, and so sold half of what the owner meant to keep. That breaks P56. With two takers in place of the one, the second exit was dropped.

## Cause

An exit's sibling was dropped only after the taker's whole walk, since the book does not change during one. The model had the same rule.

## Fix

A walk remembers the brackets in which it has filled an exit in full. If it then meets the sibling, it drops that with `sibling_filled`. A liquidation's walk is the same code.
An exit of the whole position is spared, as before, and an exit that was cut down to its position does not count as filled.

## Cost

The rules of matching changed, so all validators must upgrade together. No format changed. Only an exit's fill does more work, and that was not measured.

The fix caused two smaller bugs: [199](bug-199-funding-counts-both-exits.md) and [200](bug-200-depth-shows-both-exits.md). Both are fixed.

## Tests

`internal/core/match/testdata/rules/exits-met-by-one-taker` fails without the fix. The model has the new rule. The tester's script now leaves the 2,000 lots.

## Attempts to break the fix

On four real validators, a tester had two accounts rest both exits of two brackets each. A fill-or-kill that could have filled only by taking a sibling changed nothing. After a partial fill of one exit,
another took exactly one exit of each bracket, and the order behind their siblings. A liquidation's walk was only read. The script `exits-met-by-one-taker` fails without the fix.
