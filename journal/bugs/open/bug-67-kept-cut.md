# Bug 67: a cut is committed long after it was witnessed

**Status: open.** [A review](../../decisions/operations/stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

It was found by our reviews of the protocol and of the project's own records.

The first of eight liars in a row had a cut witnessed and kept it. The last proposed it, and it filled a quote 9 s after every honest validator had taken the
cancel. They could have dropped it if the price had moved the other way.

## Cause

A cut's time was checked only as it was witnessed. Neither a certificate nor a validator's memory of its own match ever expired.

## Fix

A validator gives no prevote of its own to a cut that is older than 2.5 s plus the turn's deadline and [overtime](../fixed/ordering/bug-35-slow-block.md) (`witness/dates.go`).
The engine holds the proposal until over a third of the power has prevoted for it, in any round. So a locked block always passes, and clocks that differ cost a round.

**What is left.** Liars can get those prevotes while the cut is fresh: they show the block to one honest validator, add their own, and let the round fail.
A later liar of the same height can then still commit it. Asking for a quorum's prevotes would not help, since they would show it to 22 and keep back their own.
Nor would ending an endorsement at a quorum for nil: they can lock one honest validator, which prevents such a quorum. A voter cannot tell
that from an honest lock, for which it must vote, so we did not change the rules of locks for it.

To refuse the weaker endorsement of the test would only make them show the block to more validators, so we did not.

## Why no fix can close it

The liars' gain is an *option*: for some time after the cut, they can still choose whether its fills happen. Every protocol that decides without chance leaves them one, whatever its rules for voters,
its order of turns, or the way in which it executes a late block. Only two things are assumed of it. Honest validators agree on whether the fills happen. And they do happen if nobody is faulty, and do not if the proposer never sends its cut.

Let every message take the longest time that the protocol must allow for, and call that a *step*. The liars need only fall silent, at most one in each step, and perhaps after reaching just some of their peers.
Call a run *open* if they can still go on to either result. It is open at the start, by the second assumption. We show that a run which is open after k steps, with at most k silent and k+2 ≤ f, can be kept open for another.

1. Suppose that it cannot. Then every next step settles the result. The step in which nobody falls silent settles it one way, say for the fills.
2. The run is open, so some step settles it the other way. In that step a validator p falls silent, and some of its peers do not hear it.
3. Let those peers hear p, one more at a time. When all do, nobody can tell this from the step of point 1 with p falling silent just after it, so the fills happen.
4. So two steps on the way settle the result differently, and differ only in whether one validator q has heard p.
5. Let q fall silent just after either. That makes at most k+2. The other validators see the same in both runs for ever, and so reach the same result, which contradicts point 4.

So the option can be kept for f-1 steps, by liars who are the validators that the protocol happens to depend on. This is the known bound on the rounds of agreement, in the form that Aguilera and Toueg gave it in 1999.
For 19 liars that is 1.8 s on links of 100 ms. On links of 250 ms, which the promise about cancels allows for, it is 4.5 s, and so over the 3 s at which a cut is outdated.

With chance, the option can be made short *most often*, and never always: it lasts while the turns that are drawn are liars'. The genesis's `draw` does that once. Among 19 of 60 the longest row is most often 3, and over 4 in one network of ten.

**What this does not show.** It gives a least time, and Halyard's is longer: a turn of about 0.7 s for each liar of the row, and not one step. An earlier version of this file said that no rule could shorten that, which was too much.
These ways to shorten it, or to take away its worth, were thought through and not built:

| Idea | Why not |
|---|---|
| A block that commits in a later round is executed as an empty one | Validators may decide one block in different rounds, so their ledgers would differ |
| The next block says whether the fills of a late one stand | The option moves to that block. And a fill with a quorum's signatures would no longer be final |
| Commit the cut first, and its fills in the next block, with the cancels since | The liars keep the second block instead |
| Vote for an old block with a quorum's prevotes at once, without waiting for a proposer | Liars lock one honest validator, and show some others a quorum of nil precommits. Each round gives them new prevotes with which to do that again. To end it takes relayed chains of signatures, which is another consensus protocol |
| Draw the turns afresh at each height | It needs a number that liars can neither foresee nor choose, and so threshold signatures. A block's hash can be chosen |
| Punish whoever keeps a cut | An honest proposer whose block was slow looks the same, and validators have no stake |

The option is shorter for [bug 44](../fixed/consensus/bug-44-turns-in-a-row.md): it lasts for the liars' turns in a row, at about 0.7 s each, which is under 15 s for 19 of them. Liars can also still propose
a fresh cut of old batches, as [the guarantees](../../../docs/internals/attacks.md#lies-that-gain-something) describe.

## Two attempts to shorten it

Both changed `backed.isShownBy`, for an outdated block that f+1 have not prevoted for in this round or the last. They ran once on ten real engines, with three liars in a row. The first liar showed its block to four honest validators in round 0, and the last made its choice in round 2.

| In round 2 the liars | Today | It needs a quorum's prevotes | It gets no vote |
|---|---|---|---|
| Offer the block on the honest prevotes alone | Commits in round 2 | Dropped | Dropped |
| Offer it, and show the prevotes that they kept back | Commits in round 2 | Commits in round 2 | Dropped |
| Fall silent, having locked one honest validator | Commits in round 6 | Commits in round 6 | No block by round 24, when the test gave up |
| Offer a fresh block, having locked one | Dropped | Dropped | Dropped |

The first rule takes nothing from the liars: they still choose in their last turn. The second takes the choice away by stopping the chain, since every quorum needs the locked validator. Neither was kept.
The fix of [bug 1164](../fixed/ordering/bug-1164-a-third-assures-a-cancel.md) does not help, by reading: a kept cut was level when it got its prevotes.

## Cost

A proposer whose clock is about 3 s slow loses its turns. No format changed.

## Tests

- `TestLiarsCannotCommitACutLongAfterItWasWitnessed` failed before, and passes. The shorter stall alone might pass it, so `TestACertificateIsNotEnoughForACutThatIsFarFromTheClock`
  and `TestACutThatHasBeenKeptIsOutdated` show the rule itself.
- `TestLiarsCannotKeepAnEndorsementForALaterRound` shows what is left, in the count of votes alone, and is expected to fail.

## Attempts to break the fix

The rule for old cuts was read for a halt on a locked block or on slow hosts, and none was found. `TestLiarsCannotCommitACutLongAfterItWasWitnessed` used to skip itself if its one taker
missed the liar's block. It now sends a taker for every cut, and fails if it cannot be set up.

**Opened again.** A stated limit is no fix. `TestLiarsCannotKeepAnEndorsementForALaterRound` shows the bug as an expected failure, beside the test of its bound.

## The bound with floors

From protocol 4, [floors](../../decisions/consensus/voting-by-floors.md) close two of the three ways.

- The late choice among takers is gone. Cuts that read nothing are refused a second after a receipt, and the cut that reads the chosen taker must have every cancel that is a second older than the choice.
- The word of f+1 no longer carries an old cut past a received cancel. A cut's announcement counts for its round and the next, and after that it is judged by the floors of the moment (`TestWhichBlocksMeetAVotersFloors`).

What stays is a block for which 40 of 60 prevoted in one round, which is the option that the proof above shows to be unavoidable. It lasts for the liars' turns in a row, at about 0.7 s each. It holds no taker that came over a second after a receipt.
The expected failure still shows that f+1 prevotes stay an endorsement, which now matters only for cancels that have no receipt.
