# Bug 136: validators that are back from lost disks stop again if one peer falls silent

**Status: open.**

## How it showed

In a seed of the adversary, four validators of ten lost their disks while one height stayed open, two at a time. All four heard every peer and voted again.
The only liar then vanished, and the nine honest validators committed that block and no other. One validator was faulty, where f is three, so this breaks P40.

The chain waits until that peer returns, or an operator gives [a go-ahead](../docs/recovery.md#when-a-go-ahead-is-needed). Nothing is lost, and no answer is wrong.

## Cause

A lost record puts two heights in doubt, and the validator signs at each only once *every* peer has handed back what it saw there ([bug 4](bug-04-wiped-validator-signs-twice.md)).
So it stops again at the second, though it has voted at the first. That halts the chain if those in doubt and those that are silent are together over f.

## Fix

None was tried. Where a record is lost and a peer is silent from the start, the wait is what keeps a validator from signing twice.
Here every peer had answered from the first height, and none had precommitted a block there. That may be enough to show that nothing was signed at the second, but it has not been proved.

## Cost

None.

## Tests

`TestOneSilentPeerDoesNotStopValidatorsThatAreBackFromLostDisks` in `internal/signguard` is an expected failure, with a control.
The adversary met it in seed 118, which is not among CI's. Any long run of it may meet it again.
