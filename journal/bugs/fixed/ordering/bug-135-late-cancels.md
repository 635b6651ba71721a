# Bug 135: Cancels of open orders were refused once they had grown old on the way

**Status: a stated limit.** It is fixed for a current validator, and for plain use of an observer. A node that cannot tell late cancels from replays still refuses those beyond its allowances: see the last section.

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
| reaches an open order: by its ID, or by its client ID, market or account if the order's ID is below the cancel's | a second allowance of its account, as large as that for fresh cancels |
| may reach an order from a time that a trailing book has yet to follow | a third allowance of its account, as large again |
| cannot be judged, because the validator has no book, or the account has orders on their way that may be older | a small allowance of its account: 8 cancels, and one more every 5 s |
| ends nothing | the shared allowance, so it is refused as before |

A replay reaches no open order, so it cannot spend the first of these, and none spends the allowance for fresh cancels. Each has a limit, or an owner could escape its rate by backdating.

At first admission knew neither the markets nor the age of an account's orders. So every cancel of a market or of everything had only the small allowance, which a stranger's replays could spend.
It now keeps the IDs of each account's orders by market, and of those that share a client ID, with the lowest first (`admission/oldest.go`). No block can place an order from before the nonce window,
so for a cancel that is older than that at the book's time the answer is exact.

**What is left.** A validator whose book is over 30 s behind, or which has none, cannot tell whether an order that was signed since is open. A late cancel of such an order shares its allowance
with the replays of that account's other cancels from that time, or of any time if there is no book, and they can have it refused. Signed again, it passes.
An observer keeps no summary of the book, and still has only the shared allowance. P50 speaks of validators.

Two ways to close that were weighed, on paper, and both are worse than the bug. To the validator the true cancel and the replays look alike, so it must take all or refuse some.

- **Take them all.** They count as urgent, since their orders may be open. Half a minute of the peak's cancels is more than the million urgent envelopes that may wait,
  so replays, or one owner's backdating, would then have everybody's fresh cancels refused.
- **Keep them until the book has caught up.** The room for that is bounded too, and the validator would call a cancel received and then hold it for longer than P51 allows.

## Cost

Admission keeps one more map entry for each client ID in use, and the ID of each open order once more, with up to as many of orders that have ended. By arithmetic that is 25 to 100 MB
for 3 million orders, and about 100 bytes for each account that has any. The time to keep them was not measured.
An account that backdates cancels of its open orders can put twice its rate of cancels into a lane, and three times while the book trails. No format changed.

## Tests

`TestLateCancelsOfOpenOrdersPassThoughTheSharedAllowanceIsSpent` shows the fix, and the probe now has all 4,000 received. The starved overload was not run again.
`TestReplaysNeitherFloodTheLaneNorKeepOutALateCancelOfAnOpenOrder`, `TestBackdatedCancelsAreLimitedAndSpareTheUsualAllowance` and `TestAValidatorWithNoBookDoesNotTakeEveryReplayForUseful` hold the limits.

`TestReplaysCannotKeepOutALateCancelOfEverything` and `TestReplaysCannotKeepOutALateCancelWhileTheBookTrails` were expected failures, and pass.
`TestAnOldWideCancelIsUsefulExactlyIfItWouldEndAnOrder` compares admission with a plain list of orders, and `TestOrdersThatEndBehindOneThatStaysAreForgotten` bounds the memory.
On four real validators, a cancel of a market that was 36 s old came behind 2,600 old cancels that ended nothing. It was refused before. It is now received and ends its orders, also at a validator that has restarted since.

`TestReplaysCannotKeepOutALateCancelOfAnOrderThatATrailingBookLacks` shows what is left, and is an expected failure.

## Attempts to break the fix

The gate takes gossip's lock in the order in which it always did, and a reset or a new book replaces the new maps whole. Repeated and reordered outcomes left no entry in them (`TestAClientIDIsForgottenWithItsLastOrder`).
A book that is far behind takes any order that was signed since for open, so replays of those orders' cancels could spend the allowance of orders that the book does have. That is why they have one of their own.
Replays of wide cancels also counted as a backlog, which is [bug 142](bug-142-replays-as-a-backlog.md).

A tester sent a real validator that had restarted 3,000 cancels of one account's market or of everything, all 33 s old and reaching no order. It refused 965. The true cancel behind them, as old, was received.
It ended the order from before it, and spared the one from after. With the appraisal of wide cancels and the third allowance taken out, five tests of the gate fail. A trailing book was not tried on real validators.

## Observers

The check of the promises sent a current observer 5,000 cancels of open orders that were 32 s old. It refused about 2,900, since it had only the shared allowance, and those orders stayed open.
An observer now charges such cancels to the account's third allowance, which covers all its orders, and leaves it to the upstream to tell which end anything. `TestAnObserverPassesOnAsManyLateCancelsAsAnAccountCanNeed` fails without that.
The cost is that replays of old cancels can now use an observer's room for cancels, at each account's rate, as replays of fresh ones could already.

Two more steps were weighed and not built. A summary of the book at observers would tell replays apart, for a validator's memory and work. And `catching_up` in place of `rate_limited` would have the client move on sooner,
but an observer takes an upstream that says so for down, so a stranger's replays could cost it its upstreams.

## A share for each address

A late cancel that may be a replay now falls back on a reserve once its account's allowance is spent. Each network address has 256 of it at once and 31 a second, and all together 32 times that.
So one stranger's replays no longer keep out the owner's cancel, and a validator with no book takes 264 of a maker's where it took 8. `TestReplaysFromAnotherAddressCannotKeepOutALateCancel` shows the first.
It costs the lane up to 1,000 more useless cancels a second.

**That does not close the bug.** Replays from 32 addresses, or from the owner's own, still have the cancel refused, and so does a backlog beyond the share. The expected failure stays.

The refusal is now `nonce_too_old`. With `rate_limited` a client slowed down and sent the same bytes again, where it should sign again.

**No rule can close it.** A node without the book sees the same bytes whether an old cancel's order is open or has ended. So to refuse none of the first kind it must take all of the second, of which the past has no bound.
They can come faster than any lane carries them, and memory is bounded. It must then drop some, or stop reading, which holds up the fresh cancels behind them. It can only choose whose to refuse.

**Closed as a limit.** The proof [was checked again](../../../impossible.md), and stands. The guarantees state the bound. The expected failure is gone, and the test of the bound stays.
