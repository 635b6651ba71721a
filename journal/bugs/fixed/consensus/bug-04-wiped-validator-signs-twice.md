# Bug 04: a wiped validator signed two votes

**Status: fixed.**

## How it showed

It was found by our reviews of recovery and of the project's own records.

A validator prevoted while only the proposer was up to see it. The proposer went down, the validator came back on an empty disk, and it prevoted otherwise in the same round.

## Cause

When the chain needed its vote, the sign guard went on from what a quorum had seen it sign, or after five seconds a third. The one peer that had the vote need not be among them.

## Fix

The loss of `data/` no longer loses the record of signatures ([bug 1](bug-01-lost-disks-fork.md)). If the record is lost too, the validator signs at a height in doubt only when
*every* peer has handed back what it saw, or on an operator's go-ahead. A remote signer's record serves in place of its own ([bug 87](bug-87-unheard-signature.md)).

That was not enough. Three of four precommitted a block, two of them lost their records, and no peer had logged those two precommits. Both heard every peer,
and decided another block with the fourth, though the third still held the first and its lock. Nobody lied. So a validator with a lost record now takes the latest
lock of any peer for its own. The peer shows the prevotes behind that lock, so that a liar cannot choose the block, and is not counted as heard until it has.

A vote that no honest peer has kept cannot be learnt from anybody. To rule that out, the validator would have to halt for good, or store each vote at peers before it sends it.

## Cost

With f validators down and one more that has lost its record, the chain halts until they return or an operator steps in. Two tests that expected it to go on now give a go-ahead.
It also halts if that validator is needed while a peer has kept its lock and lost its log. An answer to the status poll has one more field.

## Tests

`TestAWipedValidatorDoesNotContradictAVoteThatOnlyADownPeerSaw` failed, and passes with its control. `TestOnlyAVoteThatTheRecordLacksShowsItToBeOld` covers a rollback that a peer exposes.

## Attempts to break the fix

The excuse for a vote that no peer has kept hid a fork with no liar, which is described above. `TestValidatorsThatForgotTheirPrecommitsKeepAPeersLock` reverted
a decided block in three runs of three, and now passes. A step may still be signed twice if no peer has kept the first vote, and the adversary now excuses only that.

A second attempt broke the adoption of a lock. What the peers had shown was kept only in memory, while a go-ahead ended the doubt on disk. So a restart just after one
lost the lock and the votes, and so did a restart followed by the loss of the peer's disk. A lock that was shown just after a go-ahead was ignored.
The learnt lock is now written into the record, and after a go-ahead the votes too, in the same write that ends the doubt. That is one more optional field, and a few more syncs after a lost record.
`TestALockThatWasLearntFromAPeerIsKept` failed in four cases, as did `TestAVoteThatWasHandedBackOutlivesAGoAheadAndARestart` and `TestARestartNeedsNoSecondGoAhead`. All pass.

The learnt lock was then read for crashes between the guard's and the record's changes, for a go-ahead followed by a restart, and for a remote signer's record that comes late. Nothing was found.

A liar that alone held a lock could have this validator take it, and then leave. On four engines that halted the chain for good, and it is fixed as [bug 122](bug-122-lock-without-its-block.md).
