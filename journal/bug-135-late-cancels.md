# Bug 135: Cancels of open orders were refused once they had grown old on the way

**Status: partly fixed.**

## How it showed

In an overload on starved hosts (seed 745517), cancels waited in the sockets for longer than the nonce window, and 220 that named open orders were refused with `rate_limited`. That breaks P50.
It needs no load: `node audit/storm/probe.mjs late-cancels` holds the cancels of 4,000 open orders for 32 s, and 1,989 were refused.

## Cause

Anyone can replay an old cancel, so the gate does not charge one to its account. It charged them all to one shared allowance of 200 a second, whether or not their orders were open.
A backlog, or anyone's replays, used that up for everybody.

## Fix

When the shared allowance is spent, the gate asks admission what a late cancel would end (`gate/late.go`, `admission/late.go`).

| The cancel | Is charged to |
|---|---|
| names an open order by its ID, or by a client ID that was in use before the cancel was signed | a second allowance of its account, as large as that for fresh cancels |
| is of a market or of everything while the account has orders, or the validator has no book to judge by | a small allowance of its account: 8 cancels, and one more every 5 s |
| ends nothing | the shared allowance, so it is refused as before |

A replay names no open order, so it cannot spend the first of these while the book is recent, and none spends the allowance for fresh cancels. The first has a limit, or an owner could escape its rate by backdating.

**What is left.** Admission does not know the markets or the age of an account's orders, so it cannot tell a late cancel of a market or of everything from a replay.
While the shared allowance is spent, a ninth in a row is refused, and a stranger who replays that account's own old ones can have the first refused. Signed again, it passes.
To tell them apart, admission would need the oldest open order of each account in each market. That was not built.
Likewise, if orders under one client ID overlap without a break, the replays of its cancels pass for useful, and can spend that account's second allowance.
An observer keeps no summary of the book, and still has only the shared allowance. P50 speaks of validators.

## Cost

Admission keeps one more map entry for each client ID in use, and updates it when such an order opens or ends. That was not measured.
An account that backdates cancels of its open orders can put twice its rate of cancels into a lane. Replays can add 8 cancels for each account that has orders, and one every 5 s. No format changed.

## Tests

`TestLateCancelsOfOpenOrdersPassThoughTheSharedAllowanceIsSpent` shows the fix, and the probe now has all 4,000 received. The starved overload was not run again.
`TestReplaysNeitherFloodTheLaneNorKeepOutALateCancelOfAnOpenOrder`, `TestBackdatedCancelsAreLimitedAndSpareTheUsualAllowance` and `TestAValidatorWithNoBookDoesNotTakeEveryReplayForUseful` hold the limits.
`TestReplaysCannotKeepOutALateCancelOfEverything` shows what is left, and is an expected failure.

## Attempts to break the fix

The gate takes gossip's lock in the order in which it always did, and a reset or a new book replaces the new map whole. Repeated and reordered outcomes left no entry in it (`TestAClientIDIsForgottenWithItsLastOrder`).
But a book that is far behind, as after a restart, takes any order that was signed since for open. Until it has caught up, replays of those orders' cancels pass for useful: they enter the lane at up to each account's rate,
and can spend its second allowance (`TestReplaysCannotKeepOutALateCancelWhileTheBookTrails`, an expected failure). To give them only the small allowance would refuse true cancels with no attacker at all, so that was not done.
