# Bug 145: at the cap on open interest, anyone can hold the funding premium at 0

**Status: fixed.**

## How it showed

A reviewer found it by reading, and a developer confirmed it with a test. A market is at its cap, and a short bids 4% over the index, where anybody could sell to it.
A spoiler sends an order for one lot in each block, which the cap refuses and which costs no fee. The market then gives no sample, so the side that should pay funding pays none.
No balance is wrong by the rules, and trading goes on.

## Cause

It is the cost of the fix of [bug 79](bug-79-funding-at-the-cap.md): a market gives no sample after a block in which its cap refused an order (`match/impact.go`).

## What was tried

At first no fix was found that does not bring that bug back, in which a thief sets the highest rate and takes others' money. To pay no funding is the lesser harm.

- **Counting the orders that the cap allows** was tried, and cures the case above. But the cap refuses the taker, so one lot in front keeps every seller who would open a position from the bids behind it.
  A thief's bid there then gave the highest sample at no risk (`TestABidBehindOneThatTheCapRefusesDoesNotSetFunding`).
- **Leaving out only the side that was refused** was considered. The spoiler then rests one lot in front on that side, and has the cap refuse a taker for it.
- **Having the cap drop the resting order instead of the taker** would leave no shield. But any taker could then clear the book of a market at its cap, for nothing.

We then believed that a cure had to give up strict priority. That was wrong: the third option only had to be narrowed.

## Fix

Only orders that beat the index move the rate, and only such orders can stand in front of them. So under protocol 2 the cap drops the resting order if it beats the index, and the taker goes on (`match/cap.go`).
No order shields another, so no refusal voids a sample. Priority holds, and quotes on their own side of the index stay.
The prototype told a taker that then found nothing `no_liquidity`. It still gets `open_interest_cap`, which is the true cause.

## Cost

While a market is at its cap, anyone can end the orders there that beat the index and would open a position. They could have traded only with somebody who was closing.
A fill-or-kill order that fails touches nothing, so only other takers drop them.

## Tests

`TestARefusalAtTheCapDoesNotHideATruePremium` failed, and passes. `TestABidThatTheCapRefusesShieldsNoOther` keeps bug 79 from coming back. The matcher's model has the rule, and its traffic now meets a cap.

## Attempts to break the fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. At the cap, an order of one lot can have every opening order that beats the index dropped, at no cost. Their owners lose their place and no money, and are told. Nothing else was found.
