# Bug 37: a restart after a lock on a liar's second vote halted the chain

**Status: fixed.**

## How it showed

It was found by our review of safety.

A liar prevoted twice, and its second vote completed a polka for one validator, which locked and was restarted. It then prevoted for that block in every round, and nobody proposed it again.

## Cause

CometBFT counts a second vote only after a claim of a quorum for its block, and it does not log the claim. So the replay found no polka. It is in [the report for CometBFT](../../../decisions/consensus/cometbft-report.md).

## Fix

The log is read before its replay anyway. For each vote in it that conflicts with an earlier one, the claim is made again before CometBFT starts (`comet.CountSecondVotes`).
That restores every quorum that a second vote completed, in any round, and not only the lock's.

A validator that has lost its log as well still has the lock and not the polka. That halt was [bug 122](bug-122-lock-without-its-block.md).

## Cost

None in running. It is one more reliance on CometBFT's behaviour.

## Tests

`TestARestartAfterALockOnALiarsSecondVoteDoesNotHaltTheChain` halted for its 30 s, and now passes in 3 s. `TestAClaimMadeBeforeTheStartCountsASecondVote` holds CometBFT to the reliance.

## Attempts to break the fix

The replay was read for a forged first vote, for a second vote that is logged before its claim, and for a power cut between a polka and its precommit. Nothing was found.
The case that the fix had left, in which the log is lost too, was then staged on four engines. It halted the chain for good, and is now fixed as bug 122.
