# Bug 36: liars that spend their credit stop trading for good

**Status: fixed.**

## How it showed

It was found by our review of the protocol.

Three liars spent their lanes' credit. Each lane then went on in two ways: by a large batch that a third of the honest validators held, and by the
first batch of a later incarnation, which all held. No cut committed again, even after the liars had left.

## Cause

A proposer with the large batch could not afford it, and read nothing of the lane. The other witnesses insisted on the small one. The two make no fork,
so nothing excused the lane, and credit grows only in a block with a cut.

## Fix

- A witness insists on the start of a new incarnation only if the lane's credit covers any batch (`lane/cut.go`).
- For causes that nobody has found: in a stall of over 5 s, every sixth block after the last cut is given a cut that reads nothing. It is always level, and it
  renews the credit (`firstCut` in `witness/service.go`).

## Cost

The level check does not cover a lane that has just restarted and has under 2,048 work of credit. A proposer whose cut reads nothing may be passed over
for 15 s for a stale cut. No format changed.

## Tests

`TestLiarsThatSpendTheirCreditDoNotStopTradingForGood`, on 16 whole validators, failed before and passes with its control.
`TestAWitnessDoesNotInsistOnANewIncarnationThatAProposerMayBeUnableToReach` and `TestALongRunOfEmptyBlocksBringsACutThatReadsNothing` show the two rules.
The adversary now has liars that spend their credit. Two rules from the fix of bug 44 have since come to prevent this stall as well, so `9-spent-credit` undoes those too.
With that patch it [finds the stall](../../../decisions/testing/adversary.md#a-patch-that-no-longer-restored-its-bug) in 14 of 20 such seeds, and with this fix alone put back, in none.

## Attempts to break the fix

The two rules were read for other lanes that a proposer cannot afford while a witness insists on them: a large and a small rival, two starts, and a first batch. Each is excused, or ends in a proof of a fork.
With either rule undone, its test fails.
