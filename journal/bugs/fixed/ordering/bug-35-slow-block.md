# Bug 35: one block that is too slow to match stops trading for good

**Status: fixed.**

## How it showed

It was found by our review of the rules of money.

A trader with $1 million on deposit made a million orders end in one block. The proposer ran out of time and offered an empty block, and the next
block had the same work. Heights went on rising, and nothing traded again.

## Cause

It has two halves. The matcher had work that no smaller cut lessens. And nothing gave a slow block more time: a proposer had 2 s, and
CometBFT's timeouts grow only with failed rounds, which an empty block prevents.

## Fix

### The time for a turn

A turn gets *overtime* while its cut is being matched (`witness/overtime.go`). A witness whose match passes 750 ms says so to all, four times a second.
Each validator adds twice the excess to the proposer's own limit, the deadline and the engine's timeout, and a witness keeps what it signed for as long.
It goes by its own match, or by what over a third of the power reports, so validators with no book wait too and liars cannot invent any.

The proposer takes at most 8 s of overtime, and then offers an empty block. Each empty block in a row doubles that limit, up to 34 minutes.

We did not let empty blocks alone lengthen the turn. Liars can make empty blocks, and would earn each other time (bug 44). And while too few
validators have books, every empty block would take longer than the last, which would hold up the recovery that counts in blocks.

### The work of one block

- **Wide cancels, dead-man switches and closed positions** make orders *dead* at once, and a block sweeps out about 131,072 of them (`match/sweep.go`). The causes that are left wait in the
  book and its checkpoint. A dead order never trades, fires or counts for funding.
- **Lost keys, margin and the limit of open orders** are tested for accounts with about 131,072 orders in a block, and the others wait (`match/backing.go`). The ledger checks each fill meanwhile.
- **An account that is emptied while its review must wait** has all its orders made dead. **A post-only order or a modification** removes the dead orders that it comes upon first.
- **An exit is armed** from its tag and its trailer, with no decoding.
- **The crew** grows with the orders that are due to end, and not only with the envelopes.

A review takes an account whole, so its bound can be passed by one account's 200,000 orders. The work for each account whose switch fires is done in one block.
It grows in proportion to the accounts, and rests on overtime ([bug 129](../ledger/bug-129-passes-over-all-accounts.md)). [Bug 100](../ledger/bug-100-unbounded-plans-and-counts.md) was the work that grew faster.

## Cost

When a block has more to end than its bounds, some orders get their outcomes in later blocks. Until then they count against their accounts' limits and margin, and
takers spend steps on them. A grant of a key is refused while a lost key's orders wait. The book's checkpoint has a new kind of frame.

One new message between validators, `progress`, which is sent only during slow matches. A liar whose cut really is slow to match can hold its
turn for twice that long. The cost at the peak was not measured; no match there is expected to be so slow.

Work that is slow outside the witness's match, such as undoing one, gets no overtime. It costs empty blocks until it is done, and is not repeated.

## Tests

- `TestDeadManSwitchesThatFireTogetherDoNotStopTradingForGood` and `TestEntriesThatExpireTogetherDoNotStopTradingForGood`, on four real processes.
  With overtime alone, and the matcher still unbounded, the block that ended a million orders committed in its first round after 6.2 s. A trade followed
  13 s after the switches fired, and 5 s after the entries expired. With the bounds on work as well, that was 5 s and 1 s. Before, none came in the one and two minutes that were watched.
- `TestATurnLastsAsLongAsItsMatchNeeds`, `TestLiarsCannotEarnOvertimeByTheirWord` and `TestEachEmptyBlockRaisesTheLimitOnOvertimeAndGivesNoneByItself`.
- `TestOneBlockRemovesABoundedNumberOfOrdersHoweverTheyEnd` and `TestArmingAnExitDoesNotCostItsRequestsSize`. The matcher's model defers no work. So
  `TestDeferredWorkIsDoneAndDeadOrdersNeverFill` plays its traffic with room for one order, and restores the book after every block.
- The script `deferred-work`, and `TestADeadOrderDoesNotStandInForItsNamesake`.

## Attempts to break the fix

The deferred work had three faults, now fixed: an emptied account's orders, even those of a key that it had lost, filled after a new deposit and grant; a dead order
had a post-only order dropped with `would_cross`; and a modification by client id went by a dead namesake, and so cost an entry its stop.
Before those fixes, 48 seeds of 300 signed blocks with room for one order or none, with wallets, halts, stacked blocks and restores, found no two books or checkpoints that differ, no block that a voter refuses, and no order that ends twice.
Dead orders still showed in the depth and in their account's list until they were swept, which was [bug 99](../matching/bug-99-dead-orders-shown.md).

Overtime was attacked by reading only. False `progress` messages, for any height or proposer, earn nothing unless an honest witness reports as much, and a second request in a round earns nothing.
