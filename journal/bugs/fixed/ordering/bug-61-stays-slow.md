# Bug 61: a network stayed slow after its faults had ended

**Status: fixed.**

It was at last [reproduced](../../../decisions/ordering/stated-capacity.md#the-problem), and its cause was the measured capacity, which has gone. `TestTheBudgetRecoversThoughSheddingCostsMoreThanCarrying` now passes.
Honest proposers can still be passed over after rounds have failed, which may explain [the one slow run after lies](#slow-after-lies-once). That is part of [bug 320](../consensus/bug-320-rounds-fail-in-a-row.md). The rest of this entry is from before.

## How it showed

It was found by our review of the project's own records.

Twice, on older code. At 961dcce, 100 validators on a lossy network collapsed some 80 s after all had restarted, with no fault in force ([short-blocks.md](../../../decisions/ordering/short-blocks.md)).
And `recovers` broke on 60 slow hosts at the peak ([earlier-performance.md](../../../runs/measurements/earlier-performance.md#since-the-budget-of-work)).

Two smaller signs were filed with it. CometBFT often logs "error adding vote" after failed rounds, and `TestNoDoubleVotesLeaveNoLastingCost` once lost 7.9 s.

## Cause

The trigger of the collapse is unknown. Two things that kept it going were removed earlier: a budget that did not fall when verifying did, and resends that were carried again.

**The budget could remember trouble.** Three rules made it cautious, so that cancels stay quick as an overload begins: an overloaded lane spent 80% of its share, its busy cores counted in full,
and full cores could not raise the capacity. The first two were waived only for blocks under 320 ms apart, which 60 validators on slow hosts do not make even when idle.
But a lane whose budget has fallen is overloaded by its ordinary traders. So the caution kept the budget low, and the low budget kept up the caution.

A model showed it, with the real `budget.Capacity` and 486 kinds of host. In the second minute after an overload, 109 of them carried under 90% of what they had before.

Other state was read for the same fault. The deadline's doublings are gone after 192 blocks, and the timing of cuts forgets after 15. A proposer's penalty is not renewed by a turn that is skipped.
It can last 32 minutes, though, and for up to a third of the validators. Each skip then costs two nil votes, which is some of the pace but no collapse.

**"Error adding vote" is harmless.** The inbox passes on only votes of the open height, but they then wait in CometBFT's own queue. If the height is decided meanwhile, CometBFT tries
each waiting precommit on the commit. One of another round is refused with "unexpected step", and changes nothing. Dropping votes earlier would not help, since they were not late when they were let in.

The 7.9 s were not seen again. See [bug 84](../testing/bug-84-false-alarms.md).

## Fix

Caution ends after 30 s of overload or full cores, and can begin again after 10 s with neither. Slow blocks still hold the budget down for as long as they last. None of the 486 then stays slow.

Three more were then found, two of them in hosts for which refusing work costs as much as carrying it:

- **The climb could be endless.** Their cores stay equally busy as the budget rises. If that was just under what the budget allows, it rose by under 1% a second. Cores with any room now raise it by about 3% a second.
- **A lane could fall below the budget's floor.** If its cores stayed full whatever it shed, its own estimate went down to nothing. That now has the same floor as the budget.
- **A steady load could bring relapses.** At the edge of an overload, each dip began another 30 s of caution, which halved the work carried about every 70 s with no fault in force.
  That is the nearest thing to the collapse that has been seen. Once caution has had to be ended, it now needs five minutes of rest before it can begin again.

What is left is in hosts for which refusing work and its resends costs *more* than carrying it. With a fifth more, 17 of 243 kinds stayed slow. Shedding is itself their overload, and their cores cannot tell them so.

## What was tried

Four validators with one processor each went through a burst, two halts and a crash of all, and were then watched for 100 s.
With a burst of 60,000 messages a second they shed nothing. With 150,000 they were overloaded, and refused 623,000 in all.
Both times they made 3.9 to 4.0 blocks a second in each 10 s from 60 s after the restart, against 4.1 before the faults.

Without the fix, four validators on one or two cores, with round trips of 230 and 560 ms, were also given an overload or had their cores taken away for 20 s.
In all four runs they stopped shedding within 15 s of its end. Their matches are so short once the budget has fallen that the caution does not apply.

The adversary's `relapse` ran 60 whole validators in virtual time, with matches of about 200 ms, round trips of up to 240 ms and 0.5% of writes lost. All were killed or lost power, and restarted.
They made 29 blocks in 10 s before, and 27 to 33 in each 10 s from 10 to 120 s after. That is one seed, and it clears only consensus, gossip and the timing of turns:
its load is light, and other computing takes no time there. No run has had 60 real hosts at the peak.

## Cost

Cancels are slower in an overload that lasts. Four validators on one core were offered nearly four times what they carried. From 30 to 70 s into that, cancels took a median of 1.7 s and a p99 of 3.2 s,
against 1.3 s and 2.7 s without the fix. That is one run of each, on a busy machine. A host whose cores are always full has no caution when an overload begins. Nor has an overload that comes within five minutes of a long one. No format changed.

## Tests

- `TestTheBudgetKeepsNoMemoryOfTrouble` is the model. It fails without the fix. `TestTheBudgetRecoversThoughSheddingSavesNothing` and `TestASteadyLoadAtTheEdgeOfAnOverloadBringsNoRelapses` show the other three.
  `TestTheBudgetRecoversThoughSheddingCostsMoreThanCarrying` shows what is left, and is expected to fail.
- `TestThePaceReturnsAfterOverloadHaltsAndARestartOfAll` is the first run above, with the larger burst.
- The lab's `recovers` now judges every 10 s from 60 s after the last fault of any kind, so any run that meets the collapse fails. `TestTheUsualPaceMustReturnAndLast` shows that on a record that collapses after 80 s.
- `TestAPrecommitOfAnotherRoundThatIsQueuedAtACommitIsOnlyLogged` brings about the log line, and shows that the validator goes on voting.

## The stale fills of `relapses`

That workload misses its target of 0.1% stale fills, and this is not why. Its seed 619074 was run again on ten validators at a scale of 0.01, and two phases had 0.7% and 1.3%, or 21 fills.
The report traces 15 of their cancels. Each was sent during a halt, and was received only by validators that were cut off (4) or crashed (11) before trading resumed.
The lab's clients resend only their last 2 s, and by then those went to validators that were down too. P51 assumes that the validator stays up and connected, so no promise was broken.

## Slow after lies, once

A tester of [the promises](../../../runs/reviews/earlier-checks-of-promises.md) saw it in `lying-and-lagging` on 13 validators, with seed 304379 on f2e2ebf. From 10 s after the last lie, 1.8 blocks a second could trade, against 3.8 before. That breaks P47.
Eleven more runs, one of them with that seed, gave 3.3 to 3.8. Eight proposers were being passed over, four of them honest, and the run shared its disk with eleven storms. Neither is proved to be the cause.
It is listed here for its symptom, and may be another bug. No test shows it, and no fix was tried.

## Attempts to break the fix

With caution made endless again, the model fails for 109 of its 486 kinds of host.
A test of the timer alone, which was not kept, showed that the cost is wider than it was stated. An overload of 21 s already counts as a long one, since the rest after it counts towards the 30 s, and one second of overload in every 200 then kept caution off for the whole hour that was tried. That leaves cancels slower as a later overload begins, and was not changed.
