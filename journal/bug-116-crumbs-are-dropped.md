# Bug 116: a richer taker drops tiny orders instead of filling them

**Status: open.**

## How it showed

A maker has $100,000 behind 2,048 bids of $10 at the index. A trader with $1 million sells $300,000. It fills some of those bids, drops the rest with `block_full`,
and trades with a worse bid behind them. P10 says that a taker meets resting orders best price first. No order fills ahead of one that stays on the book.

## Cause

It is the cost of the fix of [bug 63](bug-63-stop-kept-from-the-book.md). A block has room for only so many fills, so a taker that has used half its room drops [crumbs](../docs/trading.md#crumbs).

## What was tried

- To fill every order in its turn was the old rule. A thief with $12,288 could then keep a stop for $1 million from the book until its owner was liquidated, which is worse.
- To pass over crumbs and leave them on the book breaks P10 too, and was [set aside](bug-63-stop-kept-from-the-book.md#fix).
- [Bug 112](bug-112-poorer-taker-drops-quotes.md) narrowed the rule, so that nobody loses an order to a poorer taker.

[The guarantees](../docs/guarantees.md#what-an-attacker-can-still-do) argue that tiny orders must either hold back a large taker or be dropped. That is no proof that nothing can be done:
a higher least value for an order, for example, would change the prices, and was not tried here.

## Cost

None, since nothing has changed.

## Tests

`TestATakerMeetsTinyOrdersBeforeAWorsePrice` in `internal/match` is an expected failure. In its control the seller is poorer than the maker, and keeps to the order of prices.
