# Bug 166: a wiped validator kept back the precommit that would decide its lost block again

**Status: fixed.**

## How it showed

A tester of the core found it beside [bug 165](bug-165-lost-vote-of-a-skipped-round.md). Validator 2 of four is down. The other three precommit a block, and only validator 1 gets all three precommits.
It commits the block, votes at the next height, and loses all of `data/`. The three then stayed halted until validator 2 returned. Yet the other two held the block and their precommits, and the third precommit was in validator 1's record.

## Cause

A validator whose record is ahead of its blocks signs nothing, which is right. But it sent its recorded votes again only once it was cleared to sign.

## Fix

Repair sends a stuck peer this validator's last votes of the peer's height, its lock among them, whether or not it may sign (`engine/repair.go`). They are signed already, so that is safe.
The peers commit the block, and the validator fetches it from them. The tester's script now goes on by itself.

The lost commit may instead have needed a precommit of the validator that is down, which no other peer received. That commit is then lost with its every holder, after more than f faults at once.
The wiped validator cannot stand in: it no longer knows what it signed at that height, or what was decided there. The chain still halts until the absent one returns or the block is
[given up](../docs/recovery.md#what-cannot-be-told-apart).

## Cost

None beyond that of bug 165.

## Tests

`TestAWipedValidatorsRecordedPrecommitDecidesItsLostBlockAgain` halts without the fix.
