# Bug 131: a witness that verifies late lets a taker pass an old cancel

**Status: fixed.** [The last section](#closed) says how. The rest is as it stood while the bug was open.

[A review](../../../decisions/operations/stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

The guarantees said, from reading alone, that liars and a witness whose gossip is late could hide a cancel for over 1.25 s. P51 makes no such exception, and the fix of
[bug 114](bug-114-relay-hides-a-cancel.md) left it. Two tests of the witness's judgement then showed it. In each, a witness found a cut level that read a liar's taker and left out a cancel which
had come to it 1.251 s earlier. In one its book had trailed, and in the other it had verified nothing meanwhile. No block was committed in them.

It also takes lying proposers for all that time, since an honest one would read the cancel.

## Cause

A witness counts a batch's age from its verification, less at most 250 ms of waiting. One whose book trails parks batches, and verifies them all when it has caught up. They then all seemed new.
A row of liars' turns is just when such a book catches up.

## Fix

All the time for which a batch was parked now counts (`waited` in `gossip/receive.go`).

**What stays open.** A wait of over 250 ms in the queue for verification still does not count, nor does the time that a batch lies in the socket of a paused witness. And a cancel that is still in either place is not insisted on at all.

Counting the whole wait in the queue was built and run. It passes the open test. But a liar chooses how long its own batches wait, by what it sends ahead of them, and they are not advertised meanwhile.
So it could have witnesses insist on a batch that the proposer cannot have, and refuse any honest cut. That would trade a late cancel for a halt, and was dropped.

## An attempt that has every holder judge

The fix of [bug 1164](bug-1164-a-third-assures-a-cancel.md) does not close this: the expected failure still fails. And f liars and two validators that lack the cancel make the f+2 prevotes on which every holder then votes.

So a veto was built. A validator that had held a batch for over a second, which the cut left out, took no word short of a quorum's, and read and judged the cut itself.
It counted a batch as assured at 21 adverts of 60, since liars may advertise to the origin alone. Every quorum has two honest holders, so that would cover a paused witness too.

On the 16 seeds of `TestLiarsThatStopVotingAmongLaggardsDoNotStopFills`, nothing could fill for 15 s in two, 11 and 16. Seed 11 failed without the veto too. That is weak evidence, and the stall was not traced.
The veto was left out, and is worth another try. No test has shown it stopping a taker.

## Cost

No format changes. A witness that has just caught up may at once refuse a cut for a batch that a liar gave to it alone. It sends the proposer that batch, as any witness does. That was not measured.

## Tests

In `internal/orders/gossip`: `TestAWitnessWhoseBookTrailedKnowsHowOldACancelIs`, and the expected failure `TestAWitnessThatVerifiesLateKnowsHowOldACancelIs`.
`TestALiarCannotAgeABatchByHavingItWaitForVerification` fails with the fix that was dropped.

## Attempts to break the fix

Without the count of the parked time, its test fails.
A test then showed that the fix was incomplete: only a batch's first copy counted, so a liar that relayed a cancel ahead of its origin, and kept that copy waiting in its own queue, hid the time for which the origin's was parked. The copy that has waited longest now counts, which gives a liar nothing that a parked copy alone would not. `TestALiarsEarlierCopyDoesNotHideHowLongACancelWasParked` fails without that.

**Opened again.** A stated limit is no fix. `TestAWitnessThatVerifiesLateKnowsHowOldACancelIs` shows the bug as an expected failure, beside the test of its bound.

[The patch of the veto](../../../decisions/ordering/holders-veto.patch) is kept.

## Closed

From protocol 4, by [floors](../../../decisions/consensus/voting-by-floors.md). No batch's time of arrival is used: a late validator has either given no floor, or insists on it.

The test is the adversary's `-extra=siege -validators 7 -first 5 -seeds 1`, of whole validators. With `-protocol=3`, an order that was signed 1.40 s after the receipt takes the quote.
[On a55afadd itself](../../../tests/floors-tests-on-a55afadd.md) that seed passes and seed 20 fails, so both are run.
The expected failure tested the level check, which protocol 3 keeps until its decree, and is deleted.
