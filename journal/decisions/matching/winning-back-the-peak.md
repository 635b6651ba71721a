# Winning back what the new rules cost the matcher

Status: current.

## The problem

New rules measure the premium in every block, back each resting order with margin, and end an order in its last block. With them and the other
changes since 961dcce, the peak on 60 machines took 13% more CPU, and the median fill went from 670 to 711 ms. Matching a block took 73 ms
where it had taken 52. In one validator's profiles of 15 s, the goroutine that matches went from 2.74 to 3.29 s.

The aim was to win that back without changing any result.

## How it was measured

A throwaway test played 40 one-second blocks of `peak.toml` into the book of 3 million orders that `BenchmarkFollow` builds, on four cores. It
printed the median time and CPU of a block, and a hash of all 40 headers. **The hash was the same before and after every change.**

The machine was busy with other work, so the builds that were compared ran at the same moment. One build's time still varied by a tenth between
runs, and a single step's gain is often smaller than that. So the steps are judged by their lines in the profile, and only the total by the clock.

| Mean of four runs, ms a block | 961dcce | Before | After |
|---|---|---|---|
| Time | 159 | 179 | 159 |
| CPU of the goroutine that matches | 140 | 166 | 143 |
| Of that, placing orders | 89 | 103 | 86 |
| CPU of all goroutines | 286 | 328 | 304 |

The worst block of `BenchmarkCrash` at 120,000 messages a second is noisier, as it is one block. These are all the runs, in ms:

| Fall | 961dcce | Before | After |
|---|---|---|---|
| 5% | 327, 349 | 638, 421 | 414, 386 |
| 20% | 314, 450 | 439, 449 | 303 |

None of this was measured on 60 machines.

## What was kept

The figures are milliseconds a block in the profiles, which are good to about 2 ms.

- **Impact prices are measured side by side.** Each side of each market already had a trial of its own, and only the decoder of evidence was
  shared. The serial part went from 5 to 3. It was 9% of the matcher on the real machines, whose blocks are half as long.
- **The survey looks only at a watchlist.** Every block valued all 20,000 accounts to find those due for liquidation, and then again in the
  witness's second execution. That was 1.08 s of a validator's 27. Now a full survey notes the accounts that could be due while every index stays
  within 2%, and later blocks look at those and at the accounts that changed. It went from 11 to 1.5. A larger move, a payment of funding or a
  restart costs one full survey. `TestAWatchlistMissesNoAccountThatFallsDue` holds it against a ledger that values everyone. Its first version
  missed two of three planted faults, because no trade left an account near enough to its margin. It now catches all three.
- **A position is found by counting bits.** Backing an order reads its owner's position, so the serial loop had begun to bisect a list of large
  records, waiting for memory at each probe: 14, against 5 at 961dcce. The first guess was that the search was the whole cost, but a bit for each
  market only brought it to 10. The rest was a chain of three cold references, from trader to account to position. Reading ahead one reference at
  a time took off about 3 more, net of the new loops.
- **Order records are stored when the block is sealed,** beside the hashing of accounts. That took 3 off the serial path. A fill-or-kill's
  rollback no longer touches the table.
- **A taker's record is looked for in the sharded phase.** Serial lookups went from 11 to 5. It costs a little CPU in all, as some takers find
  nothing to take.
- **Placements read ahead in their account's list of IDs.** The serial search for an ID went from 7 to 3, and reading ahead costs 2.5 of that.
- **Orders that expire with the block end in the sharded phase** (3 before), and **the crew shares the search for account actions** (3 before).

## What was not done

- **Taking a maker's filled size from the book.** A prototype did, to save reading its record. The matcher would then no longer check a fill as a
  voter does. The serial lookups that it would save are the 5 above.
- **Using placements' IDs in the sharded phase** (15). Whether an ID is within the account's rate depends on its equity, which earlier fills of
  the same block change. Moving it would change a rule.
- **A watchlist by each account's distance from its margin.** That needs a bound on how fast tiered, rounded margins can move. A range of prices
  needs only that margin never falls as the index rises. This was reasoned and not built.
- **The intake of blocks.** Its check is 0.06 s of the 15 s profile, or about 2 ms a block. Half is the last commit's signatures and a third is the
  hash of the transactions. Running those side by side would save under 1 ms, for a second goroutine that handles hostile input.
- **Fingerprints and larger statements.** All of a validator's SHA-256 rose by 0.1 s in 15, which is 0.4% of its CPU. Pebble's compactions were
  0.3 s more in that profile. Both follow from what an outcome now holds.
