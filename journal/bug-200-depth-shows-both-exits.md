# Bug 200: the depth shows both exits of a bracket, though only one can fill

**Status: open.**

## How it showed

A developer ran [the thief](thief.md) for 100,000 blocks after the last fixes. In 6 games of 400, a taker got less than the depth had shown: 223,960 lots of 228,825 in one
(`go test ./lab/thief -seed 1799217840107 -blocks 250`). The thief found nothing else. All six pass with the fix of [bug 143](bug-143-both-exits-fill.md) undone.

It takes a bracket whose two exits have both fired and rest. Nobody trades at a worse price than its limit, and no balance is wrong.

## Cause

The depth is the book itself, and has both. Since that fix, the taker that fills one ends the other. Before it, one taker could fill both, although two could not.

## What was tried

- **Undoing that fix** cures it, and again sells a position that its owner meant to keep. That is the worse bug, so the fix stays.
- **Funding** counted both too. That is [bug 199](bug-199-funding-counts-both-exits.md), and is fixed.
- **Dropping the second exit as it comes to rest** was not built. The trader would have no exit left if the first were then cancelled or expired.
- **Hiding it until its sibling has gone** was not built. The book can hide an order only for good, and this was found too late to add another state.

The thief has been given no excuse for it, so `make thief` fails in about one game of 70.

## Tests

`TestTheDepthShowsNoMoreOfABracketThanCouldFill` in `internal/match` is an expected failure.
