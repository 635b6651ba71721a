# An edit waits for its turn, and is no cancel

Status: current.

## The problem

A replacement's cancel runs among a block's cancels, and stands whatever becomes of the new order. A maker wants that. A person who edits an order does not:
[bug 1922](../../bugs/fixed/screen/bug-1922-edit-loses-the-order.md) lost the order, its place and its exits. No check by a client closes the gap, since the book moves before the block.

## Options

None was timed. An edit skips the approval that is done side by side, so it costs about what a bracket's entry does.

| Design | Verdict |
|---|---|
| The client places the new order, and then cancels the old | Both could fill |
| The client puts the old order back | It loses its place, and is gone if the tab is. This is what the screen does before protocol 4 |
| The block checks the new order among the cancels | The book and the margin change before its turn, so the race only shrinks |
| The block cancels first, and restores the old order on a failure | Takers in between would pass an order that then returns ahead of them |
| At its turn, check the new order, end the old, and then trade | A taker that fills nothing still loses the old order: at the cap, in a full block, or at its own account's order |
| **At its turn, check that it could rest whole, let it trade, and end the old order only if it has traded or will rest** | Chosen. The old order is on the taker's own side, so the walk never meets it |

## What follows from the choice

- **It is a placement, and nothing else.** `Envelope.Replaces` is false for it. So the gate, the queue and observers give it no cancel's receipt or priority and never split it, with no change of their own.
  None of a replacement's rules for late, split or overtaking cancels applies.
- **A cancel of the new order leaves the old.** To end both, the book would have to tell an ID that a cancel has used from one that a dropped edit has, for as long as a copy can come.
  And this way a client can make a refusal definite by cancelling the edit, as it does for a new order.
- **The old order must be from an earlier block.** One of the same block may be stored before its turn, and not yet be on its ladder.
- **It is a bit in the action of options.** A block carries an order that fills, and only the hash of its neighbour. So released clients read such a block as they read a move's.
  Released validators find the bit malformed, so a batch with it is void before protocol 4.

## Tests

`testdata/rules/edits` states the rule, and `TestEditsAgreeWithModel` draws edits among all other actions. Its model panics if an edit ends its old order for nothing.
The two first disagreed on three of 160 seeds, always about a shrink of an edit that was bound to be dropped: the matcher followed a chain through it, and the model kept a link that it had inherited earlier.

Once, outside the tests, a devnet went from protocol 3 to 4 by decree with an order resting. The edit was refused before, and placed after. The command and the TypeScript client of a55afadd
then read and proved the blocks in which it filled: the client as taker and as maker, and the command as maker.

The lab's traffic and the storm's have no edits, so their checkers do not know the rule.
