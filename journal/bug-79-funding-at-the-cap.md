# Bug 79: a bid that nobody could reach set the funding rate

**Status: fixed.**

## How it showed

With open interest at its cap, a bid 4% over the index gave the highest sample, while sellers got `open_interest_cap`.

## Cause

The trial of an order for funding did not test the cap.

## Fix

It does, as if the taker opened a position (`ledger/trial.go`).

## Cost

At the cap, only orders that reduce a position count for funding, so a true premium may go unmeasured there.

## Tests

`TestABidThatTheCapShieldsDoesNotSetFunding`.
