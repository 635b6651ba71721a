# Bug 253: a validator let an account's later envelopes overtake one that it held

**Status: fixed.** The sender now says which copies are backups: see the last section. Across a failover no order can be kept, and the guarantees say so.

## How it showed

A developer found it while fixing [bug 242](../clients/bug-242-resent-out-of-order.md). There were four validators and an observer of two of them, and each of 12 accounts set its leverage every 150 ms.
One upstream was cut off for 7 s, and then its batches arrived. For 2 to 6 accounts in every run, one envelope committed about four blocks late, behind three to five later ones. Nothing was lost.
[The API](../../../../docs/api/submitting.md) says that the envelopes of one request or one stream enter the gossip in the order sent.

## Cause

After the failover, two lanes had carried the same envelopes. A validator takes that as a sign that the trader [sends copies](../../../decisions/ordering/copies.md), and holds the account's next envelope for about 450 ms, on trial,
to see whether the other lane carries that one too. Meanwhile it carried the account's later envelopes.

## The first fix

A trial is now cut short when the account's next envelope without a cancel comes, and the two are carried in order (`admission/standby.go`). That counts as a failed trial, so the pause before the next doubles.

A busy account would never pass such a trial. So if another lane turns out to carry the very envelope whose trial was cut short, the copies are evidently going on, and that account's trials run to their end as before.

## What that left

A held envelope can still be overtaken in these cases.

- A trial runs to its end, and the other lane does not carry the envelope in time. A liar can bring that about by echoing a lane. So can a second failover that repeats the envelope whose trial was cut short.
- The validator is the account's standby, and the other lane misses an envelope. That lane may carry later ones first. And when the standby gives the account up, it carries new envelopes ahead of those that it still holds.
- The later envelope has a cancel. It never waits for a held one.

Having later envelopes wait behind a full trial would close the first case. That was set aside by reasoning, and not built. A liar could then delay all of an account's orders for the length of each trial,
which `TestALiarCannotMakeAValidatorStandByByEchoingIt` forbids. Having a standby release all that it holds when it gives an account up would close part of the second. That has not been tried.
It would also need the envelopes whose signatures are checked late to keep their places.

## Cost

A busy account that sends copies needs one more trial before a validator stands by, so its envelopes are carried twice for at least half a second longer. That time was not measured.
A liar gets no more trials than before, and no envelope is held for longer. Each account that seems to send copies takes about 30 bytes more.

`copies.toml` was run on four validators at scale 0.02, and measured for 30 s after the first 20. A validator received 0.14 MB/s before the fix and after it, with each of two seeds. That is also what it received with one copy.
The machine was busy with other work, so the latencies say little. In one run each, a cancel's p99 was 740 ms before and 896 ms after. An overload with copies was not measured.

## Tests

`TestATrialAfterAFailoverKeepsAnAccountsEnvelopesInOrder` in `internal/orders/admission` fails without the fix.
`TestASecondFailoverKeepsAnAccountsEnvelopesInOrder`, `TestALiarThatEchoesALaneCannotReorderAnAccountsEnvelopes` and `TestAnAccountThatStopsSendingCopiesIsStillCarriedInOrder` are the expected failures.

The case that first showed the bug had every account in order in four runs. Just before the fix, 6 and 3 of the 12 were out of order in two runs.

## Attempts to break the fix

A tester who did not write it saw the test fail without the fix. The first case had every account in order in two more runs, and in one in which the upstream was killed.

Repeated failovers break it readily, with no liar. The two upstreams were cut off in turn, four times in all, for 5 s each and 3 s apart. In three runs, 11, 5 and 12 of the 12 accounts were out of order. Nothing was lost or done twice.
In the run that was read in detail, it began after the second cut, and an envelope came behind one or two later ones. With trials turned off, every account was in order in two runs.
This fits the first case that is still open, and `TestASecondFailoverKeepsAnAccountsEnvelopesInOrder` now shows it.

Liars, traders who send copies, and overloads were not tried on real nodes.

## The decision

No transport can keep an order across a failover, since the lane that the trader left may commit its envelopes before or after the new lane's. So cutting trials short mended one case of many, and was removed. Its code is in db3998e8.
[The API](../../../../docs/api/submitting.md) now promises order only to an account that uses one healthy validator, and tells a bot to wait for an outcome on which its next action depends. No numbered promise spoke of order.
The lasting harm was to settings, and the book now lets the one that was signed last stand.

Removing the code alone would have left a trap. One copy made a validator hold the account's next envelope, even minutes later, on a connection that had long been healthy. So a trial now begins only within 5 s of the last copy.
The cost is that an account that sends copies less often than that has them all carried. And an envelope that is sent within 5 s of a failover's copies can again be overtaken, for about half a second.

The three expected failures and the first fix's test gave way to the tests in `admission/order_test.go`. `TestAFailoverThatIsOverLeavesLaterEnvelopesInOrder` fails without the bound of 5 s.

## The case with no fault

The check of the promises had bots send copies for two seconds, and a minute later use one healthy validator. For 5 bots of 8, envelopes committed out of order. The validator still stood by. When it gave the account up,
it carried new envelopes ahead of those that it still held. It now releases all of those first. It also checks a held envelope's signature at once, since one that waited for its check was overtaken too. That costs a check for each copy.
`TestAnAccountThatStopsSendingCopiesKeepsItsOrder` and `TestACopyIsNotHeldUnchecked` fail without these.

What is left is the trial, which holds one envelope while later ones pass, and the failover itself. To hold the later ones too would let a liar delay all of an account's orders by echoing them.
Only an action that names its predecessor would cure the failover, and that is a new format for clients. `TestAnEnvelopeJustAfterAFailoverIsNotOvertaken` is the expected failure.

## Two more attempts

Both were built, and both make the expected failure pass. Each fails a test of another promise, so neither was kept.

| Attempt | Result |
|---|---|
| An account's later envelopes wait behind the one on trial | A liar that only echoes the lane delayed 88 of 2,400 placements in two minutes, where `TestALiarCannotMakeAValidatorStandByByEchoingIt` allows 10 |
| No trials | Three lanes carried 8,970 envelopes for 2,990 sent, so copies would take two thirds of the capacity |

Neither cures the failover, and no rule for the present envelopes can. The new validator cannot tell an account that has an earlier envelope in a lane that is cut off from one that has none.
It must serve the second, so it commits the later envelope. The earlier one can then only come late, or be dropped.

## The fix

Every attempt had kept the guess that a trader sends copies. Now the sender says so, and [only a flagged envelope is held](../../../decisions/ordering/backups.md). Trials, roles and ranks are gone.
A liar's echo then delays nothing, and flagged copies are still carried once. Those were the faults of the two attempts.

**The bound.** Unflagged envelopes on one stream to one honest validator enter its lane in the order sent, but for those with a cancel, which may go ahead.
Between validators there is no order, by the argument above.

`TestUnflaggedEnvelopesKeepTheirOrder` has the case of the expected failure among its twelve. `TestAResendThatAnotherLaneHasShownIsNotOvertaken` has the other way in which an envelope was held.
