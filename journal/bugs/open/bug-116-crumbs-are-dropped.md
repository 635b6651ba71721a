# Bug 116: a richer taker drops tiny orders instead of filling them

**Status: open.** [A review](../../decisions/operations/stated-limits.md) upheld the argument, and for a time it stood as a limit.

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

A maker has $100,000 behind 2,048 bids of $10 at the index. A trader with $1 million sells $300,000. It fills some of those bids, drops the rest with `block_full`,
and trades with a worse bid behind them. P10 says that a taker meets resting orders best price first. No order fills ahead of one that stays on the book.

## Cause

It is the cost of the fix of [bug 63](../fixed/matching/bug-63-stop-kept-from-the-book.md). A block has room for only so many fills, so a taker that has used half its room drops [crumbs](../../../docs/trading/overload.md#full-blocks).

A placement's room was at most its 2,048 steps, so it did that after 1,024 fills even in a block with room for ten times as many.

## Fix

A placement now fills crumbs without using its steps, until it has used half of the block's unreserved room too (`match/shield.go`). So the case above keeps to the order of prices.
In a quiet block a placement drops nothing before 5,000 fills of native orders, and a trader can no longer bring a drop about by having a placement meet its own orders.

## What is left, and why

A taker that has used half of what the block has for it still drops crumbs. For a slice that is at most 2,048 steps. **No rule of matching can avoid every such drop without bringing back bug 63.**
A block holds a bounded number of fills, and wash trades can take all but a taker's share. If more orders rest in front of a quote than that, the taker either does not reach the quote in that block, or reaches it without having filled them all.
The first lets $5 for each order hold back a trader of any size, and the second breaks P10. Only a rule that keeps such orders off the book escapes that.

These were built and run. In each, a trader with $1 million sells $300,000 in a block that is full of wash trades, and 2,048 bids of $10 from one account stand in its way.

| Rule | Money that holds the sale back | Why it was dropped |
|---|---|---|
| As it is now | $516,000 | |
| The taker stops, and drops nothing | $5,800 | That is bug 63 |
| The same, and an order needs $48 of equity where it needs $5 | $56,000 | Bug 63 still, for a richer victim. And it refuses at all times orders that are now dropped only in a full block: an account with $10 could place none, and not even a stop |

To keep the present price, a small order would need $250 behind it. Every order that can be a crumb would then be refused when it is placed, which is worse for its owner than a rare drop.

A taker could also keep its turn and go on in later blocks, ahead of every newer order. That was not built. It would keep to P10, but the quote's maker could cancel first, so $5 for each order would still keep a taker from a quote.

To pass over crumbs and leave them on the book breaks P10 too, and was [set aside](../fixed/matching/bug-63-stop-kept-from-the-book.md#fix).

## An attempt to fill them all

The rules above give the taker no more room than it has today. This one did. A taker, trigger or slice dropped nothing, and filled crumbs beyond its steps from all the room that the block had left, even others' reserves.
Then the part of the room that is reserved for takers by their money was raised, so that wash trades left more. `TestTinyOrdersAreMetBeforeAWorsePrice` passed, and in a quiet block `BenchmarkThePriceOfAShield` gave the documented prices.

The same sale was played in a full block, against up to 32,768 native bids. The sums are the fills times the $5 that an order needs.
The last column is another block with no other trades, in which a trader with $10 million and 100 wallets with $1,000 each sell one lot, the wallets by EIP-712 requests.

| Reserved for takers | Tiny bids filled before the sale stops | Money that holds it back | Takers filled, of 101 |
|---|---|---|---|
| A twelfth, as today | 1,147 | $5,700 | 101 |
| Half | 6,880 | $34,400 | 101 |
| All | 13,760 | $68,800 | 61 |

**It failed.** At best $68,800 holds back a trader of any wealth, where it now takes $516,000, and small takers are then turned away from an almost empty block.
That is bug 63 at a higher price, and bug 63 keeps a trader from closing a position, where this one costs a maker an order that it is told of. So the attempt was undone.

**The ceiling for any such rule.** Suppose that a rule keeps P10 and drops nothing. Then N orders in front of a quote take N fills. A block holds 65,536 fills and 8,192 requests.
So $328,000 of native orders, or $41,000 of orders that each have a small request of their own, keep any taker from that quote for a block, even if it has the whole block.
No rule of matching thus keeps both P10 and today's prices of a shield. It is a choice between them, and the middle row is the best that was found for P10.

**From protocol 4, stops and slices also fill crumbs without using their steps,** until they have used half of the unreserved room. That makes drops rarer, and does not end them.
Of 14,080 tiny bids in a quiet block, a stop filled 13,311 and a slice 2,048. Now both fill all (`TestStopsAndSlicesFillTinyOrdersWhileTheBlockHasRoom`, which failed before). The six prices of a shield in the benchmark are unchanged, to the dollar.

## Cost

One placement can now take half of the room for trades that it finds, as several placements always could. This is a rule of matching, so all validators must have it. No format changed. Speed was not measured.

## Tests

`TestATakerMeetsTinyOrdersBeforeAWorsePrice` failed before, and passes. So do the script `shields` and the matcher's model, which has the rule.
`TestTinyOrdersInAFullBlock` plays one block twice. That the tiny orders are no shield passes, and that they are all met first is an expected failure.

## Attempts to break the fix

The code was read for a fill ahead of a crumb that stays, and for work that no bound covers now that crumbs take no steps. Neither was found, and no new test was run. The argument above had left out a taker that goes on in later blocks.

**Opened again.** A stated limit is no fix. `TestTinyOrdersAreMetBeforeAWorsePrice` shows the bug as an expected failure, beside the test of its bound.

**Closed as a limit.** The proof [was checked again](../../impossible.md), and stands. The guarantees state the bound. The expected failure is gone, and the test of the bound stays.

**Opened once more.** A review of the proofs found that this one does not cover the whole bug. It assumes that any $5 order may rest, and that a taker ends in its block. Both are choices of this design. Nothing new was tried. `TestTinyOrdersAreMetBeforeAWorsePrice` is the expected failure.
