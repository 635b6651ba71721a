# Bug 1010: one intact validator that missed a handover lets the rest of its set sign a second chain

**Status: fixed.**

It was found by reasoning, while fixing [bug 800](../recovery/bug-800-founders-begin-a-second-chain.md). It took all of these:

- one validator of a set is down from before a decree until the end, and keeps its record and its mark. Or it lies, and says so;
- every other validator of that set goes back to before the decree, with a backup that has no newer `seats`;
- no later validator, and no observer whose commit they can check, reaches any of them in their first 3 s.

They then took the one for a witness, and signed on from its height. If the network has grown enough, they are no more than f.

## Cause

Any one intact peer was a witness, though the others were a quorum without it. No decree is even needed: three of four commit a fill while the fourth is down, lose their disks, and go on from the fourth's height.

## Fix

Witnesses must have a third of the power ([the decision](../../../decisions/consensus/who-sits.md)). The same mistake was in the intact validator, which called itself current on the word of a quorum in doubt. It now needs that third too, itself included.

## What it costs

The validators cannot tell this case from that of one surviving disk with every block. That now takes go-aheads: one in a network of four, and 19 in one of 60.

## Tests

`TestAWitnessThatMissedAHandoverDoesNotLetTheOthersSign`, `TestEveryPeerIsNotEnoughWithoutWitnesses` and `TestAnIntactValidatorIsNotCurrentOnTheWordOfAQuorumInDoubt`.
Seed 3 of the adversary found it too, under `-extra=forgotten` with `UNDO=extra/one-witness`.
