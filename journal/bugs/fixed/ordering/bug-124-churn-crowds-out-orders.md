# Bug 124: lanes that place orders only to cancel them crowd out everybody's placements

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

The guarantees listed it as a cost, from reading. It was then run on the budget of 60 validators. Nineteen liars filled their lanes with their own orders and cancels.
Each got 13,478 units of work a second, and each honest lane 583, which is an eighth of an equal share. Together the honest lanes could carry about a seventh of the peak. It takes four liars to begin to do so.

## Cause

A lane earns priority for cancels that end open orders, and may spend it on anything. One claim was bounded by a quarter of the budget, but their sum was not, so they could leave nothing for the step that meets other demand.

## Fix

All claims for cancels together get at most half of the budget (`share` in `internal/core/budget`). What is left goes max-min fairly by demand, so each lane is sure of half an equal share. Among 60 that is 2,333 in the case above.

Cancels may still have it all for 20 s at a stretch, and for a tenth of the time (`budget/surge.go`), since that is what a price jump needs.

A first version shared half of the budget by demand before any cancels. It was dropped, because a busy lane's cancels then used up the share that its placements need, and `TestLiarsEarnNoPriorityByClaimingCancels` failed.

The other half cannot be kept from liars. A real mass cancel needs it, and looks the same. So with 19 such liars the honest lanes are sure of about 55% of the peak, and not of all.

## Cost

Nothing changes unless cancels claim over half of the budget for over 20 s, or liars have used that time up. The rest is then shared equally among the lanes that want it, and not by their cancels.
On the budget alone, with uneven lanes whose cancels need four fifths of it, the busiest lane then gets 65% of what its cancels need. Each lane still sends its cancels first. No network was run so.
Rates are in the ledger's state, so all validators must have the same rule, and the ledger's head has two more fields.

## Tests

`TestLiarsThatCancelTheirOwnOrdersLeaveRoomForHonestPlacements` failed before. `TestAMassCancelGetsItsClaimThoughEveryLaneIsFlooded` is its control.

## Attempts to break the fix

The first fix held cancels to half at all times. With no liar at all, a price jump then left the busiest lane's cancels with 65% of what they needed, while other lanes' takers were carried; before the fix they got it all.
The 20 s above mend that, and `TestInAPriceJumpCancelsGoAheadOfEveryLanesPlacements` failed without them. Liars that churn in bursts get the old bug back for no more than that allowance (`TestLiarsThatChurnNowAndThenSeldomGetMoreThanHalf`).
