# Bug 134: after a halt, trading resumes while one lane's cancels are still backed up

**Status: fixed.** The wait for one lane is still bounded, but a cancel that could outlast it is no longer called received: see the last section.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

It was read from the code, in the search for [one stale fill](../../../decisions/storage/saved-book.md) after a kill of all validators, and then run on the rule alone. After a halt of 15 s one validator reported for 6 s that its cancels were backed up.
Trading resumed after 1 s. That breaks P52. No real network has been seen to do it, and it is not known to be the cause of that fill.

## Cause

Cancel-only blocks ended once a quorum had reported. They waited for a backlog only if a third of the power reported one, so that liars could not prolong them. But one busy validator can hold most of a halt's cancels.

## Fix

After a halt in which a quorum was lost, blocks stay cancel-only while any validator reports a backlog, for up to 10 s (`Mode.Next` in `internal/core/budget`).
A quorum counts as lost if a third of the power says that it was out of touch or has just started. Liars cannot bring that about, so they cannot add to a gap that they have made with their own turns.

That first fix did not see cancels that were already sealed, as a reviewer found by reading. A report goes behind them in its lane, so it came too late to tell of them: on the ledger alone,
trading resumed after 1 s while such a lane took 6 s to read. So a lane now also counts as backed up if the block reads some of it, and the ledger has no report of its from after the halt (`readsSealedBacklog`).
The lane of a crashed validator stops moving, so it is not waited for.

**What is left.** A lone backlog that needs over 10 s, or that follows a gap of the liars' making, is still not waited for. No rule can wait for every such lane. A liar can report what that lane does, and fill
its own with real cancels, for as long as it likes. So any bound on stopping trading (P40, P53) cuts some honest lane short. Ten seconds is our choice of where.
A sealed backlog is also missed if it arrives so slowly that a block reads none of it, since its validator then looks like one that has crashed.

Three ways to go further were weighed on paper, and set aside.

- **Wait for 20 s,** the most that P53 allows. But the first cut may take 15 s to come once a quorum is back, so a single liar could then break P40, which promises a fill within 30 s.
- **Wait for every validator's report.** Each halt after which one validator stays down would then cost the whole wait.
- **Protect only the quotes whose cancels wait.** The lane would have to name them, which is as much work as carrying the cancels, and a liar could name anybody's.

## Cost

After more than f validators have been away, one liar or one slow lane can keep blocks cancel-only for 10 s where it was about 1.5 s. Stops and liquidations wait meanwhile. The ledger's head has one more byte.
A validator whose clock is slow, or whose lane carries cancels before its reports have begun, can cost the same. The rule for a block's kind has changed, so all validators must change together.

## Tests

`TestAfterAHaltTradingWaitsForTheCancelsOfOneLane` failed before. `TestOneLaneCannotKeepBlocksCancelOnlyForLong` holds the two bounds. `TestAfterAHaltTradingWaitsForABacklogThatIsAlreadySealed`, in `internal/core/ledger`,
failed before the second fix, and holds the same bounds for it. `TestTradingWaitsForALoneBacklogOfAnyLength` shows what is left, and is expected to fail.

## Attempts to break the fix

The wait for one lane was not charged to the allowance for backed-up cancels. So liars that joined that lane after its 10 s kept blocks cancel-only for over 30 s at a stretch, which breaks P53.
It is now charged (`TestTheWaitForOneLaneCountsInTheLongestSpell`). Reading found no way for f liars alone to have a quorum count as lost.

A tester read the second fix, and found nothing. `TestAfterAHaltTradingWaitsForABacklogThatIsAlreadySealed` fails without it. In a halt of four real validators, one of them received 528,000 cancels ahead of six makers' own.
No quote was taken, and orders were taken again 3.3 s after the halt. That run does not show which rule made trading wait.

## The receipt

The wait cannot be endless, but a validator need not call received what it cannot drain. In a halt it now [does so only within its lane's quota](../../../decisions/ordering/assured-cancels.md), and only while f+1 validators hold the batch.
Witnesses insist on that much in any cut that reads a later taker. The rest of a backlog is carried as before, and answered `unknown_outcome`, so that the trader spreads it or cancels all.
`TestACancelBeyondTheQuotaIsAssuredOnlyOnceBlocksHaveMadeRoom` and `TestAdvertsAssureACancelWhileNoBlockCommits` show it.
