# Placements on several cores

Status: current.

**Decision.** A placement's ID, margin test and storage are dealt with shard by shard, before the block's first trade. That [changes a rule](../../../internal/core/match/doc.go).
Only trades, and the crossing test of each new order, remain on one goroutine. The aim was to halve the time of a match on four cores.
**That is missed:** a block takes 0.6 of the time at the peak and at twice the peak, and 0.75 on a crash day.

## The problem

A block waits for its match. After [the first split over cores](parallel-matching.md), a one-second block of the peak took about 160 ms on four, and 85 of those were the
serial loop of placements. Only 24 of the 85 were trades. The rest was 55,000 orders that rest: using an ID, testing margin, making a record and an outcome, each behind cache misses.
Commit took 8 more, and the queues by expiry 10, both on one goroutine, because the book had one journal.

## The design

| Question | Set aside | Chosen, and why |
|---|---|---|
| How to take the account's work out of the loop | Only for accounts that have not traded in the block, which changes no rule. But the busiest makers trade in every block, and send the most | Test before the block's trades. The test at the end of the block already covers an account that has traded |
| Which orders | All, tested only at the end of the block. Then $10 could rest unbacked orders that turn others' post-only orders away | Those that the account could back even at the edge of the band. That needs no look at the ladder, and the others are tested in their turn as before |
| Priority | Makers first and takers after, which would let each market go alone. It changes price-time priority | The block's order, unchanged |
| Deep orders | Linking them early, and hiding them from earlier takers. A taker could be made to step over thousands | Linking them late, ladder by ladder. A taker that gets that far links them first |
| Trades | One goroutine for each market. A fill in one market changes what its accounts can afford in the others, so this needs a rollback across markets | One goroutine, with its makers fetched ahead by a forecast |
| The undo | One journal, merged after each step | One for each shard and ladder, so that commit, undo and expiries are split too |

Only the first two rows change a result. In `peak.toml` about 98% of the orders that may rest are approved and do not cross.

## Results

`go test ./internal/core/match -run none -bench 'Follow/(3M$|double-peak|crash-day)' -cpu 4`, which times a match and its commit on 3 million resting orders.
a0ad0c6 against 04fe440, alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. The five rows ran at the same time, pinned to their own cores. Every run is shown.

| Milliseconds a block | Median, before | after | CPU, before | after |
|---|---|---|---|---|
| One second of the peak, four cores | 203, 192, 171 | 116, 117, 102 | 372, 350, 331 | 329, 346, 286 |
| The same on two cores | 249, 198, 202 | 145, 156, 139 | 360, 314, 299 | 270, 289, 265 |
| The same on one core | 310, 287, 285 | 245, 245, 231 | 328, 294, 291 | 268, 263, 250 |
| One second of twice the peak, four cores | 314, 314, 300 | 203, 178, 180 | 596, 595, 551 | 580, 514, 551 |
| Half a second of a crash day (9,400 fills), four cores | 236, 211, 182 | 157, 165, 141 | 433, 357, 326 | 388, 388, 328 |

The worst block of the peak on four cores went from 288, 251 and 230 ms to 167, 195 and 140. On four cores the CPU saved is within the noise.

**What it costs.** The book holds 373 bytes an order where it held 346, which is 80 MB. About half of that is the new lists; the rest was not traced.
An order that is not approved now has its evidence stored in its turn, with no reading ahead. With approval turned off in alternate blocks, on a busy machine, the serial loop took
120 ms where it took 24. So an exchange whose makers all quote close to their margin would gain nothing, and may lose a little.

**The same blocks.** The model has the new rule, and agrees over a million random actions. The simulator now draws each match's number of goroutines and the order of their tasks,
and catches a planted bug that depends on that order. It has one thread, so only the tests under the race detector overlap tasks in real time.

## What gave nothing

These were not committed. Each ran on the busy machine, the first two in alternate blocks of one process.

- **Reading ahead in the serial loop,** for the next takers and the orders that they would meet. On a crash day the loop took 59 ms with it and 54 without.
- **Reading ahead into the accounts of a block's new senders, and into placements' lists of IDs.** With quarter-second blocks and the cache flushed between them it saved 1 to 2% of the CPU.
- **Huge pages.** I suspected that the book did not get them. It does: 722 MB of 722. Asking for them on Go's heap saved 8% in the benchmark, and then I found that a validator already asks.

I had also guessed that most makers on a crash day come from earlier blocks, and fetched only those. Two thirds of them were placed in the same block, so those are fetched too.

## What is left

A profile of a peak block is now flat. No function has over 4% of it, and nearly all are cache misses: the accounts' lists of IDs, their positions, and the envelopes.
The serial loop is a quarter of the time at the peak and half on a crash day, at about 5 µs a fill. Halving the crash day needs trades on several cores.
