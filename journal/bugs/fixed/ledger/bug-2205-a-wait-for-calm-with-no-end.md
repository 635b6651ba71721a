# Bug 2205: a request to a vault could wait for calm prices for ever

**Status: fixed.** It was never released.

## How it showed

By reading, and then in a script. A vault at 17 times its equity is long in one market and short in another. Both indexes move by 0.6% every four minutes, which is ordinary for a small coin.
A withdrawal was still waiting after a day. A deposit waits in the same way, with its money held apart, and neither can be taken back.
An honest leader can do this by chance, and a thief on purpose, while it takes the cost limit each day.

## Cause

A request waits while it would gain over 0.5% if recent moves were undone. The gains of all positions are added, and leverage multiplies them, so a vault with enough positions always has that much.

## Fix

After 15 minutes a deposit goes back. A withdrawal closes its share of every position in the book, and gets what that fetches, so a pushed index gains it nothing.
The same test of 0.5% is then put to the lots that the book has left. If they fail it, the withdrawal ends with nothing, and its holder may ask again with a higher bound on the cost.

| Also considered | Why not |
|---|---|
| Serve it at the index after the wait | Whoever asked knows when that is, and can push the index then |
| Serve it at the recent prices that are most against it | The leader holds both sides of like coins, and takes the leverage times their range from each who leaves |
| Net the gains of longs and shorts | A pushed index moves only one of them |

## What is left

A withdrawal still waits for as long as any of the vault's markets is stale, however small that position is. A decree that settles the market ends that.
A leader whose large positions have no book can still keep its holders in. The lab's runs are too short to reach the checker's copy of the new rule.

## Tests

The script `vault-waits` in `internal/core/ledger`, and the ledger's model.
