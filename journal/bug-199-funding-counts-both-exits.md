# Bug 199: funding counted both exits of a bracket, though only one can fill

**Status: fixed.**

## How it showed

A developer found it by reading, while tracing [bug 200](bug-200-depth-shows-both-exits.md), and a test showed it. Two resting siblings of 600 lots gave an impact price for 1,000.
So a trader could set the funding premium with half as much at risk as the rules ask.

## Cause

The fix of [bug 143](bug-143-both-exits-fill.md) lets a taker fill only one of the two. The impact price still tried both.

## Fix

It passes over an exit whose sibling it has tried (`match/impact.go`). The model has the rule.

## Cost

The rules of matching changed. An exit of the whole position is passed over too, although it might have filled, so a sample can be 0 where a taker would have found enough.

## Tests

`TestOnlyOneExitOfABracketCountsForFunding` in `internal/match` fails without the fix.
