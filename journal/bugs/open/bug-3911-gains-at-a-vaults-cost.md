# Bug 3911: a vault's leader or a leaver can still gain a little at the others' cost

**Status: open.** The project's own record had it as a limit.

## How it showed

A withdrawal that a stale market has held up for 15 minutes gives up the whole value of its share of the stale positions. If a stale short then returns at more than twice its price, those who stayed bear the leaver's part of the rest. A leader can also still time a friend's request by fills, within the vault's two limits.

## Cause

A short has no greatest loss, and a stale market has no price at which to close it.

## What was tried

Two other parts are fixed in protocol 5. The floor under a share's price now follows peaks between fills, since each block values 16 vaults (`TestAVaultsFloorFollowsAPeakBetweenItsFills`). A holder that bids for its own share gains nothing from those who stay, since [one fraction](../../decisions/ledger/one-fraction.md) of everything leaves with it. No fix was tried for the stale short: a larger write-off only moves the price at which it shows.

## Tests

`TestThoseWhoStayLoseOnlyTheirOwnShareOfAStaleShort` is the expected failure.
