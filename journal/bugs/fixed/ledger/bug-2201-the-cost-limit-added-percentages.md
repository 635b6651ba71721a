# Bug 2201: a leader could take any share of its vault within the cost limit

**Status: fixed.** It was never released.

## How it showed

By reading, and then in a test. A vault sells to a friend below the index and loses 4.8%. In the next block it sells above the index, and gains 4.8% of what is left.
That renewed the whole limit, and left the friend 0.23% of the vault, less fees. It can be repeated every second or so. Only the loss limit stopped it, which is 25% on the usual terms, where the manual promises 5%.

## Cause

The limit added up each block's loss as a share of that block's equity. Shares of different sums do not add.
The model had the same formula, and the thief did not find it.

## Fix

What has been spent now compounds: `1 − spent` is multiplied by the block's equity after its fills, over its equity before. So it is 0 again only when a share has regained all that fills took from it.

To count a gain against the equity after it was also considered. Many small gains then still undo one large loss too early, by 0.13% a round.

## Tests

`TestGivingBackLessThanWasTakenDoesNotRenewTheCostLimit` in `internal/core/ledger`. In the script `vault-limits`, five figures of "fills may cost" changed: two losses of about 1% now come to 1.937%, as the share's price says, and not to 1.946%.
