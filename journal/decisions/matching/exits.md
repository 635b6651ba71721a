# Exits that belong to a position

Status: current.

## The problem

On a devnet we bought 1 ETH, attached a take-profit at 3400 and a stop at 3150 with Hyperliquid's grouping `positionTpsl`, closed the position
by hand, and bought again. When the index fell to 3140, the old stop sold the new position. The request had been answered `ok`, but the book
treated its orders as ordinary triggers, which lived for 28 days. Both of ccxt's own ways to attach exits were refused: `normalTpsl`, and
`positionTpsl` with a size of 0. That scenario is now the first test in `compat/test/exits.js`.

[Stops and take-profits](../../../docs/trading/stops.md#brackets) has the rules. What we know of Hyperliquid comes from its documentation, its clients' source and one
recorded reply. Nothing was run against it. The options below were weighed by reasoning; only the chosen design was built and measured.

## Which orders end with a position

| Option | Trouble |
|---|---|
| Only those sent with a grouping | ccxt's `stopLossPrice` sends a plain reduce-only stop, which would still sell the next position |
| Number each position in the ledger, and drop an order of an older number when it is met | Needs no index. But dead orders stay listed as open, count against the limit and show in the depth until then |
| Look at each account's reduce-only orders at the end of a block | Misses a position that is closed and opened again within the block |
| **Every reduce-only order, right after the fill that ends the position** | Chosen. It needs an index of such orders by account, market and side |

The ledger lists the positions that end at the one place where it stores a position. So a trade, a liquidation and deleveraging need no
code of their own. A plain stop may still be placed before its position exists, because bots send an entry and its stop in one batch.
The cost is that a plain stop which arrives *after* its position has closed waits for the next. An exit of a position is refused in that case.

## How an order says what it belongs to

A signed parent ID would let an exit be attached later. But then an exit can arrive before its entry, after its end or never, and each case needs a
rule. So a bracket is neighbours in one envelope, as it is in one of Hyperliquid's requests, and arrives whole.

The book takes the exits *before* their entry. The first sketch went in the order signed, and needed one path for an entry that fills at once and
another for one that rests. With the exits already waiting, the entry's end is the only event. It also lets us drop the entry if an exit is refused.

Hyperliquid's `modify` carries no grouping, so the bracket cannot only be what was signed: it is book state, which a replacement inherits. A block
runs all its cancels before its placements, and in that gap a position could close and reopen with neither the old stop nor the new in the book.
So exits that replace others are placed first. They cannot trade at that point, and take nobody's priority.

## The size of the whole position

Natively it is the largest size that an order may have, and not 0. Voters and checkers then need no exception from "no fill exceeds the signed
size", and a program that forgets to set a size is refused. A voter checks such an exit as it does any reduce-only order. That an exit ends with its
position, its sibling or its entry rests on the witnesses, as a cancel does.

## Where we differ from Hyperliquid

It arms the exits of a partly filled entry only if the rest is cancelled for margin. By that rule a market order that fills 90% opens a position
with no stop. We arm them whenever anything but the owner's cancel ends the entry. We follow it in leaving a partly filled, resting entry unguarded.

It does not say what a partial fill of an exit does. We keep the sibling, at its full size. Shrinking it would be exact for an account that has
several brackets on one position; as it is, the two exits of one bracket can together close more than their entry opened, though never more than the position.

## What it costs

A resting order's record has not grown: two spare bytes hold its link and position, and a bracket's ID is stored with the evidence of only those
orders that have one. The index follows from the orders, so undo and restore rebuild it.

`go test ./internal/core/match -run none -bench 'Follow/3M$' -benchtime 20x` matches one second of the peak, which has no exits, on 3 million resting
orders. We ran it eight times on one core for the code before and after, side by side, on a machine with far more work than cores.

| | Before | After |
|---|---|---|
| Bytes for each resting order, buffers included | 328.9 | 329.2 |
| Milliseconds for a block: median of the eight | 247 | 233 |
| and their range | 201 to 371 | 202 to 278 |

The noise is far above any difference, so these times show only that there is no large one. In a CPU profile the new functions take under 1% of
matching. The first version took 330.0 bytes, because a badly packed field made each of a block's placements 24 bytes larger; it is now 8.

One fill can end all of an account's orders, as one cancel can. For the most that an account may have, 200,000, that took 139 ms against 118 ms
for a cancel of everything (`-bench ClosingAPosition`). There is no further bound for a block, and unlike cancels this work is on one goroutine.
We considered a cap on reduce-only orders for each position. Any cap that a market maker could live with leaves the worst block as it is.

## What the tests found

- The matcher's model does not ask the ledger which positions ended: it looks at every reduce-only order after every step. It disagreed twice,
  both times on the order of one account's outcomes. Exits that have lost their entry are now dropped in the order of their brackets.
- The ledger's model assumed that a resting order offers a liquidation all of its signed size, which an exit of the whole position does not.
- The simulator's first traffic ended only 4 exits with their position in 24 seeds. With traders who know their positions it ends 31 in 40, and a
  planted bug that keeps such orders is caught at seed 28.
