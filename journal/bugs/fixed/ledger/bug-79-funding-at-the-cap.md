# Bug 79: a bid that nobody could reach set the funding rate

**Status: fixed.**

## How it showed

It was found by our review of the rules of money.

With open interest at its cap, a bid 4% over the index gave the highest sample, while sellers got `open_interest_cap`.

## Cause

The trial of an order for funding did not test the cap.

## Fix

It does, as if the taker opened a position (`ledger/trial.go`).

## Cost

At the cap, only orders that reduce a position count for funding, so a true premium may go unmeasured there.

## Tests

`TestABidThatTheCapShieldsDoesNotSetFunding`.

## Attempts to break the fix

The trial sees only the state between blocks. A thief that took the last room under the cap as each block's trades began, and gave it back as they ended, still shielded its bid.
Now a market gives no sample after a block in which the cap refused an order and had no room for the impact size (`match/impact.go`), which the book remembers for one block.
`TestABidThatTheCapShieldsOnlyDuringBlocksDoesNotSetFunding` failed before. The cost is that anybody can keep the premium of a market that is at its cap at 0, which is [bug 145](bug-145-premium-held-at-the-cap.md).
That memory outlasts a restart (`TestARefusalAtTheCapSurvivesARestart`).

That is now only the rule of protocol 1. The fix of bug 145 drops the shield instead.
