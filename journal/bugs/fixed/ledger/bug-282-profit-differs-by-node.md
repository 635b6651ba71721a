# Bug 282: an account's profit differed at a node that had been away

**Status: fixed.**

## How it showed

In a review of the screen, one validator was down for three minutes. An account's profit was then −$318 there and −$622 elsewhere, for good.

## Cause

Profit is equity less inflow. A node that jumped over blocks lacked their transfers, so it took the whole change of equity for inflow. It later fetched those blocks, but never counted them.

## Fix

The index lists each absence, and counts its blocks as they come (`history/absences.go`). That gives each account a correction, which is added to later valuations as they are read.
Until then `portfolio` is refused. An index of the first release does not list its absences, so it counts all its blocks again from genesis. Samples now fall on round times, so that a day's profit starts from the same block everywhere.

| Option | Why not |
|---|---|
| Keep each account's inflow in the ledger | The ledger forgets an emptied account, so a trader who lost everything would show no loss. A table that never forgets could be filled for nothing. Accounts of protocol 1 would have no figure |
| Stop sampling until the blocks have come | The node would have no points for those hours either, and none ever again if a block is lost |
| Rewrite the stored samples | That is a write for every account and sample, and must survive a crash half-way |
| Work out the equity at past blocks | The notes do not hold everything that changes a balance, so it would not be exact |

## Limits

A node cannot tell the profit of a period that begins during an absence. An absence with a block that cannot be had, or is older than `keep_blocks`, is not made good. The period has `missedMs` in both cases, and no profit or volume.

## Cost

After each new block a node counts up to 512 missed ones. A question costs one more read for each absence that the node has ever had. Neither was measured.

## Tests

They are in `internal/store/history/absences_test.go`.

It was also run once on real processes: four validators and an observer, with an account that traded and was paid. One validator was down for 85 s, and another and the observer lost their disks.
With db3998e8 the five gave three different profits. With the fix they gave one profit and one volume, for the day and for all time.

## Attempts to break the fix

At first such a period counted from the node's return. A reviewer who did not write that took it for a wrong answer, since Hyperliquid's clients do not read `missedMs`.
A period that began just after the return could differ too, with no `missedMs`, since no other node has a valuation of that block.

| Option | Verdict |
|---|---|
| Refuse all of `portfolio` | A new disk would refuse for 30 days, though it knows the profit of all time |
| Fetch valuations from peers | Nothing proves them. Not built |
| **Leave out that period's profit and volume** | Chosen. The price is that a new disk gives no month's profit for 30 days |

`TestANodeThatWasAwayGivesAnothersProfitOrNone` tries every minute as the start. The fix's own test fails if the missed blocks are not counted. No network was run.
By reading, two nodes can still open a period at different blocks if one ran behind when a sample was due, or if their `history.keep` differs. The first point's time shows that.
