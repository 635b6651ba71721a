# Bug 1400: a lab run failed if a lie found no chance

**Status: fixed.** The fault was the lab's, and not the product's.

## How it showed

CI found it. `TestANetworkChangesItsMarketsThroughFaults` ended with "lie_never_told: the liars found no chance for break_priority". Four runs of its workload
at once, paused at random, failed twice in the same way. `make faults` and `audit/desks` had failed so before (K57).

## Cause

1. `break_priority` needed a trade in the liar's own true block. At this load trades come in bursts: 22 of 26 such blocks had no match at all.
2. A lie fault ended by the clock, however few turns the liars had had. That number follows the machine's speed.
3. A liar whose first card found no chance tried no other lie for three turns.

## Fix

1. With no trade to spoil, the liars' accounts trade with each other at the second best ask. The ledger passed all 24 such blocks that were put to it
   with a full certificate, so only the witnesses stand in the way, as with the first form of the lie.
2. At a fault's end the lab reads the liars' logs. While a lie is untold it gives them 2 s more, for 90 s at most (`lab/run/network/overtime.go`).
   So only a run that would have failed is longer. A lie that is still untold fails the run as before.
3. Each turn tries every lie that nobody has told.

The same four runs then told `break_priority` six or seven times each. Longer faults, or more takers in the workloads, were rejected: they only make the failure rarer.

## What is left

A fault is not prolonged across machines. Nor does more time help if every liar rests for longer than that, or if the file gives no occasion, as for `bad_chunk` with nobody fetching.

## Tests

`TestALieIsToldThoughItsTimeHasNoTurnAndNoBlockHasATrade`, whose workload fails without the fix, and `TestAFaultGoesOnOnlyForALieThatWouldElseNeverBeTold`.
