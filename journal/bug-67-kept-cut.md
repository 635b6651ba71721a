# Bug 67: a cut is committed long after it was witnessed

**Status: partly fixed.**

## How it showed

The first of eight liars in a row had a cut witnessed and kept it. The last proposed it, and it filled a quote 9 s after every honest validator had taken the
cancel. They could have dropped it if the price had moved the other way.

## Cause

A cut's time was checked only as it was witnessed. Neither a certificate nor a validator's memory of its own match ever expired.

## Fix

A validator gives no prevote of its own to a cut that is older than 2.5 s plus the turn's deadline and [overtime](bug-35-slow-block.md) (`witness/dates.go`).
The engine holds the proposal until over a third of the power has prevoted for it, in any round. So a locked block always passes, and clocks that differ cost a round.

**What is left.** Liars can get those prevotes while the cut is fresh: they show the block to one honest validator, add their own, and let the round fail.
A later liar of the same height can then still commit it. Asking for a quorum's prevotes would not help, since they would show it to 22 and keep back their own.
Nor would ending an endorsement at a quorum for nil: they can lock one honest validator, which prevents such a quorum. A voter cannot tell
that from an honest lock, for which it must vote, so we did not change the rules of locks for it.

**No rule for voters can close that.** Let the liars show a quorum's prevotes for the fresh block to 19 honest validators, which lock, while the other 22 precommit nil. If the liars now prevote nil, the locks
are released and the block is dropped. If they fall silent, no other block can get a quorum, so every honest validator must vote for this one however old it is, or the chain halts. One of the 22 sees
the same in both cases until the liars have chosen. So they can choose until an honest proposer's turn comes. Having validators lock on such a block late, so as to force it through, fails too: the liars can keep
a later quorum for nil to themselves, and show it when it suits them. To refuse the weaker endorsement of the test would only make them show the block to more validators, so we did not.

The option is shorter for [bug 44](bug-44-turns-in-a-row.md): it lasts for the liars' turns in a row, at about 0.7 s each, which is under 15 s for 19 of them. Liars can also still propose
a fresh cut of old batches, as [the guarantees](../docs/guarantees.md#lies-that-gain-something) describe.

## Cost

A proposer whose clock is about 3 s slow loses its turns. No format changed.

## Tests

- `TestLiarsCannotCommitACutLongAfterItWasWitnessed` failed before, and passes. The shorter stall alone might pass it, so `TestACertificateIsNotEnoughForACutThatIsFarFromTheClock`
  and `TestACutThatHasBeenKeptIsOutdated` show the rule itself.
- `TestLiarsCannotKeepAnEndorsementForALaterRound` shows what is left, in the count of votes alone, and is expected to fail.

## Attempts to break the fix

The rule for old cuts was read for a halt on a locked block or on slow hosts, and none was found. `TestLiarsCannotCommitACutLongAfterItWasWitnessed` used to skip itself if its one taker
missed the liar's block. It now sends a taker for every cut, and fails if it cannot be set up.
