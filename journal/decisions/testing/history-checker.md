# Checking priority without a second matching engine

Status: current.

**The problem.** The checker must judge price-time priority and cancels-first from what clients sent and what was committed.
The order of placements within a block comes from the lanes' stamps, and those are in neither.

**Options.**

1. Record every lane, and match again on a second engine. That would be exact. But the lab would have to hear the gossip as a
   validator does, and a second engine needs every rule of the first. Not built, so there are no figures for it.
2. Rebuild the book from committed outcomes, and ask only what must hold in any order of arrival. Chosen. A block's cancels,
   expiries and drops leave first; every fill must then respect all that remains; new orders join last. It cannot see one
   account's order jump another's within a block. [docs/internals/lab.md](../../../lab/README.md) lists that and its other blind spots.

Option 2 excuses any order that was dropped, so a false drop would hide a broken priority. Hence the promise `fair_drops`.

A replay of balances conserves money by construction, and so proves nothing alone. The check is that the accounts, funds
and open interest which validators serve equal the replay's to the micro. The record had no funds, so `markets.json` was added.

**Cost.** One validator at scale 1 for 60 s: 9.9 million messages sent, 5.8 million outcomes, 67,562 fills. Checking took 24 s
and 1.7 GiB at most, on about one core of a shared machine with a load average over 50 on 32 cores. A whole peak run has four
times the messages, and was not measured. Memory grows with them, since every action sent is kept, in slices without pointers.

**What it found.** No broken promise, in three runs of 13 validators at scale 0.05:

| Run | Fills | Of which by force | Cancel race |
|---|---|---|---|
| `price-jump.toml` | 50,903 | 18,785 | 250 cancelled, none filled |
| Jumps of −6%, −25% and +80%, transfers and floods, through gossip cut and delay, crash, pause, two partitions and a wipe | 27,687 | 8,777 | 5,000 cancelled, none filled |
| All 13 crash and the book is reset, then 7 crash, under a flood of replays | 12,051 | 1,440 | 178 filled, 1 in part, 4,821 cancelled |

In the first two the cancels follow the sweep by 100 ms. In the third they follow by 600 ms, which is more than a block.
The third came close to the limit on stalls: 13 s without a trading block, with the machine's load average near 70.

**A wrong guess.** `fair_drops` at first reported 8 orders dropped for `self_trade` with no order of their own to meet. Each
account was being liquidated, and the liquidation had met its own quote. The validator was right and the document was
incomplete; both it and the check now say so.
