# Bug 1944: orders filled long after their deadlines, in a block from before a halt

**Status: fixed.** What no rule can prevent is stated in [the guarantees](../../../../docs/guarantees.md#deadlines), and proved below.

## How it showed

With two clocks of four 60 s slow, IOC orders with a deadline of 25 s filled 60 s after they were sent. That is over f wrong clocks. The question was whether fewer would do.

It takes none. Two validators of four were stopped for 30 s, just after a taker with a deadline of 5 s had come. It filled when they were back, in two halts of four.

## Cause

A deadline is held against the block's time, so all depends on how old a block may be when it commits. A validator gives no prevote of its own to an outdated cut, but follows a third of the power, whenever those prevoted.
When between one and two thirds are left, they witness the next cut and prevote for it while it is fresh. With no quorum the round cannot end. Whoever came back, however much later, followed them.

## Fix

A cut that is over 18.5 s old gets a prevote only if a quorum has prevoted for it, just as one that is dated ahead (`HasExpired`, in `witness/dates.go`). So the round fails, and the next has a fresh cut.

- **The time** is a cut's life and twice the proposer's limit for a match. A voter with no book cannot tell a slow match from a halt, so it must allow for the slowest. That limit doubles with each empty block in a row, so a block that is slow whatever its cut still commits in the end.
- **The rule lapses once every validator has had a failed round.** A validator may be locked on the block while the prevotes that would show that are lost, and its vote may be needed. So the rule adds no state in which the chain stops for good. Liars cannot fail so many rounds.

It needs no protocol, since it only decides a validator's own prevote. [Bug 67](../../open/bug-67-kept-cut.md) had tried a like rule against liars, who can get a quorum's prevotes in private. It takes nothing from them, and is for halts.

**Cost.** One failed round after a halt of over 18.5 s. If over a third of the clocks are that far ahead, trading stops until empty blocks have doubled the time.

## What holds, with at most f that lie or have wrong clocks

Take the first round in which a quorum prevoted for a block that commits.

1. An honest validator prevotes by its own judgement, or after a third of the power. That third has one that is honest and has a right clock, and so by induction the first such judged for itself. It found the cut at most 2.5 s old, plus the round's timeout and its own match.
2. No quorum had prevoted before that round. So each honest member of this one found the cut unexpired by its own clock. With right clocks they are over a third of the power.

So f cannot date a block back. The ledger's time lagged in the first case because two slow clocks of four are a third that backs itself. They can still do so once two empty blocks have raised the limit above their error.

## What no rule can prevent

Let a quorum prevote and precommit for a fresh block, and then let all messages be lost for an hour. In one run validator v had received the precommits, committed, proved a fill to a client, and stays down. In the other it had not, and is down as well.
The others cannot tell the two apart, and must go on without v. In the first run they must commit that block, or a proved fill would be reverted. So they commit it in the second too, an hour after its time.

Liars can keep their own prevotes back, and so choose after the halt, for a block that over a third of honest validators had prevoted for in time. That is what is left of bug 67.

## Tests

`TestAnOrderDoesNotFillLongAfterItsDeadlineWhenAHaltEnds` has whole validators, and failed before. `TestACutExpiresOnceNoHonestTurnCouldStillOfferIt` has the bound.
`TestABlockThatIsDatedAheadNeedsAQuorumOfClocks` shows that the engine follows a quorum's prevotes, and no fewer, for a block that is far from its clock.
