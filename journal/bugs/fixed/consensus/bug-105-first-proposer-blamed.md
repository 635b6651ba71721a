# Bug 105: after a joint start the first proposer was passed over

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

In about one run of nine, the two liars of `TestTheCheckerReportsAForkByTooManyLiars` never forked the chain. In every log that was read, all validators had found the
first proposer overdue at height 1, and then passed it over. It happened to be a liar. If its first lie fell in a turn that the others skipped, the liars were caught
for nothing, and got no other turn.

## Cause

A round's wait began at the start, but nobody can propose until the sign guard has cleared the height, about a second later. All that time was then held against the proposer.

## Fix

A validator that has sat out in a round times its proposer only from one second after that ends, since the proposer's guard may take so much longer.

## Cost

A proposer that really is late in such a round can hold it one second longer, within the propose timeout. That is at most one round in each of two heights after a restart.

## Tests

`TestTheWaitForAQuorumToStartIsNotHeldAgainstTheFirstProposer` failed, and passes.
The liars then forked the chain in 27 runs of 27 on busy cores, against 16 of 18 before.

## Attempts to break the fix

The excuse was read for a way in which a liar could earn it. It begins only when the judging validator itself sits out, which takes a restart, or a signature of its own that its record lacks.

Four real validators were then killed and started together ten times. Whenever that came within 5 s of the last cut, proposers were found overdue, and twice one was passed over: [nobody witnesses](../recovery/bug-09-restart-drops-orders.md) so soon after a restart.
A validator now holds no turn against its proposer until the next cut, or for at most 10 s after the last. So a liar's late turn in that time goes unpunished by those that have restarted, though its deadline still holds.
`TestTheWaitForWitnessesAfterARestartIsNotHeldAgainstProposers` failed in three runs of three, and passes.
