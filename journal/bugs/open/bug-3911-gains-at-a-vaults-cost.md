# Bug 3911: a vault's leader or a leaver can still gain a little at the others' cost

**Status: open.** The project's own record had it as a limit.

## How it showed

A withdrawal that a stale market has held up for 15 minutes gives up the whole value of its share of the stale positions. If a stale short then returns at more than twice its price, those who stayed bear the leaver's part of the rest. A leader can also still time a friend's request by fills, within the vault's two limits.

## Cause

A short has no greatest loss, and a stale market has no price at which to close it.

## What was tried

Two other parts are fixed in protocol 5. The floor under a share's price now follows peaks between fills, since each block values 16 vaults (`TestAVaultsFloorFollowsAPeakBetweenItsFills`). A holder that bids for its own share gains nothing from those who stay, since [one fraction](../../decisions/ledger/one-fraction.md) of everything leaves with it. 
## Why the rest has no fix

**The stale short.** Let a holder leave while the market is stale, with any money at all. It has left some amount behind. The market may return at a price at which its share of the short has lost more than that, since only the largest price that the ledger can hold bounds the loss. The money that left cannot be called back, so somebody else bears the rest.
Those who stay bear it today. If the leaver took its lots along, or kept a claim on them in a side pocket, it could still withdraw all but what stands behind them, and the insurance fund would bear it. If they were closed at the standing index, the strangers on the other side would.
So either nobody leaves, which was [bug 2441](../fixed/ledger/bug-2441-a-stale-lot-kept-every-holder-in.md), or some price hurts another. A larger write-off only moves that price, and keeps more holders in.

**The leader's fills.** A leader may trade, and so may lose to a friend's account as much as the vault's two limits allow, with no request at all. No rule for requests can make its gain less than that.

Nothing was built for either.

## Tests

`TestThoseWhoStayLoseOnlyTheirOwnShareOfAStaleShort` is the expected failure.
