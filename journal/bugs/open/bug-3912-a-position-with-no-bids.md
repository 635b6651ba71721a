# Bug 3912: a holder can be kept in a vault by a position for which nobody bids

**Status: open.** The project's own record had it as a limit.

## How it showed

A withdrawal that must close positions is paid nothing while one of them has no bids within its bound, and is too large to write off. That is over 1.5% of the vault with the usual bound, and over 25% with the highest. The holder can then leave only by bidding for its share itself, which takes margin. A vault also closes for about one withdrawal a second, so a thousand leavers wait a quarter of an hour.

## Cause

To pay such a leaver would leave its share of that position, or a broken hedge, with those who stay.

## What was tried

Protocol 5 writes small positions off, and `TestALeaderCannotLockHoldersIn` shows that and the two other ways out. A holder with all its money in vaults now has an allowance of its own to ask with (`TestAHolderWithAllItsMoneyInAVaultNeedsNoSharedAllowance`). Handing the leaver its share of the positions was not built: it needs a new kind of request, since nobody may be given a position that it has not signed for.

## Tests

`TestAHolderCanLeaveAVaultWhosePositionHasNoBids` is the expected failure.
