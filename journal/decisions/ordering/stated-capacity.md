# A stated capacity, and a window

Status: current, but for the size of the window, which now [goes by what commits](window-by-what-commits.md).

## The problem

[The first budget](work-budget.md) measured what each validator could do, and [later rules](short-blocks.md) corrected that by how slow the blocks were. Under faults it shed orders that the validators could have carried.
The logs of db3998e8 on nine validators of two cores show how.

- **Work that was not orders counted as their cost.** With two down and three lagging, a validator said that it could verify 740,000 units a second and match 570,000, but "compute" only 220,000.
  That figure was the work carried, divided by all the processor time used, which then included matches that were undone, pulls, checkpoints and refusals. The budget fell to 110,000 to 150,000, and the peak needs 170,000.
- **Shedding kept itself going.** Less work was carried for much the same processor time, so the figure fell again, and resends raised the demand by half. A minute after the crash day's last fault, 59% was still all that was accepted, with 1.56 of 2 cores in use.
- **Slow blocks were answered by shedding,** whatever had made them slow. Four rules could cut a lane to 80, 50, 20 or 10% of its share.

## What was tried

[overload.md](../../../internal/core/budget/doc.go) has the rules that were kept. Each figure is one run, unless two are given. Times are p50 / p99 in seconds.
"Thirty machines" are validators of 4 cores in five regions, at the full peak. "Four on one core" is `overload.toml` as [the lab's guide](../../../lab/workload/overload.md#overload) runs it, on a busy machine. Each of those four states seven times what it can do.

**1. A constant capacity, and a window of 2 s of the budget** (f6946dc2). It cured the shedding. On thirty machines:

| Phase | db3998e8: accepted, fills | With the window alone |
|---|---|---|
| 9 down | 82%, 59% | 99.7%, 93% |
| And 10 lagging | 93%, 88% | 99.8%, 96% |
| All come back | 99.3%, all | 99.9%, all |

It failed in two other ways, which the next steps cure.

**2. A fill counts as 20 units,** in the window and in the largest cut. I had expected the window alone to bound a crash day's blocks. But it allowed 5 s of the peak, and so cuts of 39,000 fills.
Their rounds timed out, and each new proposer's cut had to be matched after the last. A fill takes only five units' processor time, but it delays a block by about 20, since fills are made and checked one by one.

| `crash-day.toml` on thirty machines, from 38 to 103 s | Fills, of about 1,100,000 | Requests refused |
|---|---|---|
| The window alone | 320,000 | 2,374,000 |
| With fills counted, and [witnessed blocks kept](collapse-under-faults.md) | 889,000 | 1,031,000 |

Timing each validator's own matches was set aside unbuilt. The slowest of thirty hosts took three times as long as the median, and would have shed its own traders' orders for no gain to anyone.

**3. With full cores, the window and the cut go by what blocks have really carried.** A stated figure can be wrong, and the network must survive that.

| Four on one core | Longest wait for a block | Cancels in the last 20 s of overload | Fills a second then |
|---|---|---|---|
| db3998e8, four runs | 5.0, 7.7, 2.0, 2.5 | 2.6 / 5.2, 6.9 / 13, 2.5 / 6.1, 2.7 / 7.0 | 41, 20, 44, 44 |
| The window alone | **15.4**, and three promises broken | 20 / 26 | 0 |
| The window shrinks, five runs with floors of an 8th to a 32nd | 3.1, 9.0, **11.6**, 9.0, **13.2** | 3.9 to 5.4 / 8 to 14 | 30 to 59 |
| The cut shrinks too, and a lane gets only its share of the free window, two runs | 2.0, 4.5 | 4.1 / 7.3, 3.7 / 6.4 | 88, 112 |

I had blamed the floor, and it was not the cause. The window did close, at 21,000 units. But every order that is taken brings a cancel that cannot be refused, and those came to 150,000 more, which one cut then read.
In a lasting overload the result carries twice as much as db3998e8, and its cancels are about half as slow again. That is the cost of a window of 2 s.

At first the window slowed the lane's rate, so placements that had been taken waited for it, and a revocation could be refused. It now decides only what is admitted.

## What did not change

The ledger's rules are the same, since reports already carried a capacity. So nothing here needs a new protocol.
The meters, caution, strain, the four rates of spending and their constants are gone. Starvation stays, because it belongs to the deadlines.
