# Bug 93: The lab took minutes to read the accounts after a run

**Status: fixed.** It was in the lab, and no validator was at fault.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

A run of `workloads/peak.toml` on four validators, measured for 120 s, used to end in 260 s. After the fix of [bug 22](../api/bug-22-stale-answers.md) it had not ended in 520 s, three times of three, with no more CPU time used.
The same 20,000 accounts under a light load of 10 s showed it too: blocks went on, the validators were idle, and the lab was still reading accounts when it was stopped four minutes later.

## Cause

After the load the lab asks for every account, and it asked for eight at a time. Since the fix of bug 22 each answer waits for a round trip to a quorum, where it had taken none.

The questions that the lab asks during the load were slowed likewise. Each waited for the one before, so a small network was asked for fewer than the 50 accounts a second that [the lab's guide](../../../../lab/README.md) states.

## Fix

The lab asks for 256 accounts at a time, and those that reach a validator together share one poll. During the load it no longer waits for an answer before the next question. No check or limit has changed.

## Cost

None to a validator. With the light load, the whole of collecting and judging took 15 s. At the design peak, measured for 50 s on a busy machine, they took 72 s, and no promise was broken.
The run of 120 s was not repeated to its end.

Any client that asks about many accounts one after another is slowed as the lab was. That is part of the cost of bug 22's fix, and the remedy is the same.

## Tests

`TestAccountsAreCollectedSoonThoughEachAnswerWaitsForAQuorum` and `TestAccountsAreSampledAsOftenThoughEachAnswerWaitsForAQuorum` in `lab/run/network`.
