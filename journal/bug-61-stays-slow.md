# Bug 61: a network stayed slow after its faults had ended

**Status: open.** It was not reproduced, so nothing was fixed, and nothing shows that it is gone.

## How it showed

Twice, on older code. At 961dcce, 100 validators on a lossy network collapsed some 80 s after all had restarted, with no fault in force ([short-blocks.md](short-blocks.md)).
And `recovers` broke on 60 slow hosts at the peak ([earlier-performance.md](earlier-performance.md#since-the-budget-of-work)).

Two smaller signs were filed with it. CometBFT often logs "error adding vote" after failed rounds, and `TestNoDoubleVotesLeaveNoLastingCost` once lost 7.9 s.

## Cause

The trigger of the collapse is unknown. Two things that kept it going were removed earlier: a budget that did not fall when verifying did, and resends that were carried again.

**"Error adding vote" is harmless.** The inbox passes on only votes of the open height, but they then wait in CometBFT's own queue. If the height is decided meanwhile, CometBFT tries
each waiting precommit on the commit. One of another round is refused with "unexpected step", and changes nothing. Dropping votes earlier would not help, since they were not late when they were let in.

The 7.9 s were not seen again. See [bug 84](bug-84-false-alarms.md).

## What was tried

Four validators with one processor each went through a burst, two halts and a crash of all, and were then watched for 100 s.
With a burst of 60,000 messages a second they shed nothing. With 150,000 they were overloaded, and refused 623,000 in all.
Both times they made 3.9 to 4.0 blocks a second in each 10 s from 60 s after the restart, against 4.1 before the faults.

No run had 60 hosts, slow hosts at the peak, or a lossy network. The bug needs a run at its own size.

## Cost

None. The validator did not change. The new test takes three minutes of `make regressions`.

## Tests

There is no test that fails, since the bug cannot be brought about at a size that CI can afford.

- `TestThePaceReturnsAfterOverloadHaltsAndARestartOfAll` is the run above, with the larger burst.
- The lab's `recovers` now judges every 10 s from 60 s after the last fault of any kind, so any run that meets the collapse fails. `TestTheUsualPaceMustReturnAndLast` shows that on a record that collapses after 80 s.
- `TestAPrecommitOfAnotherRoundThatIsQueuedAtACommitIsOnlyLogged` brings about the log line, and shows that the validator goes on voting.
