# Bug 63: a stop was kept from the book until its owner was liquidated

**Status: partly fixed.**

## How it showed

A thief with $12,288 kept 2,048 bids of $1 above the best. A stop for $1 million sold $2,048 a block, until the index passed its limit and its owner was liquidated.

## Cause

The bound of 2,048 steps for one taker also applied to a trigger, which had paid for more from its share. And a step can move as little as $1.

## Fix

A trigger or a slice may use all the steps of its share. An order from a large request counts as several (bug 74), so those are no longer a cheaper shield.

**What is left.** A block holds 11,000 to 45,000 trades, and priority says that better orders fill first. So a block's worth of $1 orders still holds a stop back, for about $60,000
on deposit, or a quarter of that beside wash trades. That sum does not grow with the victim's. Raising `min_order_value` and `equity_per_order` in the genesis raises it in proportion.
Passing over small orders, or dropping them, would end it, but breaks price-time priority for honest small traders.

## Cost

One trigger can now use up to 16,384 steps. The block's bound on all triggers is unchanged. Not measured.

## Tests

`TestAPoorerThiefCannotKeepAStopFromTheBookUntilItsOwnerIsLiquidated` passes. `TestAPoorerThiefCannotFillBlocksInFrontOfAStop`, with $98,000 against
a victim of $600,000, is marked as an expected failure. The thief now plays shields, and with the bound of 2,048 put back it finds the bug in 5 of its 16 games with ambushes.
