# Bug 136: validators that are back from lost disks stop again if one peer falls silent

**Status: a stated limit.** [A review](../../../decisions/operations/stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

In a seed of the adversary, four validators of ten lost their disks while one height stayed open, two at a time. All four heard every peer and voted again.
The only liar then vanished, and the nine honest validators committed that block and no other. One validator was faulty, where f is three, so this breaks P40.

The chain waits until that peer returns, or an operator gives [a go-ahead](../../../../docs/internals/recovery.md#never-signing-twice-and-timelines). Nothing is lost, and no answer is wrong.

## Cause

A lost record puts two heights in doubt, and the validator signs at each only once *every* peer has handed back what it saw there ([bug 4](bug-04-wiped-validator-signs-twice.md)).
So it stops again at the second, though it has voted at the first. That halts the chain if those in doubt and those that are silent are together over f.

## Fix

Let H be the open height. The validator now takes H for the last height that it may have forgotten, if all of these hold:

- Since it started, every peer has answered from H with no lock there, and none knows of blocks that it has lost.
- Over a third of the power gave that answer from intact disks.
- It has seen no commit of H, and no vote or proposal of its own above H.
- It knew of its doubt from the start. Peers show their locks only to an asker in doubt.

At H it still waits for every peer. At H+1 it is like any validator that has restarted with a true record, and a vote that the record lacks brings the doubt back.
A peer that moved on while it wrote its answer could have seemed to have had no lock. Such an answer now names no height.

### Proof

Suppose that the validator signed at H+1 before it started. Then a quorum had precommitted a block at H, before any of those answers was given.
An honest member of that quorum that has kept its record shows a lock at H, or answers from a later height, or says that it has lost blocks. No peer did.
So every member lies or has lost its record. **Hence nothing was signed at H+1, unless liars and lost records are together a quorum.**

Without liars even that is impossible, since every quorum includes one of the intact third. (A rollback that leaves no trace, or a wrong go-ahead, counts as a lie.) Second crashes change nothing: what was true of the past stays true,
a peer that loses its disk after it has answered has still answered, and a validator that loses its record again starts its doubt afresh.

### Where the proof stops

The bare idea, that nothing can have been signed if no peer shows a lock, is false. Three liars of ten and four honest validators decide H among themselves,
those four sign at H+1 and lose their records, and the liars deny it all. The answers are then the same as in the seed, so no rule can tell the two apart.

That takes 7 faults of 10 at once, or 41 of 60, and the second wait gave no protection from it. No honest validator has kept block H or any vote above it, so the liars had only to
answer at H+1 as well. [The limits](../../../../docs/internals/recovery.md#never-signing-twice-and-timelines) on a vote and a block that no honest peer has kept are as they were.

### What is still open

The second wait remains if some peer had a lock at H before its first answer, or if at most a third are intact. With a lock, the validator may really have
seen a commit that nobody else did, and prevoted at H+1. Honest peers at H would hand back that vote if they had it, so the wait may be needless there too.
But the validator would then sign where it may have signed before, with fewer faults than f, and would rest on that argument alone.

### A second attempt, and why none can work

That was tried, by counting a peer's answer whatever its lock. The expected failure then passed. But `TestTheSecondHeightStaysInDoubtWhereverItMayHaveBeenSigned` failed in 298 cases,
the first with no liar and only one lost record. A leaver that was merely intact could also vouch past a handover ([bug 1136](../recovery/bug-1136-leavers-go-ahead.md)).

Take two worlds in which every peer answers from H with a lock, and peer S is then cut off. In the first, the validator crashed before it saw the commit.
In the second it saw it, and prevoted in round 0 of H+1. That vote was slow, and reached only S, after S had answered. All that the validator can read is the same in both.

Nor can it leave that one step out. If the chain needs it, the rest are no quorum, and Tendermint leaves a round only after a quorum's prevotes in it.
So a rule that resumes the first world signs twice in the second, where waiting would have brought the vote back. That takes two faults and no liar, and with f liars it is the extra vote that a fork needs.

## Cost

One more check of a signature, for a proposal that is handed back from a later height than any before. No message or format changed. Nothing was measured.

## Tests

`TestOneSilentPeerDoesNotStopValidatorsThatAreBackFromLostDisks` was an expected failure, and passes. So does seed 118 of the adversary.

`TestTheSecondHeightStaysInDoubtWhereverItMayHaveBeenSigned` gives the guard every mix of intact, locked, decided, outdated, lost and lying peers, for six sizes of network up to ten,
with and without a second crash. It models the answers, and not consensus. `TestWhatKeepsTheSecondHeightInDoubt` and `TestAValidatorThatWasExposedKeepsTheSecondHeightInDoubt` hold the other conditions.
The answer of a peer that moves on meanwhile was found by reading. `TestAPeerThatMovesOnWhileItAnswersDoesNotSeemToHaveHadNoLock` in `internal/consensus/engine` holds it.

`TestOneSilentPeerDoesNotStopAValidatorThatCameBackToALock` is the expected failure for what is still open, with a control.

## Attempts to break the fix

The proof and the code were read against liars that hide locks, restored disks, stale answers, released locks, power cuts, block sync, several recoveries at once, second crashes and unequal power, and none of those broke it.
One step of the proof was false: a peer whose record was kept only by its remote signer showed no lock until that signer connected, and that early answer ended the doubt about a height at which the old rule was safe.
That is [bug 137](bug-137-heard-before-its-signer.md), which has a test and is fixed.

**Opened again.** A stated limit is no fix. `TestOneSilentPeerDoesNotStopAValidatorThatCameBackToALock` shows the bug as an expected failure, beside the test of its bound.

**Closed as a limit.** The proof [was checked again](../../../impossible.md), and stands. The guarantees state the bound. The expected failure is gone, and the test of the bound stays.
