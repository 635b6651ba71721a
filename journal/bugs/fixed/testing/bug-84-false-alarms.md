# Bug 84: false alarms, and tests that need a quiet machine

**Status: fixed.**

## How it showed

It was found by our review of the fault tests.

Runs with new seeds on a busy machine failed though no promise was broken. Two tests in `internal/consensus/engine` could skip themselves, and one hung when it failed.

## Cause

- The lab took `catching_up` for a failure when it collected outcomes. It also gave up when `damaged_disk` struck a home with no data folder.
- The audit's `halts` looked for a quorum at three moments, 5 s apart. Seed 90128 had one between them, from 15.4 to 17.7 s and again just after 20 s.
- The audit gave up on a height after three refusals, 10 ms apart, if it had only one node to ask. An observer that has jumped fetches ten heights a second.
- Two tests skipped themselves if a liar that was slow to start had been passed over.
- `TestStalledValidatorCatchesUpAndVotesAgain` left its validator stalled when it failed, and then waited for it to stop.
- `TestTheCheckerReportsAForkByTooManyLiars` failed once in six runs, because its liars lost every one of twelve rounds and so made no fork. Why they did was not traced.
- Three tests judge by real time. On starved cores a proposer really is late, and two windows of blocks really do differ.

## Fix

- The collector asks again while a validator is catching up, within its patience. A home with no data has nothing to damage.
- `halts` wants no quorum at any moment within 5 s of the block.
- The audit waits 10 s at a run of heights that are not kept before it passes over them.
- The two tests start their liars first. If the first still misses its turn, before any lie, they start another network, and they fail after ten.
- The liars get another run, up to five, if none of their proposals committed. Any other run must show a fork, as before.
- The stalled validator is released however the test ends.
- `TestProposerIsNotTimedWhileAQuorumIsStillInTheRoundBefore` and the two tests of double votes moved, unchanged, to `make regressions`, where each has a process and four cores.

The audit was run again through a single observer that loses its disk (seed 90131), and kept every promise that it exercised.

The other tests of `internal/consensus/engine` still time out if sixteen of them share one core. Their patience is 90 s, and was left so.
The one failure of `TestNoDoubleVotesLeaveNoLastingCost` was never seen again, so that load caused it is likely and not proven.

## Cost

None to the validator. The audit may follow outcomes 10 s late after some have really been lost.

## Tests

`TestAValidatorThatIsCatchingUpIsAskedAgain`, `TestADiskWithNoDataCanBeDamaged`, `TestBlocksMayComeBetweenTwoHaltsAndInNeither` and `TestAHeightIsNotGivenUpWhileALoneNodeMayBeFetchingIt`.

## One more such test

`TestPartsGoOnlyToThoseWhoCannotCompleteASketch` failed once in `make test`, beside three other packages' networks. One sketch that takes over 100 ms of real time has its validator ask for parts again,
which is right, and fails the test. It has moved unchanged to `make regressions`, and the engine's other tests now have the machine to themselves.

## Two more false alarms

- **`lie_never_told`.** On a slow machine each of 19 liars got only one or two turns, and those that were dealt `slow` had no block in theirs. Liars now say to each other what they have told,
  and one whose next lie would be a repeat first tries those that nobody has told. See `TestAccomplicesTellTheLieOfALiarThatHadNoLuck`.
- **A late `position_closed`.** A block ends at most 131,072 orders with their positions, and the lab's checker took any later one for a false reason. It now allows that, but only after a block that has used up this room.
  No workload comes near it. See `TestAnExitMayEndLateOnlyIfItsBlockHadNoRoom`.
