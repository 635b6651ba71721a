# Bug 166: a wiped validator kept back the precommit that would decide its lost block again

**Status: fixed.** It took two fixes. [A review](../../../decisions/operations/stated-limits.md) upheld the argument against the second, and for a time that case stood as a limit.

## How it showed

A tester of the core found it beside [bug 165](bug-165-lost-vote-of-a-skipped-round.md). Validator 2 of four is down. The other three precommit a block, and only validator 1 gets all three precommits.
It commits the block, votes at the next height, and loses all of `data/`. The three then stayed halted until validator 2 returned. Yet the other two held the block and their precommits, and the third precommit was in validator 1's record.

## Cause

A validator whose record is ahead of its blocks signs nothing, which is right. But it sent its recorded votes again only once it was cleared to sign.

## Fix

Repair sends a stuck peer this validator's last votes of the peer's height, its lock among them, whether or not it may sign (`engine/repair.go`). They are signed already, so that is safe.
The peers commit the block, and the validator fetches it from them. The tester's script now goes on by itself.

## The second case

The lost commit may instead have needed a precommit of the validator that is down, which no other peer received. That commit is then lost with its every holder, after more than f faults at once.
The wiped validator cannot stand in: it no longer knows what it signed at that height, or what was decided there. The chain still halted until the absent one returned or the block was
[given up](../../../../docs/internals/recovery.md#never-signing-twice-and-timelines).
That broke P41, since a quorum is running and one of them has the block. Nothing is lost, and no answer is wrong.

It also takes a validator that has precommitted nil in that round. One that was merely away is shown the polka, and supplies the missing precommit itself.

To cure it, the wiped validator would have to vote in later rounds of a height below its last signature. Its record would have to keep its last step at that height too,
and both it and the remote signer would have to sign out of order. That order is what keeps a validator from signing twice, so this was not built.

But it need not vote at all. It had the whole commit, and only kept it in the wrong place. Each commit now also goes to a file beside the record (`engine/lastcommit.go`),
and repair sends its precommits to a peer that is stuck at that height. The file is used only while the record shows a later signature, so it cannot bring back a block that was given up.

## Cost

One write for each block, of about 100 bytes a validator. At first it was not synced, which was [bug 1602](bug-1602-last-commit-not-kept.md). Nothing was measured.

## Tests

`TestAWipedValidatorsRecordedPrecommitDecidesItsLostBlockAgain` halts without the fix.
`TestAQuorumDecidesABlockAgainWhoseOnlyCommitWasWiped` shows the second case.

## Attempts to break the fix

A tester who did not write it ran the first script again, and the chain went on within 7 s. It also did in every one of [the bouts of bug 165](bug-165-lost-vote-of-a-skipped-round.md#attempts-to-break-the-fix), many of which wiped up to f of four, seven or ten validators.
The test fails with the fix undone. By reading, a liar cannot choose what is sent again: a vote that is handed back is verified, and an adopted lock has no signature and is left out.

**The second case was reproduced on four real validators.** The link between 2 and 3 was cut, so that 3 skipped a turn of 2's. Validator 0 was killed just after its precommit, 1 was wiped after it had signed at the next height, and 2 stayed down.
The other three were halted for the 60 s that they were given, in four runs of four, and went on within 4 s of 2's return. Without the wipe they went on by themselves, in four of four.
