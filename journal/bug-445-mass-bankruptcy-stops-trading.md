# Bug 445: a gap that bankrupts tens of thousands stops trading for over 15 s on small hosts

**Status: open.**

## How it showed

`big-crash.toml` was played at a quarter of its flow, with all its million accounts and 3 million orders, on four validators of four cores and 4,800 MiB each, in four regions. The machine was busy.
One validator was down from 72 to 105 s, and was wiped at 141 s. This is one run.

102,578 pools were closed by force, in 651,029 fills of all kinds, and every promise of money and order was kept. `trading` was broken once: after the gap of 15% at 80 s, no client got a fill for 18.2 s.
A pool was due for at most 19.3 s, and no block took over 4.7 s. The load was not sustained from the first fall on. In the two falls before the gap, the longest wait for a fill was 5.3 s.

The restarted validator voted after 10 s, and had read its book after 21 s. It was then 42 blocks of the crash behind, and did not catch up in the 15 s before it was wiped.
After the wipe it had a book again in 51 s.

## Cause

A settlement of more fills than one block holds takes whole blocks, in which nobody trades. That is what keeps a winner from passing its gain on before its haircut.
Here it took a block of planning and one of 65,536 fills, of 4.7 s each, and a third. Blocks so slow count as halts, so five cancel-only blocks followed.

The collector had 40% of the CPU meanwhile, since the heap was at its limit. A sixth of the garbage came from copying the markets, which has since been fixed. The run was not repeated.

## What might cure it

- Smaller settling blocks would not count as halts, but more of them would pay the round trips.
- Trading could go on among accounts that the plan does not touch, once the plan is complete. Prices would still have to stand.
