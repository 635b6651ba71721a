# Bug 445: a gap that bankrupts tens of thousands stops trading for over 15 s on small hosts

**Status: fixed.**

## How it showed

`big-crash.toml` was played at a quarter of its flow, with all its million accounts and 3 million orders, on four validators of four cores and 4,800 MiB each, in four regions. The machine was busy.
One validator was down from 72 to 105 s, and was wiped at 141 s. This is one run.

102,578 pools were closed by force, in 651,029 fills of all kinds, and every promise of money and order was kept. `trading` was broken once: after the gap of 15% at 80 s, no client got a fill for 18.2 s.
A pool was due for at most 19.3 s, and no block took over 4.7 s. The load was not sustained from the first fall on. In the two falls before the gap, the longest wait for a fill was 5.3 s.

The restarted validator voted after 10 s, and had read its book after 21 s. It was then 42 blocks of the crash behind, and did not catch up in the 15 s before it was wiped.
After the wipe it had a book again in 51 s.

## Cause

A settlement of more fills than one block holds took whole blocks, in which nobody traded. That is what kept a winner from passing its gain on before its haircut.
Here it took a block of planning and one of 65,536 fills, of 4.7 s each, and a third. Blocks so slow count as halts, so five cancel-only blocks followed.

The collector had 40% of the CPU meanwhile, since the heap was at its limit. A sixth of the garbage came from copying the markets, which has since been fixed. The run was not repeated.

## Options

| Option | Verdict |
|---|---|
| Smaller settling blocks alone | They would not count as halts, but more of them would pay the round trips, all without a trade |
| Move the index only so far in a block that few pools go bankrupt | The index would no longer be the median, and a million like pools still go at one tick |
| Take the moves of only some markets in a block | A hedged pool would be bankrupted by one leg of a move that left it whole |
| Move all prices, and hold only the markets whose moves are unsettled | In a real crash those are the markets that matter, and one hedged pool could hold them all |
| Haircut all winners by the lot, as funding does | It changes who pays, and every bankrupt account must still be written in one block |
| **Hold the plan's parties, and let the others trade** | Built. Who pays what does not change |

## Fix

A block makes 32,768 of a plan's fills, and has as much room again for trades (`ledger/settling.go`). An account may not trade while a waiting fill names it. That is known from a map beside the state, which is built once from the plan.

**Prices still stand,** since a second move could bankrupt a party whose position the first plan is about to close. Trading at a standing index is a gift to whoever knows the next one.
So a market whose reports have moved by over its maintenance margin becomes stale, and the rules of stale markets, which the thief has long attacked, do the rest.

**A party's resting order is dropped when it is met.** Passing over it would cross the book, and stopping at it would close the market. Its stops stay armed.

Two traps were found while writing it. A voter checks a fired stop against the index's past peaks, which a settling block did not record, so a stop that was armed meanwhile would have been refused.
And a planner that is rebuilt after a restart took the block's survey before any market was marked stale, where a running validator took it after.

What remains is the planning: a plan of over 65,536 fills can take blocks in which nobody trades.

## Tests

The model and the thief had never met a settlement of several blocks. Both now play with a share of one to three fills.
The model learned the new rules, and one old one: no period of the volatility margin begins meanwhile. The referee measured a winner's gain from the last state with no pool below zero, which an advance brings about too early.

A longer search, of 240 games and 120 worlds, found one fault in the ledger: a report above a market's highest price counted as a drift. Its other objections were the referee's, which judged each block alone.
A pool can be paid in one block and haircut in the next, and the margin of an isolated position that an earlier block closed can hide a deficit that a later one pays.
