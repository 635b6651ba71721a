# Bug 63: a stop was kept from the book until its owner was liquidated

**Status: fixed.**

## How it showed

It was found by our reviews of the rules of money and of the project's own records.

A thief with $12,288 kept 2,048 bids of $1 above the best. A stop for $1 million sold $2,048 a block, until the index passed its limit and its owner was liquidated.

## Cause

The bound of 2,048 steps for one taker also applied to a trigger, which had paid for more from its share. And a step can move as little as $1.

## Fix

A trigger or a slice may use all the steps of its share. An order from a large request counts as several (bug 74), so those are no longer a cheaper shield.

That left a block's worth of $1 orders, for about $60,000 whatever the victim had. So a taker that has used half its room now drops the [crumbs](../../../../docs/trading/overload.md#full-blocks) between it and a real quote
near the index (`match/shield.go`). That holds for stops, slices and ordinary orders. A crumb is small beside the taker's order, and its owner's equity for each order is small beside the taker's.

| Set aside | Why |
|---|---|
| Passing over crumbs | An order would fill ahead of one that stays, which is the promise of priority |
| Crumbs by the taker's measure alone | This was built first. A very rich trader could then drop every quote near the index, for the fees on 1,024 wash trades |
| Dropping them for a quote at any price | A stranger's far bid would get a large stop whenever honest small orders had used half its room |

**What is inherent.** Orders that are no crumbs must be filled first. [The rules](../../../../internal/core/match/doc.go) give the measured prices: a shield takes more than its victim has, up to $839,000 for a stop.
In a block that wash trades have filled, that bound is worked out to be about $70,000. A richer victim can then still be slowed by a poorer thief.

## Cost

One trigger can now use up to 16,384 steps. The block's bound on all triggers is unchanged. A block may drop 262,144 crumbs, and looks at 262,144 due TWAPs where it looked at 16,384. None of that was measured at the peak.

An honest order of under $1,000, from an account with under $250 for each open order, can now be dropped with `block_full` by a much larger taker that is at least as rich.

## Tests

`TestAPoorerThiefCannotKeepAStopFromTheBookUntilItsOwnerIsLiquidated`, and `TestAPoorerThiefCannotFillBlocksInFrontOfAStop`, with $98,000 against a victim of $600,000.
`TestAShieldTakesMoreMoneyThanItsVictimHas`, `TestARichTakerCannotClearAwayRealQuotes` and the script `shields`. The matcher's model has the rule.
The thief plays shields, and walls of more orders than a block holds: see [its results](../../../decisions/testing/thief.md#ambushes).

## Attempts to break the fix

A poorer taker could drop a richer maker's quotes, which is [bug 112](bug-112-poorer-taker-drops-quotes.md). And orders of $1,000 that a stale position kept from filling counted as real, so $11,000
shielded a trader with $120,000. The ledger now tries such an order by all its rules (`TestOrdersThatAStalePositionKeepsFromFillingAreNoShield` failed before).
The walk was read for a fill ahead of an order that stays, and for a failed fill-or-kill that drops orders, and neither was found.
