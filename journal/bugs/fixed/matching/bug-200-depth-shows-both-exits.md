# Bug 200: the depth shows both exits of a bracket, though only one can fill

**Status: fixed.**

## How it showed

A developer ran [the thief](../../../decisions/testing/thief.md) for 100,000 blocks after the last fixes. In 6 games of 400, a taker got less than the depth had shown: 223,960 lots of 228,825 in one
(`go test ./lab/sim/thief -seed 1799217840107 -blocks 250`). The thief found nothing else. All six pass with the fix of [bug 143](bug-143-both-exits-fill.md) undone.

It takes a bracket whose two exits have both fired and rest. Nobody trades at a worse price than its limit, and no balance is wrong.

## Cause

The depth was the book itself, and had both. Since that fix, the taker that fills one ends the other. Before it, one taker could fill both, although two could not.
Funding counted both too, which is [bug 199](bug-199-funding-counts-both-exits.md).

## Fix

The book can now hide an order from the depth, and show it again. At the end of a block, `hideSecondExits` looks at each bracket in which a resting order has changed.
It hides an exit that a taker could reach only by filling its sibling in full. An exit of the whole position stays shown, since that fill spares it. So does one whose sibling was cut down, and cannot fill in full.

A hidden exit is still listed as open, and keeps its place. No order fills differently. Dropping the second exit was rejected, since the trader would have none left if the first were then cancelled.

The first form of the fix was wrong for two brackets in different markets that their owner had signed under one ID. The model found that before it landed.

## Cost

The book's digest and its checkpoint say that an order is hidden, so all validators must upgrade together. Older checkpoints can still be read.
Each block makes one more pass over the book's list of changes, which was not timed. A taker can get more than was shown, if the first exit fails its test of margin.

## Tests

These tests in `internal/core/match` fail without the fix:

- `TestTheDepthShowsNoMoreOfABracketThanCouldFill` requires that a taker get exactly what was shown.
- `TestTheSecondExitIsShownOnceTheFirstCannotEndIt` follows the changes of depth across an undo and a restart.
- `TestTheDepthAgreesWithTheModelWhenExitsRest` plays random blocks in which exits rest. It also passed with 400 seeds, of 20,000 actions each.

The model and the audit's checker have the new rule. The thief was given no excuse. The game above now passes, and 800 new games showed no false depth.

Four real validators showed only the first of two resting exits, also after one of them was killed and restarted. They showed the second once the first was cancelled, and it then filled.

## Attempts to break the fix

A tester who did not write it ran four real validators for a minute, with random brackets whose exits rest, cancels, takers, and expiries a few blocks ahead.
Validators were killed four times, once with the loss of a book and once among empty blocks, and the `orders` ports were cut three times.
In 2,350 comparisons the depth was the open orders less the second exits. Validators agreed at each height, and copies from `StreamDepth` equalled `GetDepth` in 500 comparisons. The build before the fix failed the same check.
No exit of a whole position was in that run. Undo, checkpoints and the digest were also read. The three tests fail with the fix undone. No hole was found.

Older checkpoints can be read, but older blocks cannot always be replayed. Four validators were stopped on the build before the fix, just after two exits had rested, and started on the new one. **The book was reset**, as the operator's guide warns.
By reading, two exits that already rest in an older checkpoint are both shown until one of them changes.
