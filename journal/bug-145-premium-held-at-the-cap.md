# Bug 145: at the cap on open interest, anyone can hold the funding premium at 0

**Status: open.**

## How it showed

A reviewer found it by reading, and a developer confirmed it with a test. A market is at its cap, and a short bids 4% over the index, where anybody could sell to it.
A spoiler sends an order for one lot in each block, which the cap refuses and which costs no fee. The market then gives no sample, so the side that should pay funding pays none.
No balance is wrong by the rules, and trading goes on.

## Cause

It is the cost of the fix of [bug 79](bug-79-funding-at-the-cap.md): a market gives no sample after a block in which its cap refused an order (`match/impact.go`).

## Fix

None was found that does not bring that bug back, in which a thief sets the highest rate and takes others' money. To pay no funding is the lesser harm.

- **Counting the orders that the cap allows** was tried, and cures the case above. But the cap refuses the taker, so one lot in front keeps every seller who would open a position from the bids behind it.
  A thief's bid there then gave the highest sample at no risk (`TestABidBehindOneThatTheCapRefusesDoesNotSetFunding`).
- **Leaving out only the side that was refused** was considered. The spoiler then rests one lot in front on that side, and has the cap refuse a taker for it.
- **Having the cap drop the resting order instead of the taker** would leave no shield. But any taker could then clear the book of a market at its cap, for nothing.

A cure needs takers to pass over the orders that the cap refuses, which gives up strict priority of price and time.

## Cost

None.

## Tests

`TestARefusalAtTheCapDoesNotHideATruePremium` is an expected failure.
