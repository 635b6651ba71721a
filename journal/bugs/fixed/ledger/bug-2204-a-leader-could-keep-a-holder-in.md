# Bug 2204: a leader could keep a holder from ever leaving its vault

**Status: fixed.** It was never released.

## How it showed

By reading, and then in a test. The leader has every withdrawal close its share of the positions, and holds one contract. Twenty friends with low addresses take turns to withdraw a micro, one a second.
A holder's withdrawal was still waiting after five minutes, when the test stopped. It cannot be taken back, and meanwhile the leader may take the cost limit each day.

## Cause

A vault closes positions for one withdrawal in a block. The others try again a second later, all with one time, so the queue ordered them by address.

## Fix

A vault remembers when the oldest withdrawal that has lost a turn was asked for. No later one may close positions until that has been served.

| Also considered | Why not |
|---|---|
| Keep the losers' order when they are queued again | A new request that falls due a moment earlier in the same block still goes first |
| Leave a loser at the head of the queue | One vault's 256 losers would use up every block's turns, and hold up all other vaults |
| Give no turn to a withdrawal that closes nothing | A friend's bid lets it close one lot for almost nothing |

## What is left

A vault still serves about one such withdrawal a second, so a thousand holders who leave together wait up to a quarter of an hour.

## Tests

`TestLaterWithdrawalsCannotKeepAHolderInAVault` in `internal/core/ledger`. The model has the rule too, but its usual traffic never reaches it.
