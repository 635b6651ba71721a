# When blocks get large

Status: current.

**Problem.** On 60 machines the load collapsed at 300,000 messages a second, a price jump gave a p99 of 3.7 s, and gaps of 3 s between
blocks ended in shedding at the ordinary peak. A profile at 280,000 a second (4 validators, busy Xeon) gave half of the CPU to signatures,
18% to the serial match, and over a tenth to the collector and allocation. Within the match it was flat.

**Conditions.** Unless said otherwise: `halyard-lab run --validators 4` with `GOMAXPROCS=4` for each validator and 3 million resting, on a
32-core AMD EPYC VM that ran nothing else. Old and new ran alternately, three times each, and every run is shown. No run broke a promise.
Each validator serves a quarter of the clients, far more than one of 60. Nothing here was measured on 60.

## A gap of 3 s at the peak

One validator plays `stall` with `delay_ms = 2700` for 6 s, and every client fails over. The phase is 13 s long.

| | Messages shed | Fill p50, ms | Fill p99, ms |
|---|---|---|---|
| Before, d6cbfe9 | 108,971; 107,452; 119,689 | 1,820; 1,602; 2,157 | never, in all |
| 243477b: 2,048 resends excused, and the changes to lanes below | 15,871; 19,431; 27,553 | 1,060; 1,478; 1,002 | 4,486; 6,834; 6,606 |
| Another series: 608fc86, but with 2,048 excused | 54,614; 32,112; 38,207 | 2,410; 1,547; 1,232 | never; 5,490; 6,203 |
| 608fc86: 65,536 excused | **0; 0; 0** | 1,120; 1,448; 1,100 | 4,588; 4,269; 4,273 |

I blamed the lanes' windows. Counting refusals by cause at 230025c showed that they refused nothing but copies. The cause was the API's
defence against floods: resent copies were refused, 64 refusals in a row slowed the stream, and new requests waited behind them for
seconds. They were then refused too, probably as a burst that the connection had no credit for.

**The price:** a replay flood is slowed later. In one run of `floods.toml` at 608fc86, at a load average of 171, honest fills under `replay` took
2.8 s at the median, against 1.1 s in [overload.md](../ordering/overload.md), and 70% of honest messages were accepted under `dust`. That run is too noisy to
blame the change, or to clear it. Since then an envelope received earns back two excuses and not all. With that, on the busy Xeon and 100,000
resting, the gap shed 89,776 in a run where the lab itself was 4 s late, and nothing in the next two. The floods were [run again later](../ordering/overload.md#measured-again).

Changed by reasoning, with unit tests but no run that shows a gain: the busiest of 60 lanes has a window 40% larger; a window does not
shrink while each block leaves less behind; orders are refused after 8 s without a block, not 5 (since undone); one empty block does not halve the next
cut; copies are known by 32-bit tags, not a Bloom filter; and a backlog of over two blocks is held undecoded, to bound its memory.

## Larger cuts made overload worse

243477b also let a cut take 1 s to match, where halving had allowed 350 to 700 ms. The same runs went on to 10 s at 420,000 a second:

| | Before, d6cbfe9 | 243477b |
|---|---|---|
| Longest block in the overload, ms | 1,575; 1,532; 1,690 | 2,733; 2,726; 2,734 |
| Accepted in the next 7 s, thousands a second of 120 | 111; 106; 109 | 100; 85; 92 |
| Fill p50 in the 6 s after those, ms | 2,410; 1,221; 997 | 781; 8,789; 1,116 |
| MiB by then | 2,958; 2,960; 2,798 | 3,317; 3,161; 3,322 |

Blocks passed the 2 s at which clients fail over. The lab itself ran seconds late, on both sides. The budget is now 600 ms (230025c),
which was **not measured**, so no faster recovery from overload and no saving of memory is claimed.

## Beginning the next round sooner

A block's interval is its match plus about 200 ms of messages, in which the books stand idle and the next block grows. After a match of
125 ms or more the next proposer now begins on its own match, without the proposal (6e98841). `price-jump.toml`, cut to the 12 s after the
jump, at 608fc86 with that off and on. The gap runs above and a benchmark shared the machine.

| | Off | On |
|---|---|---|
| Block p50, ms | 861; 528; 386 | 306; 418; 287 |
| Fill p99, ms | 6,144; 2,230; 1,360 | 1,631; 2,332; 1,497 |
| Messages shed | 137,678; 0; 0 | 0; 0; 0 |

Blocks were closer in each pair, and the one collapse was without it. But p99 was a little worse in the other two pairs, so a gain in
latency is **not shown**. It is kept for the shorter blocks. It costs a wasted match when the block that was built on fails.

## Less CPU

Four changes were timed together, 5af7deb against 63aec2d: pools of 8,192 units of work for signatures, not 2,048, with a core left to the
matcher; a [memory](../../../protocol/signature/memory.go) of good signatures, which spares a block's check; one allocation for a batch's envelopes,
and more garbage allowed under heavy load; and hints, **which were then removed**. So these figures flatter what remains.

| | Before | After |
|---|---|---|
| At 120,000 a second: cores | 1.96; 1.99; 1.82 | 1.61; 1.89; 1.68 |
| Fill p99, ms | 817; 821; 785 | 786; 845; 793 |
| Sealed to verified, ms | 84; 84; 83 | 90; 94; 90 (worse) |
| MiB | 1,594; 1,593; 1,593 | 1,763; 1,787; 1,746 (worse) |
| At 300,000 for 18 s: thousands accepted a second | 267; 282; 297 | 299; 299; 299 |
| Fill p99, ms | never; never; 3,521 | 1,789; 3,074; 3,094 |
| MiB | 2,673; 2,752; 2,950 | 3,315; 3,591; 3,501 (worse) |
| CPU seconds in 15: collecting | 4.6; 5.0; 4.6 | 1.5; 2.2; 2.0 |
| allocating | 3.6; 3.8; 2.9 | 1.6; 2.0; 1.7 |
| a block's signatures | 1.1; 1.1; 1.3 | 0.7; 0.7; 0.7 |
| verifying gossip (hints count only here) | 16.2; 20.0; 21.7 | 14.0; 14.9; 14.5 |

**Hints** (672614e, removed in b0bb166). Finding a signature's x coordinate from its y is a square root, so the origin sent x along and
peers only confirmed it. In one run on the busy Xeon a signature took 9.3 µs for 12.2 in a batch of 512, and 6.6 for 9.8 in one of 2,048, for
23% more bytes received. But the curve library cannot make a point from coordinates, and hints cast another library's point to its private
layout with `unsafe`. That has no place in the check that guards money. A library that exported the means would bring the gain back.

**Sparing an order the search of its account's positions** (63aec2d, reverted) was 5% of the match in the profile, and nothing in
`BenchmarkFollow/3M`, beside the runs above: 326, 348 and 302 ms before, and 327, 330 and 320 after.

## Not done

The match is no faster, and at 300,000 a second it fills two thirds of a core. Not tried: sharding it by market, preparing accounts on other
cores, carrying an order's signature only with its first fill, and taking f+1 validators' word for a batch's signatures.
