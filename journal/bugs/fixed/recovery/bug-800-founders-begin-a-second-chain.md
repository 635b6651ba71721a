# Bug 800: founders that lost their disks signed a second chain

**Status: fixed.**

The test of seats found it, and the test of restores found it again. A network of one grew to four by decrees. The founder was restored from its backup, at once signed a new chain from height 1, said that it was ready, and the SDK proved fills on it.

## Cause

With no `data/` it knew only the genesis's seats, and so had heard "every peer" at once. The later validators that dialled it were strangers.

## Fix

Every peer is enough only with a witness, the proof of the seats lies beside the keys, and later validators tell it of theirs. [The decision](../../../decisions/consensus/who-sits.md) has the options and the costs.
A narrower case is open as [bug 1010](../consensus/bug-1010-witness-missed-the-handover.md).

## Tests

`TestAFounderThatLosesItsDiskBeginsNoSecondChain` does so with the later validator down, from a recent backup and from one of the founding day. `TestEveryPeerIsNotEnoughWithoutWitnesses` has the rule.
The adversary draws it under `-extra=forgotten`: 30 seeds of 30 pass, and 3 of 4 fail with the rule undone.
